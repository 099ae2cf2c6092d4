import { describe, expect, onTestFinished, test, vi } from 'vitest';
import { type ConnectOptions, Hawser, type Outcome } from '../src/index.js';
import { Writer } from '../src/kernel/writer.js';
import { pass, ScriptedServer, type SentOf, wire } from './support/scripted-cluster.js';
import { putSlot } from './support/scripted-gateway.js';
import { watchFromNow } from './support/watch.js';

const [YARD, BERTH] = [1, 2];
const [UNAUTHENTICATED, OVERLOADED, UNAVAILABLE] = [3, 7, 8];
const { end } = wire;

const hint = (gateway = 'leader:1') => wire.hotKey(YARD, putSlot('slot', '').key, gateway);
const put = (time: number, value: string) => wire.part(YARD, wire.entry(time, putSlot('slot', value)));
const addEntry = (time: number) => wire.entry(time, { kind: 'add', key: 'count\x07', delta: 1n });
const add = (share: number, time: number) => wire.part(share, addEntry(time));
const berthThrough = (time: number, ...adds: number[]) => wire.excerpt(BERTH, time, adds.map(addEntry));

/** The yard and the berth are open at time 100, and the process has heard that the yard's slot is hot. */
async function hotYard(options: ConnectOptions = {}, { addresses = 'gateway:1', berthGroup = 2 } = {}) {
  vi.useFakeTimers();
  const [gateway, leader, successor] = [new ScriptedServer(), new ScriptedServer(), new ScriptedServer()];
  const servers: Record<string, ScriptedServer> = { gateway, leader, successor };
  const dialled: string[] = [];
  // The first dial goes to the first address.
  const random = vi.spyOn(Math, 'random').mockReturnValue(0);
  const connecting = Hawser.connect(addresses, {
    ...options,
    openSocket(url) {
      dialled.push(url);
      return servers[new URL(url).hostname]!.accept();
    },
  });
  await pass(0);
  random.mockRestore();
  const hawser = await connecting;
  onTestFinished(() => {
    hawser.close();
    vi.useRealTimers();
    vi.unstubAllGlobals();
  });
  const opening = hawser.open(['yard', 'berth']);
  await pass(0);
  const opened = wire.opened(gateway.take('open').request, [YARD, BERTH]);
  await gateway.say(opened, wire.groups([YARD, BERTH], [1, berthGroup]), end(100), hint());
  gateway.take('hello');
  const shares = await opening;
  const slots = shares[0]!.map<string>('slots');

  async function rewriteSlot(suffix = '!', deadlineMs = 10_000) {
    const call: { outcome?: Outcome<void> } = {};
    void hawser
      .tryTransact((tx) => slots.put(tx, 'slot', (slots.get(tx, 'slot') ?? '') + suffix), { deadlineMs })
      .then((outcome) => (call.outcome = outcome));
    await pass(0);
    return call;
  }
  return {
    ...{ hawser, gateway, leader, successor, dialled, shares, rewriteSlot },
    time: () => hawser.snapshot().time,
    slot: () => slots.get(hawser.snapshot(), 'slot'),
    counts: () => shares.map((share) => Number(share.counter('count').get(hawser.snapshot()))),
    async submitByShortcut() {
      const call = await rewriteSlot();
      await leader.say(hint(), grantBy(leader));
      return { call, attempt: leader.take('submit') };
    },
  };
}

const grantBy = (server: ScriptedServer) => wire.granted(server.take('askTurn'));
const commitOf = (attempt: SentOf<'submit'>, time: number) => [
  wire.committed(attempt, time),
  put(time, 'mine'),
  end(time),
];

