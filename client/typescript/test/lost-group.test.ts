import { expect, test, vi } from 'vitest';
import { ShareNotOpenError, ShareUnavailableError, type Transaction } from '../src/index.js';
import { Writer } from '../src/kernel/writer.js';
import { TUNING } from '../src/tuning.js';
import { writeId } from '../src/wire/id.js';
import { encode, type ToGateway } from '../src/wire/to-gateway.js';
import { doubtOn, endDoubt, putSlot, ScriptedGateway, SOME_ID } from './support/scripted-gateway.js';
import { watchFromNow } from './support/watch.js';

const [YARD, SHIP] = [1, 2];
const REOPEN = 2;
const GLIMPSE = 3;

/** Starts with a container on the ship at time 200, in a session that is old enough to set shares aside. */
async function start() {
  const scene = await ScriptedGateway.start();
  const { gateway } = scene;
  await gateway.entry(SHIP, 150, putSlot('a', 'box'));
  await gateway.endFrame(200);
  const grow = async (...unavailable: number[]) => {
    for (let i = 0; i < 6; i++) {
      await vi.advanceTimersByTimeAsync(200);
      await gateway.pulse(...unavailable);
    }
  };
  await grow();
  const hasSent = (message: ToGateway) =>
    gateway.packets.some((packet) => Buffer.from(packet).includes(Buffer.from(encode(message))));
  const loseShip = async () => {
    await gateway.pulse(SHIP);
    await gateway.endFrame(300);
  };
  const askShipBack = async () => {
    await gateway.pulse();
    expect(hasSent({ kind: 'reopen', request: REOPEN, shares: [SHIP], views: [200] })).toBe(true);
  };
  return { ...scene, hasSent, loseShip, askShipBack };
}

test('a lost share leaves the view, says so by name, and only the last whole snapshot has it', async () => {
  const { gateway, hawser, yard, ship, hasSent, loseShip } = await start();

  await loseShip();
  await gateway.entry(YARD, 350, putSlot('b', 'other'));
  await gateway.endFrame(400);

  expect(hasSent({ kind: 'setAside', shares: [SHIP] })).toBe(true);
  expect(hawser.snapshot()).toMatchObject({ time: 400, shares: ['yard'], unavailableShares: ['ship'] });
  expect(() => ship.get(hawser.snapshot(), 'a')).toThrow(ShareUnavailableError);
  expect(await hawser.tryTransact((tx) => ship.get(tx, 'a'))).toMatchObject({
    reason: 'unavailable',
    message: expect.stringContaining("'ship'"),
  });
  const whole = hawser.lastWholeSnapshot();
  expect([whole.time, ship.get(whole, 'a'), yard.get(whole, 'b')]).toEqual([200, 'box', undefined]);
  await expect(hawser.tryTransact(() => hawser.lastWholeSnapshot())).rejects.toThrow(TypeError);
});

test('a component that mounts meanwhile gets a handle on it at once, which keeps it open', async () => {
  const { gateway, hawser, shares, loseShip, askShipBack } = await start();
  await loseShip();

  const second = hawser.holdAgain('ship')!;
  shares[1]!.close();
  await askShipBack();
  await gateway.opened(REOPEN, SHIP);
  await gateway.endFrame(400);

  expect(second.map('slots').get(hawser.snapshot(), 'a')).toBe('box');
});

test('it comes back by what has changed, and a watcher hears of both', async () => {
  const { gateway, hawser, ship, loseShip, askShipBack } = await start();
  const heard: unknown[] = [];
  watchFromNow(hawser, (snapshot, changes) => heard.push([snapshot.unavailableShares, ship.changedKeys(changes)]));
  await loseShip();

  await askShipBack();
  await gateway.opened(REOPEN, SHIP);
  await gateway.entry(SHIP, 250, putSlot('b', 'new'));
  await gateway.endFrame(400);

  expect(ship.size(hawser.snapshot())).toBe(2);
  expect(hawser.lastWholeSnapshot()).toBe(hawser.snapshot());
  expect(heard).toEqual([
    [['ship'], []],
    [[], ['b']],
  ]);
});

