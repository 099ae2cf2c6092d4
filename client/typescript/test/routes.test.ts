import { expect, onTestFinished, test, vi } from 'vitest';
import { Connection } from '../src/connection/connection.js';
import { type Socket, urlOf } from '../src/connection/socket.js';
import type { Tokens } from '../src/connection/tokens.js';
import { Writer } from '../src/kernel/writer.js';
import * as optionals from '../src/wire/optional-fields.js';

const HOSTS = ['a:1', 'b:1', 'c:1', 'd:1', 'e:1', 'f:1'];
const TWENTY = Array.from({ length: 20 }, (_, i) => `gateway-${i}:1`);
const STORES = ['store-1:1', 'store-2:1', 'store-3:1'];
const [HELLO, SHORTCUT_HELLO, LEAVE, STAY, VERSIONS_OF_HELLO] = [1, 13, 16, 17, 120];
const [GATEWAYS, CLOSING, REFERRAL, FALLBACKS, OUT_OF_TOUCH] = [15, 18, 19, 30, 61];
const TRY_ELSEWHERE = 9;
const FRAME_END = 7;
const KEEP_LEASE = 121;
const [URGENT, SOUGHT] = [1, 2];

interface Link {
  url: string;
  host: string;
  isOpen: boolean;
  packets: Uint8Array[];
  say(message: Writer): void;
}

/** Gateways that welcome, and answer each later packet with a pulse, for a process that holds share 1 and maybe more. */
async function start(hosts = HOSTS, shares = [1], learnsGateways = true) {
  vi.useFakeTimers();
  const links: Link[] = [];
  const [frozen, refusing, lacking] = [new Set<string>(), new Set<string>(), new Set<string>()];
  /** The gateways that the next welcomes name as their senders. */
  const behind: string[] = [];
  const openSocket = (url: string): Socket => {
    const listeners = new Map<string, (event: { data: unknown }) => void>();
    const link: Link = {
      url,
      host: new URL(url).host,
      isOpen: true,
      packets: [],
      say: (message) => void setTimeout(() => listeners.get('message')!({ data: message.finish().buffer }), 1),
    };
    links.push(link);
    setTimeout(() => listeners.get('open')!({ data: undefined }), 1);
    const send = (packet: Uint8Array) => {
      link.packets.push(packet[0] === VERSIONS_OF_HELLO ? packet.subarray(2) : packet);
      if (frozen.has(link.host)) return;
      const unavailable = lacking.has(link.host) ? [1] : [];
      if (refusing.has(link.host)) link.say(new Writer().byte(2).byte(TRY_ELSEWHERE).string('cut off'));
      else if (link.packets.length === 1)
        link.say(
          welcomeBy(packet[0] === VERSIONS_OF_HELLO ? behind.shift() : undefined)
            .byte(1)
            .i64(42n)
            .varint(0)
            .varint(50)
            .varint(0)
            .varint(32 << 20),
        );
      else
        link.say(
          new Writer()
            .byte(13)
            .varint(0)
            .varint(50)
            .list(unavailable, (out, share) => out.varint(share)),
        );
    };
    const addEventListener = (type: string, listener: unknown) => void listeners.set(type, listener as never);
    return { binaryType: '', addEventListener, send, close: () => void (link.isOpen = false) };
  };
  const held = () => ({ view: 100, shares });
  const tokens = { current: '', refreshIfDue() {}, onRejected() {} } as unknown as Tokens;
  const calls = { areUrgent: false, haveCurrentShares: false };
  const listener = {
    holdings: held,
    heldShares: held,
    onMessage() {},
    resumePoints: () => [],
    awaitsUrgentAnswer: () => calls.areUrgent,
    onMovingAsAsked() {},
    canHandOver: () => calls.haveCurrentShares,
    onSuccessor() {},
    onSessionLost() {},
    onNewLeader() {},
    onTick() {},
  };
  const connection = new Connection(hosts.map(urlOf), openSocket, tokens, listener, learnsGateways);
  onTestFinished(() => {
    connection.close('done');
    vi.useRealTimers();
  });
  connection.start();
  await pass(2000);
  const first = links[0]!;
  const others = hosts.filter((host) => host !== first.host);
  const present = () => links.findLast((link) => link.isOpen && link.packets[0]?.[0] === HELLO)?.host;
  return { connection, links, first, others, present, frozen, refusing, lacking, calls, behind };
}