describe('a turn on a hot key', () => {
  /** Has the hint name the successor's server as a follower. */
  const hintWithFollower = () => {
    const followers = new Writer().varint(1).string('successor:1').finish();
    return new Writer().byte(255).bytes(new Writer().varint(1).bytes(followers).finish()).raw(hint().finish());
  };

  test('begins with the first frame that reaches the view of its early grant, and only once', async () => {
    const { gateway, leader, successor: follower, rewriteSlot } = await hotYard();
    await gateway.say(hintWithFollower(), berthThrough(110));
    await pass(300);
    await rewriteSlot();
    const request = leader.take('askTurn');

    const awaited = new Writer().byte(1).varint(YARD).key('slot').varint(100).finish();
    const fields = new Writer().varint(1).bytes(awaited).finish();
    await leader.say(hintWithFollower(), new Writer().byte(255).bytes(fields), wire.turnIsNext());
    expect(follower.take('optionalFields').fields).toEqual(fields);
    expect(follower.take('keepUp').through).toBe(0);
    await leader.say(wire.grantedAt(request, 102));
    expect(follower.takeAll('keepUp')).toEqual([]);
    await follower.say(end(101));
    expect(leader.takeAll('submit')).toEqual([]);

    await follower.say(put(102, 'theirs'), end(102));
    expect(leader.take('submit')).toMatchObject({ snapshot: 102 });
    await leader.say(put(102, 'theirs'), end(102), wire.granted(request));
    expect(leader.takeAll('submit')).toEqual([]);
  });

  test('asks the followers for the view of an early grant that has come without notice', async () => {
    const { gateway, leader, successor: follower, rewriteSlot } = await hotYard();
    await gateway.say(hintWithFollower(), berthThrough(110));
    await pass(300);
    await rewriteSlot();

    await leader.say(hintWithFollower(), wire.grantedAt(leader.take('askTurn'), 102));

    expect(follower.take('keepUp').through).toBe(102);
  });

  test("goes by a follower's shortcut when that leads, which is first given the new era's bookmark", async () => {
    const { gateway, leader, successor, rewriteSlot } = await hotYard();
    await gateway.say(wire.bookmark(1n, 5), hintWithFollower());
    await pass(300);

    await gateway.say(wire.bookmark(2n, 9), end(101));
    expect([leader.isLinked, successor.isLinked]).toEqual([false, true]);
    await pass(2100);
    expect(successor.takeAll('bookmarks').at(-1)?.bookmarks).toMatchObject([{ era: 2n }]);
    await gateway.say(hint('successor:1'), end(102));
    await rewriteSlot();

    successor.take('askTurn');
    expect(successor.dials).toBe(1);
  });

  test('goes to the leader that a shortcut has named, which outlasts the news of the era', async () => {
    const { gateway, successor, rewriteSlot } = await hotYard();
    await gateway.say(wire.bookmark(1n, 5), hintWithFollower());
    await pass(300);

    await successor.say(wire.newLeader(YARD, 'successor:1'));
    await gateway.say(wire.bookmark(2n, 9), end(101));
    await rewriteSlot();

    successor.take('askTurn');
    expect(successor.dials).toBe(1);
  });

  test('moves back to a shortcut while it waits, at its rank, and keeps that up to date with its view', async () => {
    const { gateway, leader, rewriteSlot } = await hotYard();
    await rewriteSlot();
    leader.take('askTurn');
    await leader.say(wire.goodbye(UNAVAILABLE));
    gateway.take('askTurn');

    for (let time = 101; time <= 110; time++) {
      await gateway.say(end(time));
      await pass(500);
    }

    await pass(250);

    gateway.take('endTurn');
    expect(leader.take('askTurn')).toMatchObject({ number: 3, rank: 100 });
    expect(leader.takeAll('have').at(-1)?.view).toBe(110);
  });

  test('goes by a shortcut again soon after that has lacked a share, as it may during a move', async () => {
    const { gateway, leader, rewriteSlot } = await hotYard();
    await rewriteSlot();
    leader.take('askTurn');
    leader.unavailable = [YARD];
    await pass(250);
    gateway.take('askTurn');

    leader.unavailable = [];
    for (let time = 101; time <= 103; time++) {
      await gateway.say(end(time));
      await pass(450);
    }

    expect(leader.take('askTurn')).toMatchObject({ rank: 100 });
  });

  test('moves at its rank to a shortcut with the new shares, if its queue is long', async () => {
    const { gateway, leader, rewriteSlot } = await hotYard();
    await rewriteSlot();
    leader.take('askTurn');
    await gateway.say(wire.groups([YARD, BERTH], [1, 1]));

    for (let time = 101; time <= 104; time++) {
      await gateway.say(end(time));
      await pass(450);
    }

    expect(leader.takeAll('hello').map(({ shares }) => shares)).toEqual([[YARD], [YARD, BERTH]]);
    expect(leader.take('askTurn')).toMatchObject({ rank: 100 });
  });

  test('does not wait for the beat if the frame with its commit is lost with the shortcut', async () => {
    const { gateway, leader, submitByShortcut } = await hotYard();
    const { attempt } = await submitByShortcut();

    await leader.say(wire.committed(attempt, 103), wire.goodbye(UNAVAILABLE));

    expect(gateway.take('hurry').time).toBe(103);
  });

  test('is asked for at once, and its attempt goes the same way', async () => {
    const { gateway, leader, rewriteSlot } = await hotYard();
    await gateway.say(end(101), berthThrough(110));
    const call = await rewriteSlot();
    expect(leader.take('have').view).toBe(101);

    await leader.say(put(102, 'theirs'), end(102), hint(), grantBy(leader));
    const attempt = leader.take('submit');
    expect(attempt).toMatchObject({ number: 1, snapshot: 102 });
    await leader.say(...commitOf(attempt, 103));

    expect(call.outcome).toMatchObject({ status: 'committed', visible: true });
    expect(gateway.takeAll('submit')).toEqual([]);
    expect(gateway.take('have').view).toBe(103);
  });

  test('is asked for only once the other shares have been fetched, and they are fetched again when it is next', async () => {
    const { gateway, leader, rewriteSlot } = await hotYard();
    gateway.answersExcerptsEmpty = false;
    await rewriteSlot();
    expect(gateway.take('askExcerpt').view).toBe(100);
    expect(leader.takeAll('askTurn')).toEqual([]);

    await gateway.say(berthThrough(110));
    leader.take('askTurn');

    await leader.say(wire.turnIsNext());
    gateway.take('askExcerpt');
  });

  test("needs no excerpt if all shares are in the hot share's group", async () => {
    const { gateway, leader, rewriteSlot } = await hotYard({}, { berthGroup: 1 });
    await rewriteSlot();

    expect(leader.take('hello').shares).toEqual([YARD, BERTH]);
    leader.take('askTurn');
    expect(gateway.takeAll('askExcerpt')).toEqual([]);
  });

  test('waits for the other shares, and the leader is told how long', async () => {
    const { gateway, leader, rewriteSlot, time } = await hotYard();
    await rewriteSlot();
    await leader.say(add(YARD, 102), end(102), hint(), grantBy(leader));
    expect(gateway.take('hurry').time).toBe(102);
    await pass(3);
    expect(time()).toBe(100);
    expect(leader.takeAll('submit')).toEqual([]);

    await gateway.say(add(YARD, 102), add(BERTH, 102), end(102));
    expect(leader.take('waited').micros).toBe(3000);
    expect(leader.take('submit').snapshot).toBe(102);
  });

  test('hurries the other shares at an early grant, and reports only the wait beyond the hot share', async () => {
    const { gateway, leader, successor: follower, rewriteSlot } = await hotYard();
    await gateway.say(hintWithFollower());
    await pass(300);
    await rewriteSlot();
    await leader.say(hintWithFollower(), wire.grantedAt(leader.take('askTurn'), 102));
    expect(gateway.take('hurry').time).toBe(102);
    await pass(5);
    await follower.say(add(YARD, 102), end(102));
    await pass(3);
    expect(leader.takeAll('submit')).toEqual([]);

    await gateway.say(add(YARD, 102), add(BERTH, 102), end(102));
    expect(leader.take('waited').micros).toBe(3000);
    expect(leader.take('submit').snapshot).toBe(102);
  });

  test('does not report a wait for an excerpt that is late, since no lag would make up for that', async () => {
    const { gateway, leader, rewriteSlot } = await hotYard();
    await rewriteSlot();
    gateway.answersExcerptsEmpty = false;
    await leader.say(wire.turnIsNext(), add(YARD, 102), end(102), hint(), grantBy(leader));
    await pass(3);

    await gateway.say(berthThrough(110));

    expect(leader.take('submit').snapshot).toBe(102);
    expect(leader.takeAll('waited')).toEqual([]);
  });

  test('waits with its frame for the end of a main frame', async () => {
    const { gateway, leader, rewriteSlot, time, counts } = await hotYard();
    await rewriteSlot();
    await gateway.say(berthThrough(102), add(YARD, 101));
    await leader.say(add(YARD, 101), add(YARD, 102), end(102), hint(), grantBy(leader));
    expect(time()).toBe(100);

    await gateway.say(end(101));

    expect(leader.take('submit').snapshot).toBe(102);
    expect(counts()).toEqual([2, 0]);
  });

  test('is withdrawn the way it went when its call runs out of time, and leaves its place to the next', async () => {
    const { leader, rewriteSlot } = await hotYard();
    const call = await rewriteSlot('!', 200);
    expect(leader.take('askTurn').rank).toBe(0);
    await pass(200);
    expect(call.outcome).toMatchObject({ status: 'aborted', reason: 'conflict', conflict: { share: 'yard' } });
    leader.take('endTurn');

    await rewriteSlot();

    expect(leader.take('askTurn').rank).toBe(100);
  });

  test('is asked for by one call of the process at a time', async () => {
    const { gateway, leader, submitByShortcut, rewriteSlot } = await hotYard();
    await gateway.say(berthThrough(110));
    const { attempt } = await submitByShortcut();
    await rewriteSlot();
    expect(leader.takeAll('askTurn')).toEqual([]);

    await leader.say(...commitOf(attempt, 101));

    expect(leader.take('askTurn').id).not.toBe(attempt.id);
    expect(gateway.takeAll('submit')).toEqual([]);
  });

  test('shows by a grant without a hint that the key has cooled', async () => {
    const { gateway, leader, rewriteSlot } = await hotYard();
    await rewriteSlot();
    await leader.say(grantBy(leader));
    await leader.say(wire.committed(leader.take('submit'), 101));
    await gateway.say(put(101, '!'), end(101));

    await rewriteSlot('?');

    expect(gateway.take('submit').rank).toBe(0);
  });
});