test('it stays out while another share has one of its commits in doubt, and holds nobody up', async () => {
  const { gateway, hawser, loseShip, askShipBack } = await start();
  await loseShip();
  await gateway.entry(YARD, 310, doubtOn('b', SHIP));
  await gateway.endFrame(320);

  await askShipBack();
  await gateway.opened(REOPEN, SHIP);
  await gateway.freshCopy(SHIP, putSlot('b', 'moved'));
  await gateway.endFrame(400);
  expect(hawser.snapshot()).toMatchObject({ time: 400, unavailableShares: ['ship'] });

  await gateway.entry(YARD, 450, putSlot('b', 'left'), endDoubt);
  await gateway.endFrame(500);
  expect(hawser.snapshot()).toMatchObject({ time: 500, unavailableShares: [] });
});

test('a process that can reach none of its shares keeps its whole snapshot', async () => {
  const { gateway, hawser } = await start();

  await gateway.pulse(YARD, SHIP);
  await gateway.endFrame(201);

  expect(hawser.snapshot().shares).toEqual(['yard', 'ship']);
});

test('or until a transaction is served from a share that is not open', async () => {
  const { gateway, hawser, hasSent } = await start();
  const BILLS = 3;
  await gateway.pulse(YARD, SHIP);
  const finding = hawser.remote('bills');
  await gateway.fetchedNothing(2, BILLS);
  const bills = (await finding).map<string>('bills');
  await gateway.pulse(YARD, SHIP);
  expect(hasSent({ kind: 'setAside', shares: [YARD, SHIP] })).toBe(false);

  void hawser.tryTransact((tx) => bills.get(tx, 'a'));
  await vi.advanceTimersByTimeAsync(0);
  await gateway.fetchedNothing(3, BILLS);
  await gateway.pulse(YARD, SHIP);
  await gateway.endFrame(300);

  expect(hawser.snapshot()).toMatchObject({ time: 300, shares: [] });
  expect(hawser.lastWholeSnapshot().shares).toEqual(['yard', 'ship']);
});

// journal/bugs/an-append-to-a-lost-group-blocks-writes-to-healthy-shares.md
test('a call that waits for a lost group does not keep others from the healthy keys that it writes', async () => {
  const { gateway, hawser } = await start();
  const finding = hawser.remote('bills');
  await gateway.fetchedNothing(2, 3);
  const [bills, yard] = [
    (await finding).queue('bills').withShape({ euros: 'number' }),
    hawser.snapshot().share('yard'),
  ];
  const [count, note] = [
    (tx: Transaction) => yard.counter('lifts').add(tx, 1),
    (tx: Transaction) => yard.map('notes').put(tx, 'a', 'b'),
  ];

  void hawser.tryTransact((tx) => (bills.append(tx, { euros: 1 }), count(tx), note(tx)));
  await vi.advanceTimersByTimeAsync(10);
  gateway.packets.length = 0;
  for (const body of [count, note]) void hawser.tryTransact(body);

  await vi.advanceTimersByTimeAsync(10);
  expect(gateway.sent('submit')).toHaveLength(1);
  await vi.advanceTimersByTimeAsync(400);
  for (const request of [GLIMPSE, GLIMPSE + 1]) await gateway.refuseRequest(request);
  expect(gateway.sent('submit')).toHaveLength(2);
});

// journal/bugs/the-last-write-is-refused-in-an-outage.md
test('a write that waits only for the order sits out an outage with the one before it', async () => {
  const { gateway, hawser, ship } = await start();
  const ids = [hawser.newTransactionId(), hawser.newTransactionId()] as const;
  const ended: unknown[] = [];
  for (const id of ids) void hawser.tryTransact((tx) => ship.put(tx, 'a', id), { id }).then((end) => ended.push(end));
  await vi.advanceTimersByTimeAsync(10);

  await gateway.pulse(SHIP);
  await vi.advanceTimersByTimeAsync(100);
  expect(ended).toEqual([]);
  await gateway.commit(ids[0], 301);
  await gateway.pulse();
  await gateway.opened(REOPEN, SHIP);
  await gateway.endFrame(400);

  expect(ended).not.toContainEqual(expect.objectContaining({ status: 'refused' }));
  expect(inOrderSent(gateway, ids)).toEqual(ids);
});