const pass = (ms: number) => vi.advanceTimersByTimeAsync(ms);
const naming = (kind: number, hosts: string[]) => new Writer().byte(kind).list(hosts, (out, host) => out.string(host));
const hasSent = (link: Link, kind: number) => link.packets.some((packet) => packet[0] === kind);

function welcomeBy(gateway: string | undefined): Writer {
  const out = new Writer();
  optionals.write(out, [[1, gateway === undefined ? undefined : (field) => field.string(gateway)]]);
  return out;
}

function referral(flag: number, hosts: string[]): Writer {
  const out = new Writer();
  optionals.write(out, [[flag, (field) => field.bool(true)]]);
  return out.byte(REFERRAL).list(hosts, (list, host) => list.string(host));
}

test('a process that has just moved leaves a gateway that is slow', async () => {
  const { links, first, others, present } = await start();
  first.say(naming(REFERRAL, [others[2]!]));
  await pass(500);
  expect(present()).toBe(others[2]);

  links.at(-1)!.say(referral(URGENT, [first.host]));
  await pass(500);
  expect(present()).toBe(first.host);
});

test('behind a load balancer, a process dials until the gateway that is sought welcomes it', async () => {
  const { links, first, calls, behind } = await start(['balancer:1']);
  calls.haveCurrentShares = true;
  behind.push('a:1', 'b:1', 'c:1', 'a:1', 'c:1');
  first.say(referral(SOUGHT, ['c:1']));
  await pass(1000);

  expect(links.map((link) => link.isOpen)).toEqual([false, false, false, false, false, true]);
  expect(links.at(-1)!.packets[0]![0]).toBe(HELLO);
});

test('a process whose address always leads to the same gateway stays, and does not look again for long', async () => {
  const { links, first, behind } = await start(['mapped:1']);
  behind.push(...Array<string>(10).fill('a:1'));
  first.say(referral(SOUGHT, ['c:1']));
  await pass(120_000);
  expect(hasSent(first, STAY)).toBe(true);
  first.say(referral(SOUGHT, ['c:1']));
  await pass(1000);

  expect(links.map((link) => link.isOpen)).toEqual([true, false, false, false, false]);
});

test('a referred process moves only once the next gateway has its shares, and then rests', async () => {
  const { links, first, others, present, lacking } = await start();
  lacking.add(others[2]!);
  first.say(naming(REFERRAL, [others[2]!]));
  await pass(3000);
  expect(links[1]!.packets[0]![0]).toBe(SHORTCUT_HELLO);
  expect(present()).toBe(first.host);

  lacking.clear();
  await pass(500);
  expect(present()).toBe(others[2]);

  links.at(-1)!.say(naming(REFERRAL, [first.host]));
  await pass(100);
  expect(hasSent(links.at(-1)!, STAY)).toBe(true);
});

test('a referred process does not leave an answer behind that it has no time to ask for again', async () => {
  const { first, others, present, calls } = await start();
  calls.areUrgent = true;
  first.say(naming(REFERRAL, [others[2]!]));
  await pass(3000);
  expect(present()).toBe(first.host);

  calls.areUrgent = false;
  await pass(500);
  expect(present()).toBe(others[2]);
});

test('a process whose shares are all current moves without a break, and hears the old session for a round trip more', async () => {
  const { connection, links, first, present, calls } = await start();
  calls.areUrgent = calls.haveCurrentShares = true;
  first.say(new Writer().byte(CLOSING));
  for (let ms = 0; ms < 100 && connection.url === first.url; ms++) {
    await pass(1);
    expect(connection.isReadyForAttempts).toBe(true);
  }
  expect(connection.url).not.toBe(first.url);
  expect(first.isOpen).toBe(true);

  await pass(10);
  expect(links.filter((link) => link.isOpen).map((link) => link.host)).toEqual([present()]);
});

test('on notice, a process waits for such an answer, but only for a second', async () => {
  const { first, present, calls } = await start();
  calls.areUrgent = true;
  first.say(new Writer().byte(CLOSING));
  await pass(500);
  expect(present()).toBe(first.host);

  await pass(750);
  expect(present()).not.toBe(first.host);
});