describe("the other keys of a hot key's share", () => {
  async function editedYard(berthGroup: number) {
    const yard = await hotYard({}, { berthGroup });
    const { hawser, gateway, shares } = yard;
    const slots = shares[0]!.map<string>('slots');
    /** Starts an edit, and returns it with the denial of its first attempt. */
    async function startEdit(key: string) {
      const call = hawser.tryTransact((tx) => slots.put(tx, key, `${slots.get(tx, key)}!`));
      await pass(0);
      return { call, denial: wire.lostOn(gateway.take('submit'), YARD, putSlot(key, '').key) };
    }
    return { ...yard, startEdit };
  }

  test('take their turns by the gateway', async () => {
    const { gateway, leader, rewriteSlot, startEdit } = await editedYard(1);

    await gateway.say((await startEdit('other')).denial);

    gateway.take('askTurn');
    await rewriteSlot();
    leader.take('askTurn');
  });

  test.each([
    [true, 'askTurn'],
    [false, 'submit'],
  ] as const)('begin, if having a queue is %s, with a %s', async (hasQueue, first) => {
    const { hawser, gateway, shares } = await editedYard(2);
    const slots = shares[0]!.map<string>('slots');
    await gateway.say(wire.queues(YARD, hasQueue));

    void hawser.tryTransact((tx) => slots.put(tx, 'other', `${slots.get(tx, 'other')}!`));
    await pass(0);

    expect(gateway.takeAll(first)).toHaveLength(1);
    expect(gateway.takeAll(hasQueue ? 'submit' : 'askTurn')).toEqual([]);
  });

  test.each([
    [false, 'submit'],
    [true, 'askTurn'],
  ] as const)('follow a loss, if having a queue is %s, with a %s', async (hasQueue, next) => {
    const { gateway, time, startEdit } = await editedYard(2);
    const { denial } = await startEdit('other');

    await gateway.say(end(time() + 1), wire.queues(YARD, hasQueue), denial);

    expect(gateway.takeAll(next)).toHaveLength(1);
  });
});