function inOrderSent({ packets }: ScriptedGateway, ids: readonly string[]): string[] {
  const placeOf = (id: string) => Buffer.concat(packets).indexOf(writeId(new Writer(), id).finish());
  return ids.filter((id) => placeOf(id) >= 0).sort((a, b) => placeOf(a) - placeOf(b));
}

async function putAndThenDelete() {
  const { gateway, hawser } = await start();
  const finding = hawser.remote('bills');
  await gateway.fetchedNothing(2, 3);
  const [bills, notes] = [
    (await finding).queue('bills').withShape({ euros: 'number' }),
    hawser.snapshot().share('yard').map('notes'),
  ];
  const ids = [hawser.newTransactionId(), hawser.newTransactionId()] as const;
  void hawser.tryTransact((tx) => (bills.append(tx, { euros: 1 }), notes.put(tx, 'a', 'b')), { id: ids[0] });
  await vi.advanceTimersByTimeAsync(10);
  void hawser.tryTransact((tx) => notes.delete(tx, 'a'), { id: ids[1] });
  return { gateway, ids, sentIds: () => inOrderSent(gateway, ids) };
}

test('nor does one whose leader answers other questions, as it does beside a doubt', async () => {
  const { gateway, ids, sentIds } = await putAndThenDelete();

  await vi.advanceTimersByTimeAsync(300);
  await gateway.fetchedNothing(GLIMPSE + 1, 3);
  await vi.advanceTimersByTimeAsync(300);

  expect(sentIds()).toEqual([ids[1]]);
});

// journal/bugs/a-short-stall-lets-a-delete-overtake-its-put.md
test.for([300, 600, 1000])('but calls keep their order while all answers stall for %i ms', async (stallMs) => {
  const { gateway, ids, sentIds } = await putAndThenDelete();

  await vi.advanceTimersByTimeAsync(stallMs);
  for (let request = GLIMPSE + 5; request >= GLIMPSE; request--) await gateway.fetchedNothing(request, 3);

  expect(sentIds()).toEqual([ids[0]]);
  await gateway.commit(ids[0], 101);
  expect(sentIds()).toEqual(ids);
});

test('so do an add and a later set of its counter', async () => {
  const { gateway, hawser } = await start();
  const finding = hawser.remote('bills');
  await gateway.fetchedNothing(2, 3);
  const [bills, lifts] = [
    (await finding).queue('bills').withShape({ euros: 'number' }),
    hawser.snapshot().share('yard').counter('lifts'),
  ];
  const ids = [hawser.newTransactionId(), hawser.newTransactionId()] as const;

  void hawser.tryTransact((tx) => (bills.append(tx, { euros: 1 }), lifts.add(tx, 1)), { id: ids[0] });
  void hawser.tryTransact((tx) => lifts.set(tx, 0), { id: ids[1] });
  await vi.advanceTimersByTimeAsync(10);
  await gateway.fetchedNothing(GLIMPSE, 3);

  expect(inOrderSent(gateway, ids)).toEqual([ids[0]]);
  await gateway.commit(ids[0], 101);
  expect(inOrderSent(gateway, ids)).toEqual(ids);
});

// journal/bugs/a-stale-fetch-lets-a-write-overtake.md
const CUT_SHORT = ['fetch', 'doubt', 'exception'] as const;

