import { setTimeout as sleep } from 'node:timers/promises';
import { expect, onTestFinished, test, vi } from 'vitest';
import { WebSocket } from 'ws';
import type { Share, SharedMap, Transaction } from '../src/index.js';
import { Draft } from '../src/transaction/draft.js';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('plain');

async function updateTwiceWithFirstFetchHeld(share: string, heldMs: number) {
  const office = await cluster.connect();
  const stored = (await office.create(share)).map<{ text: string }>('notes').withShape({ text: 'string' });
  await office.transact((tx) => stored.put(tx, 'a', { text: '' }));
  let onHeld: (() => void) | undefined;
  const openSocket = (url: string) => {
    const socket = new WebSocket(url);
    const send = socket.send.bind(socket);
    socket.send = (packet: Uint8Array) => {
      if (!onHeld || !Buffer.from(packet).includes(stored.share)) return send(packet);
      release = () => send(packet);
      onHeld();
      onHeld = undefined;
    };
    return socket;
  };
  let release = () => {};
  const page = await cluster.connect({ openSocket });
  const notes = (await page.remote(stored.share)).map<{ text: string }>('notes').withShape({ text: 'string' });
  const type = (text: string) => page.tryTransact((tx) => void notes.update(tx, 'a', { set: { text } }));

  const held = new Promise<void>((resume) => (onHeld = resume));
  const first = type('x');
  await held;
  const second = type('xy');
  await Promise.race([second, sleep(heldMs)]);
  release();
  const [early, late] = await Promise.all([first, second]);
  return { early, late, note: await office.transact((tx) => stored.get(tx, 'a')) };
}

test('updates of an unopened share end as the last though the first fetch of one is held up', async () => {
  const { early, late, note } = await updateTwiceWithFirstFetchHeld('order/fetch', 1_000);

  expect(late.status).toBe('committed');
  expect('reason' in early ? early.reason : early.status).toMatch(/^(committed|tooSlow)$/);
  expect(note).toEqual({ text: 'xy' });
});

// journal/bugs/an-update-whose-fetch-is-held-up-is-refused.md
test('and the one whose fetch is held up commits too', async () => {
  const { early } = await updateTwiceWithFirstFetchHeld('order/fetch-both', 8_000);

  expect(early.status).toBe('committed');
});

type Notes = SharedMap<string, { text: string; edits: number }>;
const WAYS: Record<string, (tx: Transaction, notes: Notes, text: string) => unknown> = {
  put: (tx, notes, text) => notes.put(tx, 'a', { text, edits: 0 }),
  set: (tx, notes, text) => notes.update(tx, 'a', { set: { text } }),
  setAndAdd: (tx, notes, text) => notes.update(tx, 'a', { set: { text }, add: { edits: 1 } }),
  readOtherAndSet: (tx, notes, text) => notes.has(tx, 'editor') || notes.update(tx, 'a', { set: { text } }),
  guardAndSet: (tx, notes, text) => notes.update(tx, 'a', { set: { text }, onlyIf: { edits: 0 } }),
  readAndPut: (tx, notes, text) => notes.put(tx, 'a', { ...notes.require(tx, 'a'), text }),
};
const notesIn = (share: Share): Notes =>
  share.map<{ text: string; edits: number }>('notes').withShape({ text: 'string', edits: 'number' });

test.each(Object.keys(WAYS).flatMap((way) => [`${way} open`, `${way} remote`]))(
  'a write by %s is not overtaken while its attempt is lost with its link',
  async (name) => {
    const [way, access] = name.split(' ') as [string, 'open' | 'remote'];
    const office = await cluster.connect();
    const stored = notesIn(await office.create(`order/${way}-${access}`));
    await office.transact((tx) => stored.put(tx, 'a', { text: '', edits: 0 }));
    let onLost: ((socket: WebSocket) => void) | undefined;
    const openSocket = (url: string) => {
      const socket = new WebSocket(url);
      const send = socket.send.bind(socket);
      socket.send = (packet: Uint8Array) => {
        if (!onLost || !Buffer.from(packet).includes('the first text')) return send(packet);
        onLost(socket);
        onLost = undefined;
      };
      return socket;
    };
    const page = await cluster.connect({ openSocket });
    const notes = notesIn(await page[access](stored.share));
    const type = (text: string) => page.transact((tx) => void WAYS[way]!(tx, notes, text));

    const lost = new Promise<WebSocket>((resume) => (onLost = resume));
    const first = type('the first text');
    const socket = await lost;
    const later = Promise.all(['a', 'ab', 'abc'].map(type));
    await Promise.race([later, sleep(300)]);
    socket.terminate();
    await Promise.all([first, later]);

    expect(await office.transact((tx) => stored.require(tx, 'a').text)).toBe('abc');
  },
);

test.each(['put', 'set', 'setAndAdd', 'readOtherAndSet', 'guardAndSet'])(
  'a burst of writes by %s takes few round trips, and ends as the last',
  async (way) => {
    const page = await cluster.connect();
    const notes = notesIn(await page.create(`order/burst-${way}`));
    await page.transact((tx) => notes.put(tx, 'a', { text: '', edits: 0 }));
    let [sent, mostInFlight] = [0, 0];
    const observed = async (number: number) => {
      await page.transact((tx) => void WAYS[way]!(tx, notes, `${number}`), {
        onDurable: () => (mostInFlight = Math.max(mostInFlight, ++sent)),
      });
      sent = 0;
    };

    await Promise.all(Array.from({ length: 3_000 }, (_, index) => observed(index + 1)));

    expect(notes.require(page.snapshot(), 'a').text).toBe('3000');
    expect(mostInFlight).toBeGreaterThan(10);
  },
);