describe('the view', () => {
  test('is the lowest of its sources', async () => {
    const { hawser, gateway, leader, time, counts } = await hotYard();
    const watched: number[] = [];
    watchFromNow(hawser, (snapshot) => watched.push(snapshot.time));
    await gateway.say(berthThrough(110, 102, 108));
    expect(time()).toBe(100);

    await leader.say(add(YARD, 102), end(105));
    expect([time(), counts()]).toEqual([105, [1, 1]]);

    await leader.say(add(YARD, 108), add(YARD, 115), end(120));
    expect([time(), counts()]).toEqual([110, [2, 2]]);
    expect(watched).toEqual([105, 110]);
  });

  test('has an entry once that several sources bring', async () => {
    const { gateway, leader, time, counts } = await hotYard();
    await gateway.say(berthThrough(102, 101), berthThrough(104, 101, 104));
    await leader.say(add(YARD, 101), add(YARD, 102), end(102));
    await gateway.say(add(YARD, 101), add(BERTH, 101), end(101));
    expect(time()).toBe(102);

    await gateway.say(add(YARD, 102), add(YARD, 103), end(103));
    await leader.say(add(YARD, 103), add(YARD, 104), end(104));

    expect(counts()).toEqual([4, 2]);
  });

  test('has its age proved by a frame that has been overtaken', async () => {
    const { hawser, gateway, leader } = await hotYard();
    await pass(1000);
    await gateway.say(berthThrough(102));
    await leader.say(end(102, leader.lastProbe));
    expect(hawser.snapshot().ageMs).toBeGreaterThan(900);

    await gateway.say(end(101, gateway.lastProbe));

    expect(hawser.snapshot().ageMs).toBeLessThan(300);
  });

  test('is not given a catch-up that starts below it, and the main session ends instead', async () => {
    const { gateway, leader, slot } = await hotYard();
    await gateway.say(berthThrough(102));
    await leader.say(put(102, 'new'), end(102));

    await gateway.say(wire.netChange(YARD, putSlot('slot', 'old')), end(101));
    await pass(200);

    expect(gateway.take('hello').view).toBe(102);
    expect(slot()).toBe('new');
  });

  test('follows only the main session for 30 s after such a catch-up, so a slow link loses one session and no more', async () => {
    const { gateway, leader, time } = await hotYard();
    await gateway.say(berthThrough(102));
    await leader.say(end(102));
    await gateway.say(wire.netChange(YARD, putSlot('slot', 'old')), end(101));
    await pass(1000);
    await gateway.say(wire.netChange(YARD, putSlot('slot', 'new')), end(200), hint());
    expect([gateway.dials, leader.dials, time()]).toEqual([2, 1, 200]);

    await gateway.say(end(31_000_000), hint());

    expect(leader.dials).toBe(2);
  });

  test('stands still while a share joins, which joins no lower', async () => {
    const { hawser, gateway, leader, time } = await hotYard();
    await gateway.say(berthThrough(110));
    await leader.say(end(105));
    const opening = hawser.open('gate');
    await pass(500);
    expect(gateway.take('have').view).toBe(105);
    await leader.say(end(108));
    expect(time()).toBe(105);

    const joined = [wire.emptyCopy(3), wire.part(3, wire.entry(104, putSlot('lane', 'open')))];
    await gateway.say(end(103), wire.opened(gateway.take('open').request, [3]), ...joined, end(105));

    expect((await opening).map('slots').get(hawser.snapshot(), 'lane')).toBe('open');
    expect(time(), 'the new share has been brought no further').toBe(105);
    expect(leader.isLinked).toBe(true);
  });

  test('shows nothing of a frame whose entries turn out to be damaged', async () => {
    const { gateway, leader, slot, time } = await hotYard();
    const damaged = wire.entry(102, { kind: 'patch', key: 'a', object: Uint8Array.of(9) });
    await gateway.say(wire.excerpt(BERTH, 102, [damaged]));
    await leader.say(put(102, 'half'), end(102));
    await pass(200);

    expect(gateway.take('hello').view).toBe(100);
    await gateway.say(end(101));
    expect([time(), slot()]).toEqual([101, undefined]);
  });
});