/** Starts two writes of a note. The first reads something that cuts its run short, until `goOn` is called. */
async function twoNotes(cause: (typeof CUT_SHORT)[number], time = 300) {
  const { gateway, hawser, yard } = await start();
  const finding = hawser.remote('bills');
  await gateway.fetchedNothing(2, 3);
  const [bills, notes] = [(await finding).map('bills'), hawser.snapshot().share('yard').map('notes')];
  if (cause === 'doubt') await gateway.entry(YARD, 250, doubtOn('a'));
  await gateway.endFrame(time);
  const ids = [hawser.newTransactionId(), hawser.newTransactionId()] as const;
  const read = (tx: Transaction) => (cause === 'fetch' ? bills.has(tx, 'a') : yard.require(tx, 'a'));
  void hawser.tryTransact((tx) => (read(tx), notes.put(tx, 'a', 'first')), { id: ids[0] });
  void hawser.tryTransact((tx) => notes.put(tx, 'a', 'second'), { id: ids[1] });
  const goOn = async () => {
    if (cause === 'fetch') return gateway.fetchedNothing(GLIMPSE, 3);
    await gateway.entry(YARD, 350, ...(cause === 'doubt' ? [endDoubt] : []), putSlot('a', 'box'));
    await gateway.endFrame(400);
    if (cause !== 'exception') return;
    await gateway.deny(ids[0], 'a', 7);
    await gateway.grant(ids[0], 7);
  };
  const sentTexts = () => ['first', 'second'].filter((text) => Buffer.concat(gateway.packets).includes(text));
  return { gateway, ids, goOn, sentTexts };
}

test.for(CUT_SHORT)('a call whose first run is cut short (%s) is not overtaken', async (cause) => {
  const { gateway, ids, goOn, sentTexts } = await twoNotes(cause);

  await vi.advanceTimersByTimeAsync(200);
  await goOn();
  await vi.advanceTimersByTimeAsync(50);

  expect(sentTexts()).toEqual(['first']);
  await gateway.commit(ids[0], 401, cause === 'exception' ? 2 : 1);
  expect(sentTexts()).toEqual(['first', 'second']);
});

// journal/bugs/a-rolling-upgrade-refuses-a-few-overlapping-writes.md
test.for(['doubt', 'exception'] as const)(
  'nor in a slow failover (%s), until the later call has spent half of its time',
  async (cause) => {
    const { gateway, sentTexts } = await twoNotes(cause);

    await passWithPulses(gateway, 4600);
    expect(sentTexts()).toEqual([]);
    await passWithPulses(gateway, 600);
    expect(sentTexts()).toEqual(['second']);
  },
);

async function passWithPulses(gateway: ScriptedGateway, ms: number): Promise<void> {
  for (let passed = 0; passed < ms; passed += 200) {
    await vi.advanceTimersByTimeAsync(200);
    await gateway.pulse();
  }
}

test.for(['fetch', 'doubt'] as const)('but one that stays stuck (%s) lets later writes pass', async (cause) => {
  const { gateway, sentTexts } = await twoNotes(cause, TUNING.slowSpellMs * 1000);

  await vi.advanceTimersByTimeAsync(300);
  if (cause === 'fetch') await gateway.fetchedNothing(GLIMPSE + 1, 3);
  await vi.advanceTimersByTimeAsync(300);

  expect(sentTexts()).toEqual(['second']);
});

test("a call under another connection's id keeps its place while the id is adopted", async () => {
  const { gateway, hawser } = await start();
  const [notes, id] = [hawser.snapshot().share('yard').map('notes'), hawser.newTransactionId()];

  void hawser.tryTransact((tx) => notes.put(tx, 'a', 'first'), { id: SOME_ID });
  void hawser.tryTransact((tx) => notes.put(tx, 'a', 'second'), { id });
  await passWithPulses(gateway, 3000);
  expect(inOrderSent(gateway, [id])).toEqual([]);

  await vi.advanceTimersByTimeAsync(400);
  expect(inOrderSent(gateway, [id])).toEqual([id]);
});

test('a search of the history asks for no list of shares, which would need the directory', async () => {
  const { hawser, hasSent } = await start();

  const commits = hawser.history('yard')[Symbol.asyncIterator]();
  void commits.next().catch(() => undefined);
  await vi.advanceTimersByTimeAsync(0);

  expect(hasSent({ kind: 'askPresent', request: 2, pattern: 'yard', knownVersion: 2 ** 53 - 1 })).toBe(true);
});

test('a new session is told at once what is aside', async () => {
  const { gateway, hasSent, loseShip } = await start();
  await loseShip();

  gateway.breakLink();
  await gateway.welcome();

  expect(hasSent({ kind: 'setAside', shares: [SHIP] })).toBe(true);
});