test('if the next pulse finds such an answer under way too, new attempts wait for the next session', async () => {
  const { connection, first, present, calls } = await start();
  await pass(500);
  calls.areUrgent = true;
  first.say(new Writer().byte(CLOSING));
  await pass(50);
  expect(connection.isReadyForAttempts).toBe(true);

  await pass(450);
  expect(present()).toBe(first.host);
  expect(connection.isReadyForAttempts).toBe(false);

  calls.areUrgent = false;
  connection.onCallEnded();
  await pass(1);
  expect(first.isOpen).toBe(false);
  await pass(500);
  expect(present()).not.toBe(first.host);
  expect(connection.isReadyForAttempts).toBe(true);
});

test('new attempts go on if the next gateway falls silent meanwhile', async () => {
  const { connection, first, others, present, calls, frozen } = await start();
  calls.areUrgent = true;
  first.say(new Writer().byte(CLOSING));
  await pass(500);
  for (const host of others) frozen.add(host);

  await pass(1000);
  expect(present()).toBe(first.host);
  expect(connection.isReadyForAttempts).toBe(true);
});

test('a process with one address stays when referred, and leaves on notice', async () => {
  const { links, first } = await start(['proxy:1']);
  first.say(naming(REFERRAL, ['a:1']));
  await pass(10);
  first.say(new Writer().byte(CLOSING));
  await pass(10);
  expect([hasSent(first, STAY), hasSent(first, LEAVE), links.length]).toEqual([true, true, 1]);
});

test('on notice, the process goes to the first of its fallbacks that answers', async () => {
  const { first, others, present, refusing } = await start();
  first.say(naming(FALLBACKS, [first.host, ...others.toReversed()]));
  refusing.add(others[4]!);
  first.say(new Writer().byte(CLOSING));
  await pass(100);
  expect(present()).toBe(others[3]);
  expect(hasSent(first, LEAVE)).toBe(false);
});

test('a frozen gateway is left within a second', async () => {
  const { connection, first, present, frozen } = await start();
  frozen.add(first.host);
  await pass(1000);
  expect(present()).not.toBe(first.host);
  expect(connection.state).toBe('connected');
});

test('a process that is dear to move waits out a short silence, but not a frozen gateway', async () => {
  const { connection, first, present, frozen, links } = await start();
  const dearToMove = new Writer().byte(255).bytes(Uint8Array.of(1, 1, 1));
  first.say(dearToMove.byte(FALLBACKS).list(HOSTS, (out, host) => out.string(host)));
  frozen.add(first.host);
  await pass(950);
  expect(links.length).toBe(1);

  await pass(200);
  expect(present()).not.toBe(first.host);
  expect(connection.state).toBe('connected');
});

test.each([false, true])(
  'it goes back to a gateway that has only stalled, unless the next has fed it: %s',
  async (isFed) => {
    const { first, present, frozen, links } = await start();
    const frameEnd = () => new Writer().byte(FRAME_END).varint(100).varint(0);
    const dearToMove = new Writer().byte(255).bytes(Uint8Array.of(1, 1, 1));
    first.say(dearToMove.byte(FALLBACKS).list(HOSTS, (out, host) => out.string(host)));
    first.say(frameEnd());
    frozen.add(first.host);
    await pass(2500);
    const next = present();
    expect(next).not.toBe(first.host);

    if (isFed) links.findLast((link) => link.host === next)!.say(frameEnd());
    frozen.clear();
    await pass(4000);
    expect(present()).toBe(isFed ? next : first.host);
  },
);

test('a share that no gateway reaches moves nobody', async () => {
  const { links, first, present, lacking } = await start();
  HOSTS.forEach((host) => lacking.add(host));
  await pass(5000);
  expect([present(), links.length]).toEqual([first.host, 2]);

  lacking.delete(links[1]!.host);
  await pass(1000);
  expect(present()).toBe(links[1]!.host);
});

test('another gateway hears of the healthy shares only once it has reached the one that is out of reach', async () => {
  const { links, first, present, lacking } = await start(HOSTS, [1, 2, 3]);
  lacking.add(first.host);
  await pass(6000);

  // A hello ends with its list of shares.
  const [asking, preparing] = [links[1]!, links[2]!];
  expect([...asking.packets[0]!.slice(-2)]).toEqual([1, 1]);
  expect([...preparing.packets[0]!.slice(-4)]).toEqual([3, 1, 2, 3]);
  expect([preparing.host, present()]).toEqual([asking.host, asking.host]);
});