describe('a shortcut', () => {
  test('resumes from the view, and is almost silent while idle', async () => {
    const { leader } = await hotYard();
    expect(leader.take('hello')).toMatchObject({ isShortcut: true, cluster: 42n, view: 100, shares: [YARD] });

    await pass(10_000);
    expect(leader.sent.map(({ kind }) => kind)).toEqual(Array(6).fill('probe'));

    await pass(51_000);
    expect(leader.isLinked, 'after a minute without a hint').toBe(false);
  });

  test('ends with the connection, and leaves no timer behind', async () => {
    const { hawser, leader } = await hotYard();
    hawser.close();

    expect([leader.isLinked, vi.getTimerCount()]).toEqual([false, 0]);
  });

  test('ends if it brings more than the view can take', async () => {
    const { leader } = await hotYard();
    for (let time = 101; time <= 109; time++) await leader.say(put(time, 'x'.repeat(1_000_000)), end(time));

    expect(leader.isLinked).toBe(false);
  });

  test('hands its turn to the main session if it sends a catch-up', async () => {
    const { gateway, leader, rewriteSlot, time } = await hotYard();
    await rewriteSlot();

    await leader.say(wire.netChange(YARD, putSlot('slot', 'theirs')), end(102), grantBy(leader));

    expect([leader.isLinked, time()]).toEqual([false, 100]);
    expect(gateway.take('askTurn'), 'it keeps its place').toMatchObject({ number: 2, rank: 100 });
    expect(gateway.takeAll('submit')).toEqual([]);
  });

  test('hands its attempt to the main session soon after it falls silent', async () => {
    const { gateway, leader, submitByShortcut } = await hotYard();
    const { attempt } = await submitByShortcut();
    leader.isAnswering = false;

    await pass(750);

    expect(gateway.take('submit')).toEqual(attempt);
  });

  test('hands over an attempt with the group that it named, and only the next attempt follows a move', async () => {
    const { gateway, leader, submitByShortcut } = await hotYard();
    await gateway.say(wire.moved(YARD, 3));
    const { attempt } = await submitByShortcut();
    await leader.say(wire.moved(YARD, 4), wire.refused(attempt, UNAVAILABLE));
    expect(attempt.groups).toEqual([3]);
    expect(gateway.take('submit')).toEqual(attempt);

    await gateway.say(wire.deniedAsMoved(attempt));
    await gateway.say(grantBy(gateway));

    expect(gateway.take('submit')).toMatchObject({ number: 2, groups: [4] });
  });

  test('does not have the last word by refusing', async () => {
    const { gateway, leader, submitByShortcut } = await hotYard();
    const { call, attempt } = await submitByShortcut();

    await leader.say(wire.refused(attempt, UNAVAILABLE));
    expect(gateway.take('submit')).toEqual(attempt);
    await gateway.say(wire.refused(attempt, OVERLOADED));

    expect(call.outcome).toMatchObject({ status: 'refused', reason: 'overloaded' });
  });

  test('may have passed an attempt on before it ended, so that attempt is never called refused', async () => {
    const { gateway, leader, submitByShortcut } = await hotYard();
    const { call, attempt } = await submitByShortcut();

    await leader.say(wire.goodbye(UNAUTHENTICATED));
    expect(gateway.take('submit')).toEqual(attempt);
    await gateway.say(wire.refused(attempt, OVERLOADED));
    expect(call.outcome).toBeUndefined();

    await pass(10_000);
    expect(call.outcome?.status).toBe('unknown');
  });

  test('is given a new token once', async () => {
    let token = 'first';
    const { gateway, leader } = await hotYard({ token: () => token }, { addresses: 'wss://gateway:1' });
    token = 'second';
    await pass(35_000);

    expect([gateway.take('renew').token, leader.take('renew').token]).toEqual(['second', 'second']);
  });

  test('is not used while it lacks a share', async () => {
    const { gateway, leader, rewriteSlot } = await hotYard();
    leader.unavailable = [YARD];
    await pass(2000);
    await gateway.say(end(101));

    await rewriteSlot();

    gateway.take('askTurn');
  });

  test('follows the leader', async () => {
    const { leader, successor, rewriteSlot } = await hotYard();
    await leader.say(hint('successor:1'));
    await pass(250);

    await rewriteSlot();

    successor.take('askTurn');
    expect(leader.isLinked).toBe(false);
  });

  test('that still answers gives the process longer to replace a stalled main session', async () => {
    const { gateway, rewriteSlot } = await hotYard();
    const call = await rewriteSlot();
    gateway.isAnswering = false;

    await pass(2250);
    expect(call.outcome).toBeUndefined();

    await pass(1250);
    expect(call.outcome?.status).toBe('refused');
  });

  test('keeps to TLS if the main session does', async () => {
    const { dialled } = await hotYard({}, { addresses: 'wss://gateway:1' });

    expect(dialled).toEqual(['wss://gateway:1/hawser', 'wss://leader:1/hawser']);
  });

  test('is not taken by a process that says never', async () => {
    const { gateway, leader, rewriteSlot } = await hotYard({ shortcuts: 'never' });
    await rewriteSlot();

    gateway.take('submit');
    expect(leader.dials).toBe(0);
  });
});