test('a share that is closed while it is asked for is closed at the gateway only after the answer', async () => {
  const { gateway, hawser, shares, ship, hasSent, loseShip, askShipBack } = await start();
  await loseShip();
  await askShipBack();
  gateway.packets.length = 0;

  shares[1]!.close();
  await vi.advanceTimersByTimeAsync(0);
  expect(hasSent({ kind: 'close', share: SHIP })).toBe(false);
  await gateway.opened(REOPEN, SHIP);
  await gateway.endFrame(400);

  expect(hasSent({ kind: 'close', share: SHIP })).toBe(true);
  expect(() => ship.size(hawser.snapshot())).toThrow(ShareNotOpenError);
});

test('a live query has no result from the old contents, and runs again when the share is back', async () => {
  const { gateway, hawser, ship, loseShip, askShipBack } = await start();
  const results: unknown[] = [];
  const query = (now: Parameters<typeof ship.size>[0]) => {
    try {
      return ship.size(now);
    } catch (failure) {
      return (failure as Error).name;
    }
  };
  hawser.liveQuery(query, (result) => results.push(result));

  await loseShip();
  await askShipBack();
  await gateway.opened(REOPEN, SHIP);
  await gateway.endFrame(400);

  expect(results).toEqual([1, 'ShareUnavailableError', 1]);
});

test('a long transaction on a lost share is refused at once', async () => {
  const { hawser, ship, loseShip } = await start();
  await loseShip();
  const [body, onOutcome] = [(tx: Transaction) => ship.put(tx, 'a', 'x'), vi.fn()];

  void hawser.tryTransact(body, { longRunning: { bodyMs: 100, outline: body } }).then(onOutcome);
  await vi.advanceTimersByTimeAsync(0);

  expect(onOutcome).toHaveBeenCalledWith(expect.objectContaining({ reason: 'unavailable' }));
});

test('a loop of refused transactions lets the process run its timers', async () => {
  const { hawser, ship, loseShip } = await start();
  await loseShip();
  let [calls, hasTimerRun] = [0, false];
  setTimeout(() => (hasTimerRun = true));

  const loop = async () => {
    while (!hasTimerRun && ++calls < 10_000) await hawser.tryTransact((tx) => ship.get(tx, 'a'));
  };
  await Promise.all([loop(), vi.advanceTimersByTimeAsync(10)]);

  expect(calls).toBeLessThan(100);
});

test('a process that wakes waits for a share that was lost before its pause', async () => {
  const { gateway, hawser, ship, loseShip, askShipBack } = await start();
  await loseShip();
  vi.setSystemTime(Date.now() + 30_000);
  const id = hawser.newTransactionId();
  const outcome = hawser.tryTransact((tx) => ship.put(tx, 'a', 'x'), { id });

  await askShipBack();
  await gateway.opened(REOPEN, SHIP);
  await gateway.endFrame(400);
  await gateway.commitAll([id], 500);

  expect(await outcome).toMatchObject({ status: 'committed' });
});

test('an open that fails does not take the last shares from a process that can reach none', async () => {
  const { gateway, hawser, ship } = await start();
  hawser.open('rail').catch(() => {});

  await gateway.pulse(YARD, SHIP);
  await gateway.endFrame(300);

  expect(ship.get(hawser.snapshot(), 'a')).toBe('box');
  expect(await hawser.tryTransact((tx) => ship.put(tx, 'a', 'x'))).toMatchObject({ reason: 'unavailable' });
  await gateway.opened(2, 3);
  await gateway.endFrame(400);
  expect(hawser.snapshot()).toMatchObject({ shares: ['rail'], unavailableShares: ['yard', 'ship'] });
});

test('nor does one that has brought a share, and still waits for one of those', async () => {
  const { gateway, hawser } = await start();
  hawser.open(['rail', 'yard']).catch(() => {});

  await gateway.pulse(YARD, SHIP);
  await gateway.opened(2, 3);
  await gateway.endFrame(300);

  expect(hawser.snapshot().shares).toEqual(['yard', 'ship']);
});