test('after an outage the process is back at the gateway that has its shares', async () => {
  const { first, others, present, refusing } = await start();
  first.say(naming(FALLBACKS, [first.host, ...others]));
  HOSTS.forEach((host) => refusing.add(host));
  await pass(5000);
  refusing.clear();
  await pass(2000);
  expect(present()).toBe(first.host);
});

test.each([5000, 7000, 10_000, 13_000])('so is a process that was itself cut off for %d ms', async (ms) => {
  const { connection, first, others, present, frozen } = await start(TWENTY);
  first.say(naming(FALLBACKS, [first.host, ...others]));
  TWENTY.forEach((host) => frozen.add(host));
  await pass(ms);
  frozen.clear();
  await pass(3000);
  expect([connection.isUp, present()]).toEqual([true, first.host]);
});

test.each([0, 100, 200])('a gateway that dies beside a frozen one costs no state (%d ms)', async (phaseMs) => {
  const { connection, first, others, present, frozen, refusing } = await start();
  first.say(naming(FALLBACKS, [first.host, ...others]));
  await pass(1000 + phaseMs);
  frozen.add(first.host).add(others[0]!);
  await pass(300);
  refusing.add(first.host);
  first.say(new Writer().byte(2).byte(TRY_ELSEWHERE).string('stopping'));

  for (let look = 0; look < 100; look++) {
    await pass(50);
    expect(connection.state).toBe('connected');
  }
  expect(others.slice(1)).toContain(present());
});

test('if most gateways stay silent after a cut, the process takes the one that has answered', async () => {
  const { connection, links, first, others, present, frozen } = await start();
  first.say(naming(FALLBACKS, [first.host, ...others]));
  HOSTS.forEach((host) => frozen.add(host));
  await pass(7000);
  const dialled = links.length;
  frozen.delete(others[3]!);
  while (!links.slice(dialled).some(({ host }) => host === others[3])) await pass(10);
  await pass(700);
  expect([connection.isUp, present()]).toEqual([true, others[3]]);
});

test.each([1, 2])('after an outage, a lost hello does not take all the patience (%d gateways)', async (count) => {
  const hosts = HOSTS.slice(0, count);
  const { connection, links, frozen, refusing } = await start(hosts);
  hosts.forEach((host) => refusing.add(host));
  await pass(60_000);
  refusing.clear();
  hosts.forEach((host) => frozen.add(host));
  await pass(1100);
  frozen.clear();
  expect(links.filter((link) => link.isOpen && link.packets.length === 1)).toHaveLength(1);

  await pass(1600);
  expect(connection.isUp).toBe(true);
  expect(links.filter((link) => link.isOpen)).toHaveLength(1);
});

test('a hello that is always slow is overtaken only once', async () => {
  const { connection, links, first, frozen, refusing } = await start(['a:1']);
  const namesShares = (link: Link) => link.packets[0]!.length === first.packets[0]!.length;
  refusing.add('a:1');
  await pass(60_000);
  refusing.clear();
  vi.spyOn(frozen, 'has').mockImplementation(() => namesShares(links.at(-1)!));
  await pass(2800);
  const dials = links.length;
  expect(links.slice(-3).map(namesShares)).toEqual([true, false, true]);

  await pass(4000);
  expect(links).toHaveLength(dials);
  expect(links.at(-1)!.isOpen).toBe(true);
  expect(connection.isUp).toBe(false);
});

test('a refusal says how every gateway has failed since the last welcome', async () => {
  const { connection, frozen, refusing, links } = await start(['a:1', 'b:1']);
  frozen.add('a:1');
  refusing.add('b:1');
  await pass(10_000);

  expect(connection.refusal().message).toBe(
    'Gateway ws://a:1/hawser failed: it does not answer. Gateway ws://b:1/hawser says: cut off.',
  );

  refusing.clear();
  await pass(10_000);
  links.findLast((link) => link.isOpen)!.say(new Writer().byte(2).byte(TRY_ELSEWHERE).string('closing'));
  await pass(1);

  expect(connection.refusal().message).toBe('Gateway ws://b:1/hawser says: closing.');
});

test('a process whose given gateway has died goes to one that it was told of', async () => {
  const { links, first, frozen } = await start(['a:1']);
  first.say(naming(GATEWAYS, ['a:1', 'b:1']));
  await pass(100);

  frozen.add('a:1');
  await pass(30_000);

  expect(links.map(({ host }) => host)).toContain('b:1');
});