describe('a browser', () => {
  test('with one address dials no other, and takes its turns through that one', async () => {
    vi.stubGlobal('document', {});
    const { gateway, dialled, rewriteSlot } = await hotYard();
    const call = await rewriteSlot();
    await gateway.say(put(101, 'theirs'), end(101), hint(), grantBy(gateway));
    await gateway.say(...commitOf(gateway.take('submit'), 102));
    await pass(10_000);

    expect(call.outcome?.status).toBe('committed');
    expect(dialled).toEqual(['ws://gateway:1/hawser']);
    expect(gateway.sent.filter(({ kind }) => ['askExcerpt', 'have', 'hurry'].includes(kind))).toEqual([]);
  });

  test("takes a shortcut to a leader's address that it was given", async () => {
    vi.stubGlobal('document', {});
    const { leader, rewriteSlot } = await hotYard({}, { addresses: 'gateway:1,leader:1' });
    await rewriteSlot();

    leader.take('askTurn');
  });
});

test('a shortcut whose hello named a deleted share is closed', async () => {
  const { leader } = await hotYard();
  expect(leader.isLinked).toBe(true);

  await leader.say(wire.deleted([YARD]));

  expect(leader.isLinked).toBe(false);
});

describe('two sessions and two histories', () => {
  test('a shortcut of another era than the main session is given up before its frame', async () => {
    const { gateway, leader, time } = await hotYard();
    await gateway.say(wire.bookmark(9n, 200), berthThrough(110));

    await leader.say(wire.bookmark(7n, 100), add(YARD, 102), end(102));

    expect(leader.isLinked).toBe(false);
    expect(time()).toBe(100);
  });

  test('a shortcut of another era is dialled again at the next tick', async () => {
    const { gateway, leader } = await hotYard();
    await gateway.say(wire.bookmark(7n, 90), berthThrough(110));
    await leader.say(wire.bookmark(9n, 100));
    expect(leader.isLinked).toBe(false);

    await pass(300);

    expect(leader.isLinked).toBe(true);
  });

  test('a shortcut moves a view that is old too, as all commits have one order', async () => {
    const { gateway, leader, time, counts } = await hotYard();
    await gateway.say(berthThrough(110));
    await pass(800);

    await leader.say(add(YARD, 102), end(102));
    expect([time(), counts()]).toEqual([102, [1, 0]]);

    await gateway.say(end(101, gateway.lastProbe));
    expect([time(), counts()]).toEqual([102, [1, 0]]);
  });

  test("a main session that enters another era unaware of a shortcut's bookmark is replaced", async () => {
    const { gateway, leader, time } = await hotYard();
    await gateway.say(wire.bookmark(7n, 90), berthThrough(110));
    await leader.say(wire.bookmark(7n, 100), add(YARD, 102), end(102));

    gateway.takeAll('bookmarks');
    const { dials } = gateway;
    await gateway.say(wire.bookmark(9n, 200), add(YARD, 120), end(120));
    await pass(1_000);

    expect(gateway.dials).toBeGreaterThan(dials);
    expect(time()).toBe(102);
    expect(gateway.take('bookmarks').bookmarks).toEqual([{ group: 1, era: 7n, index: 100, signature: -7n }]);
  });

  test("a main session hears of a shortcut's bookmark ahead of an attempt, and may then enter another era", async () => {
    const { gateway, leader, time, rewriteSlot } = await hotYard();
    await gateway.say(wire.bookmark(7n, 90), berthThrough(110));
    await leader.say(wire.bookmark(7n, 100), add(YARD, 102), end(102), wire.deleted([YARD]));

    await rewriteSlot();
    expect(gateway.take('bookmarks').bookmarks).toEqual([{ group: 1, era: 7n, index: 100, signature: -7n }]);
    await gateway.say(wire.bookmark(7n, 100), wire.bookmark(9n, 200), add(YARD, 120), end(120));

    expect(time()).toBe(120);
  });
});