// journal/bugs/updates-of-different-fields-queue-up-in-typescript.md
test('updates of different fields are all sent before any is answered', async () => {
  const [page, proxy] = await cluster.connectByProxy();
  const office = await cluster.connect();
  const [notes, stored] = [notesIn(await page.create('order/fields')), notesIn(await office.open('order/fields'))];
  await page.transact((tx) => notes.put(tx, 'a', { text: '', edits: 0 }));

  proxy.hold('toProcess');
  const updates = [{ add: { edits: 1 } }, { set: { text: 'x' } }, { add: { edits: 1 } }];
  const calls = updates.map((update) => page.tryTransact((tx) => void notes.update(tx, 'a', update)));

  await expect.poll(() => stored.get(office.snapshot(), 'a')).toEqual({ text: 'x', edits: 2 });
  proxy.heal();
  await Promise.all(calls);
});

// journal/bugs/an-unknown-call-commits-over-a-later-one.md
test.for(['put', 'delete'])('a call that has ended as unknown is resolved before a later %s goes', async (later) => {
  const office = await cluster.connect();
  const stored = notesIn(await office.create(`order/unknown-${later}`));
  if (later === 'put') await office.transact((tx) => stored.put(tx, 'a', { text: '', edits: 0 }));
  const held: (() => void)[] = [];
  let isHolding = true;
  const openSocket = (url: string) => {
    const socket = new WebSocket(url);
    const send = socket.send.bind(socket);
    socket.send = (packet: Uint8Array) =>
      isHolding && Buffer.from(packet).includes('the first text') ? held.push(() => send(packet)) : send(packet);
    return socket;
  };
  const page = await cluster.connect({ openSocket });
  const notes = notesIn(await page.open(stored.share));
  await page.transact((tx) => notes.get(tx, 'a'));
  const write = (tx: Transaction) => (later === 'put' || !notes.has(tx, 'a')) && WAYS.put!(tx, notes, 'the first text');
  const first = await page.tryTransact(write, { deadlineMs: 1_000 });

  await page.transact((tx) => (later === 'put' ? WAYS.put!(tx, notes, 'last') : notes.delete(tx, 'a')));
  isHolding = false;
  held.forEach((release) => release());

  expect(first.status).not.toBe('committed');
  expect(await page.transact((tx) => notes.get(tx, 'a')?.text)).toBe(later === 'put' ? 'last' : undefined);
});

// journal/bugs/a-backlog-of-list-inserts-or-moves-is-refused.md
test('inserts after different anchors are all sent before any is answered', async () => {
  const [page, proxy] = await cluster.connectByProxy();
  const office = await cluster.connect();
  const jobs = (await page.create('order/list')).list<string>('jobs');
  const stored = (await office.open('order/list')).list<string>('jobs');
  await page.transact((tx) => ['a', 'b'].forEach((job) => jobs.append(tx, job, '')));

  proxy.hold('toProcess');
  const calls = ['a', 'b'].map((job) => page.tryTransact((tx) => jobs.insertAfter(tx, job, job + job, '')));

  await expect.poll(() => stored.ids(office.snapshot())).toEqual(['a', 'aa', 'b', 'bb']);
  proxy.heal();
  await Promise.all(calls);
});

// journal/bugs/a-rolling-upgrade-refuses-a-few-overlapping-writes.md
test('a rerun that picks another element of a list may follow a later call that has moved it', async () => {
  const [page, proxy] = await cluster.connectByProxy();
  const office = await cluster.connect();
  const [share, stored] = [await page.create('order/picks'), await office.open('order/picks')];
  const jobs = share.list<string>('jobs');
  await page.transact((tx) => ['0', '1', 'a0', 'a1'].forEach((job) => jobs.append(tx, job, '')));
  proxy.hold('toProcess');
  await office.transact((tx) => stored.counter('next').add(tx, 1));

  const picker = page.tryTransact((tx) => {
    const next = share.counter('next').get(tx);
    jobs.moveAfter(tx, `${next}`, `a${next}`);
  });
  const later = page.tryTransact((tx) => jobs.moveBefore(tx, '1', 'a1'));
  await expect.poll(() => stored.list('jobs').ids(office.snapshot())).toEqual(['0', 'a0', '1', 'a1']);
  proxy.heal();

  expect([(await picker).status, (await later).status]).toEqual(['committed', 'committed']);
});

// journal/bugs/a-chain-over-many-shares-freezes-typescript.md
test('a link over many shares looks each of them up only a few times', async () => {
  const page = await cluster.connect();
  const shares = await page.create(Array.from({ length: 100 }, (_, index) => `order/wide/${index}`));
  const nameOf = vi.spyOn(Draft.prototype, 'nameOf');
  onTestFinished(() => nameOf.mockRestore());

  const put = (text: string) => page.transact((tx) => shares.forEach((share) => share.map('notes').put(tx, 'a', text)));
  await Promise.all(['a', 'b', 'c', 'd'].map(put));

  expect(nameOf.mock.calls.length).toBeLessThan(2 * shares.length ** 2);
});