test('a process that must keep to the given gateways dials no other', async () => {
  const { links, first, frozen } = await start(['a:1'], [1], false);
  first.say(naming(GATEWAYS, ['a:1', 'b:1']));
  first.say(naming(OUT_OF_TOUCH, ['b:1']));
  await pass(10_000);
  frozen.add('a:1');
  await pass(30_000);

  expect(new Set(links.map(({ host }) => host))).toEqual(new Set(['a:1']));
});

test('a gateway that was not given is dialled with TLS if the given ones are, and only at a plain address', async () => {
  const { links, first, refusing } = await start(['wss://a:1/behind-a-proxy']);
  first.say(naming(GATEWAYS, ['a:1', 'b:1', 'ws://c:1', 'me@d:1', 'e:1/path', 'not a host']));
  await pass(100);
  ['a:1', 'b:1'].forEach((host) => refusing.add(host));
  await pass(10_000);

  expect(new Set(links.map(({ url }) => url))).toEqual(new Set(['wss://a:1/behind-a-proxy', 'wss://b:1/hawser']));
});

test('gateways that were not given, and cannot be reached, do not keep a process from the given one', async () => {
  const { connection, first, frozen, refusing, present } = await start(['balancer:1']);
  first.say(naming(GATEWAYS, TWENTY));
  TWENTY.forEach((host) => frozen.add(host));
  refusing.add('balancer:1');
  await pass(3_000);

  refusing.clear();
  await pass(2_000);

  expect([connection.isUp, present()]).toEqual([true, 'balancer:1']);
});

test.each([[[1]], [[]]])(
  'with the shares %j, a process soon finds the store that its gateways do not hear',
  async (shares) => {
    const { first, present, lacking, frozen, refusing } = await start(TWENTY, shares);
    first.say(naming(GATEWAYS, [...TWENTY, ...STORES]));
    TWENTY.forEach((host) => lacking.add(host));
    frozen.add(STORES[0]!);
    refusing.add(STORES[1]!);
    first.say(naming(OUT_OF_TOUCH, STORES));

    await pass(6_000);

    expect(present()).toBe(STORES[2]);
  },
);

test.each([true, false])('after a failed request, a process moves only if it keeps its shares (%s)', async (keeps) => {
  const { first, others, present, lacking } = await start();
  if (!keeps) lacking.add(others[0]!);
  first.say(naming(OUT_OF_TOUCH, [others[0]!]));
  await pass(6000);
  expect(present()).toBe(keeps ? others[0] : first.host);
});

test('when twenty gateways fall silent, a process does not wait for each in turn', async () => {
  const { connection, first, present, frozen } = await start(TWENTY);
  first.say(naming(GATEWAYS, [...TWENTY, ...STORES]));
  await pass(100);

  TWENTY.forEach((host) => frozen.add(host));
  await pass(13_000);

  expect(connection.isUp).toBe(true);
  expect(STORES).toContain(present());
});

test('words on leases also go to the gateways that the present one does not hear, for as long as that lasts', async () => {
  const { connection, links, first, others, lacking } = await start();
  const word = { kind: 'keepLease', share: 'crane', token: 7n, ends: false } as const;
  const hearing = () => links.filter((link) => link.isOpen && hasSent(link, KEEP_LEASE)).map(({ host }) => host);
  for (const host of HOSTS) lacking.add(host);
  first.say(naming(OUT_OF_TOUCH, others.slice(0, 2)));
  for (let words = 0; words < 40; words++) {
    connection.send(word);
    await pass(260);
  }
  expect(hearing().sort()).toEqual([first.host, ...others.slice(0, 2)].sort());

  first.say(naming(OUT_OF_TOUCH, []));
  await pass(10);
  expect(hearing()).toEqual([first.host]);
});

test('they do so too if the process knows the gateways under other addresses', async () => {
  const { connection, links, first, others, lacking } = await start(HOSTS, [1], false);
  for (const host of HOSTS) lacking.add(host);
  const advertised = others.map((host) => host.replace(':1', ':7400'));
  first.say(naming(OUT_OF_TOUCH, advertised));
  for (let words = 0; words < 40; words++) {
    connection.send({ kind: 'keepLease', share: 'crane', token: 7n, ends: false });
    await pass(260);
  }
  expect(links.filter((link) => link.isOpen && hasSent(link, KEEP_LEASE))).toHaveLength(HOSTS.length);
});