// journal/bugs/a-move-throws-an-answer-away.md
test('a process that is opening a share keeps its session until the next has begun, and asks there again', async () => {
  const { hawser, gateway, successor } = await hotYard({}, { addresses: 'gateway:1,successor:1' });
  const opening = hawser.open('gate');
  await pass(0);
  const accept = successor.accept.bind(successor);
  const wasLinked: boolean[] = [];
  successor.accept = () => (wasLinked.push(gateway.isLinked), accept());

  await gateway.say(wire.closing());
  await pass(100);
  await successor.say(wire.opened(successor.take('open').request, [3]), end(101, successor.lastProbe));

  expect(wasLinked).toEqual([true, true]);
  expect((await opening).name).toBe('gate');
});

test('a quick call lets itself be raced twice on a hot key before it asks for more', async () => {
  const { leader, rewriteSlot } = await hotYard();
  await rewriteSlot();

  const leasesMicros: number[] = [];
  while (leasesMicros.length < 4) {
    const ask = leader.take('askTurn');
    leasesMicros.push(ask.leaseMicros);
    await leader.say(hint(), wire.granted(ask));
    await leader.say(wire.lostOn(leader.take('submit'), YARD, putSlot('slot', '').key));
  }

  expect(leasesMicros).toEqual([10_000, 10_000, 20_000, 40_000]);
});

test('in a queue it lets itself be raced sixteen times', async () => {
  const { leader, rewriteSlot } = await hotYard();
  await rewriteSlot();
  await pass(30);

  const leasesMicros: number[] = [];
  while (leasesMicros.length < 18) {
    const ask = leader.take('askTurn');
    leasesMicros.push(ask.leaseMicros);
    await leader.say(hint(), wire.granted(ask));
    await leader.say(wire.lostOn(leader.take('submit'), YARD, putSlot('slot', '').key));
  }

  expect(leasesMicros).toEqual([...Array<number>(16).fill(10_000), 20_000, 40_000]);
});

test('a call that has had a second try lets itself be raced only once', async () => {
  const { hawser, gateway, leader, shares } = await hotYard();
  const slots = shares[0]!.map<string>('slots');
  const key = putSlot('other', '').key;
  const hintOfKey = () => wire.hotKey(YARD, key, 'leader:1');
  void hawser.tryTransact((tx) => slots.put(tx, 'other', `${slots.get(tx, 'other')}!`));
  await pass(0);
  await gateway.say(end(200), wire.lostOn(gateway.take('submit'), YARD, key));
  await gateway.say(hintOfKey(), wire.lostOn(gateway.take('submit'), YARD, key));

  const leasesMicros: number[] = [];
  while (leasesMicros.length < 3) {
    const ask = leader.take('askTurn');
    leasesMicros.push(ask.leaseMicros);
    await leader.say(hintOfKey(), wire.granted(ask));
    await leader.say(wire.lostOn(leader.take('submit'), YARD, key));
  }

  expect(leasesMicros).toEqual([10_000, 20_000, 40_000]);
});
