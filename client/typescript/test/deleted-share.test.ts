import { describe, expect, test, vi } from 'vitest';
import { follow, NoSuchShareError, type Ref, ShareDeletedError } from '../src/index.js';
import { fingerprintOf } from '../src/wire/attempt.js';
import { useCluster } from './support/cluster.js';
import { putSlot, ScriptedGateway } from './support/scripted-gateway.js';
import { watchFromNow } from './support/watch.js';

const [YARD, SHIP, NEXT_SHIP] = [1, 2, 3];
const SHARE_DELETED = 13;

describe('on a real cluster', () => {
  const cluster = useCluster('plain');

  test('subscribers are told, and old handles and references never reach the next share of the name', async () => {
    const [planner, operator] = [await cluster.connect(), await cluster.connect()];
    const [call, quay] = await planner.create(['call', 'quay']);
    const [boxes, notes] = [call!.map<string>('boxes'), quay!.map<Ref<string>>('notes')];
    await planner.transact((tx) => (boxes.put(tx, 'box', 'old'), notes.put(tx, 'old', boxes.ref('box'))));
    const before = planner.snapshot();
    const deleted: string[] = [];
    planner.watch((_, changes) => deleted.push(...changes.deletedShares!));
    expect(await operator.locate('call')).toEqual({ id: expect.any(Number), group: expect.any(Number), leader: 1 });

    const { id } = await operator.locate('call');
    expect(await operator.delete('call', id)).toBe(true);

    await expect(planner.transact((tx) => boxes.put(tx, 'box', 'late'))).rejects.toThrow(ShareDeletedError);
    await expect.poll(() => deleted).toEqual(['call']);
    expect(call!.isDeleted).toBe(true);
    expect(boxes.get(before, 'box')).toBe('old');
    await expect(planner.open('call')).rejects.toThrow(NoSuchShareError);
    expect(await operator.delete('call', id)).toBe(false);

    const next = (await planner.create('call')).map<string>('boxes');
    call!.close();
    await planner.transact((tx) => (next.put(tx, 'box', 'new'), notes.put(tx, 'new', next.ref('box'))));
    const now = planner.snapshot();
    expect(follow(now, notes.get(now, 'new')!)).toBe('new');
    expect(() => follow(now, notes.get(now, 'old')!)).toThrow(ShareDeletedError);
    expect(() => boxes.get(now, 'box')).toThrow(/'call' has been deleted/);
  });
});

test('a watcher gets the last commit before the news, though both came in one packet', async () => {
  const { gateway, hawser, yard, ship } = await ScriptedGateway.start();
  const heard: string[] = [];
  watchFromNow(hawser, (_, changes) => heard.push(...ship.changedKeys(changes), ...changes.deletedShares!));

  await gateway.entry(SHIP, 150, putSlot('last', 'box'));
  await gateway.endFrameAndDelete(200, SHIP);
  await gateway.entry(YARD, 250, putSlot('a', 'box'));
  await gateway.endFrame(300);

  expect(heard).toEqual(['last', 'ship']);
  expect(hawser.snapshot()).toMatchObject({ time: 300, shares: ['yard'] });
  expect(yard.get(hawser.snapshot(), 'a')).toBe('box');
});

test('the snapshot from before a deletion lacks a share that another watcher has just closed', async () => {
  const { gateway, hawser, shares } = await ScriptedGateway.start();
  const heard: string[] = [];
  watchFromNow(hawser, () => shares[0]!.close());
  watchFromNow(hawser, (snapshot) => heard.push(...snapshot.shares));

  await gateway.entry(SHIP, 150, putSlot('last', 'box'));
  await gateway.endFrameAndDelete(200, SHIP);

  expect(heard).toEqual(['ship']);
});

test('a share that is deleted while it is being asked back leaves, and its successor starts empty', async () => {
  const { gateway, hawser, shares, ship } = await ScriptedGateway.start();
  await gateway.entry(SHIP, 150, putSlot('a', 'box'));
  await gateway.endFrame(200);
  for (let i = 0; i < 7; i++) {
    await vi.advanceTimersByTimeAsync(200);
    await gateway.pulse(...(i === 6 ? [SHIP] : []));
  }
  await gateway.endFrame(300);
  expect(hawser.snapshot().unavailableShares).toEqual(['ship']);
  await gateway.pulse();

  await gateway.deleted(SHIP);
  const opening = hawser.open('ship');
  await gateway.refuseRequest(2);
  await gateway.opened(3, NEXT_SHIP, 1);
  await gateway.endFrame(400);

  expect(shares[1]!.isDeleted).toBe(true);
  expect((await opening).map('slots').size(hawser.snapshot())).toBe(0);
  expect(hawser.snapshot().unavailableShares).toEqual([]);
  expect(() => ship.get(hawser.snapshot(), 'a')).toThrow(ShareDeletedError);
});

/** Starts a call whose first copy is lost with its session, and whose second is refused because the share has been deleted. */
async function loseVerdict() {
  const { gateway, hawser, ship } = await ScriptedGateway.start();
  let id = '';
  const outcome = hawser.tryTransact((tx) => ((id = tx.id), ship.put(tx, 'a', 'box'))).catch((failure) => failure);
  await vi.advanceTimersByTimeAsync(0);
  const attempt = gateway.sent('submit')[0]!;
  gateway.breakLink();
  await gateway.welcome();
  await gateway.deleted(SHIP);
  await gateway.refuse(id);
  return { gateway, id, outcome, attempt };
}

test('an attempt that an earlier session may have committed is unknown, and is not said to have met the deletion', async () => {
  const { id, outcome } = await loseVerdict();

  await vi.advanceTimersByTimeAsync(10_000);

  expect(await outcome).toEqual({ status: 'unknown', id });
});

test('such an attempt is resolved while its deadline lasts', async () => {
  const [committed, notApplied] = [
    { status: 'committed', time: 150 },
    { name: 'ShareDeletedError', share: 'ship' },
  ];
  for (const [time, expected] of [
    [150, committed],
    [0, notApplied],
  ] as const) {
    const { gateway, outcome } = await loseVerdict();

    await gateway.resolved(2, time);

    expect(await outcome).toMatchObject(expected);
  }
});

test('and does not take the commit of a process that has adopted its id for its own', async () => {
  const { gateway, outcome } = await loseVerdict();

  await gateway.resolved(2, 150, 2 ** 30 + 1);

  expect(await outcome).toMatchObject({ status: 'refused', reason: 'invalid' });
});

test('nor that of other work under its own number, which the gateway tells apart by the fingerprint', async () => {
  const { gateway, outcome } = await loseVerdict();
  expect(gateway.sent('resolve')).toMatchObject([{ attempt: { number: 1, fingerprint: { length: 32 } } }]);

  await gateway.resolved(2, 150, 0);

  expect(await outcome).toMatchObject({ status: 'refused', reason: 'invalid' });
});

test('that fingerprint is of the very attempt that was sent, with its parts', async () => {
  const { gateway, attempt } = await loseVerdict();

  expect(attempt.parts).toMatchObject([{ share: SHIP, writes: [{ kind: 'put' }] }]);
  expect(gateway.sent('resolve')[0]!.attempt?.fingerprint).toEqual(fingerprintOf({ ...attempt, rank: 0n }));
});

test.for(['comes', 'is late'])(
  'a caller that is told of a deletion gets a new share when the notice %s',
  async (notice) => {
    const { gateway, hawser, ship } = await ScriptedGateway.start();
    const id = hawser.newTransactionId();
    const created = hawser
      .transact((tx) => ship.put(tx, 'a', 'box'), { id, deadlineMs: 500 })
      .catch(() => hawser.create('ship'));

    await gateway.deny(id, 'a', 0, SHARE_DELETED, 1, SHIP);
    await (notice === 'comes' ? gateway.deleted(SHIP) : vi.advanceTimersByTimeAsync(500));
    await gateway.done(2);
    await gateway.opened(3, NEXT_SHIP, 1);
    await gateway.endFrame(200);

    expect((await created)?.isDeleted).toBe(false);
    expect(hawser.snapshot().copies.get('ship')?.id).toBe(NEXT_SHIP);
  },
);

test('creating a share that is open here, but has been deleted, gives a new one', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  const created = hawser.create('ship');
  await gateway.done(2);
  await vi.advanceTimersByTimeAsync(250);

  await gateway.endFrameAndDelete(200, SHIP, gateway.lastProbe);
  await gateway.done(3);
  await gateway.opened(4, NEXT_SHIP, 1);
  await gateway.endFrame(300);

  expect((await created).isDeleted).toBe(false);
});

/** Starts a call that writes to the ship unless the yard says that it has left, which the process is about to hear. */
async function startOnStaleRead(withId = false) {
  const { gateway, hawser, yard, ship } = await ScriptedGateway.start();
  const outcome = hawser
    .tryTransact((tx) => (yard.has(tx, 'left') ? yard : ship).put(tx, 'a', 'box'), {
      id: withId ? hawser.newTransactionId() : undefined,
    })
    .catch((failure) => failure);
  await vi.advanceTimersByTimeAsync(0);
  const { id } = gateway.sent('submit')[0]!;
  const hearNews = async () => {
    await gateway.entry(1, 150, putSlot('left', 'yes'));
    await gateway.endFrameAndDelete(150, SHIP);
  };
  return { gateway, outcome, id, hearNews };
}

test.for(['denied', 'refused', 'resolved'])(
  'a body that a stale read has led to a deleted share runs again once its attempt is %s',
  async (how) => {
    const { gateway, outcome, id, hearNews } = await startOnStaleRead();
    if (how === 'resolved') {
      gateway.breakLink();
      await gateway.welcome();
    }
    await hearNews();

    await (how === 'denied' ? gateway.deny(id, 'a', 0, SHARE_DELETED, 1, SHIP) : gateway.refuse(id));
    if (how === 'resolved') await gateway.resolved(2);

    const next = gateway.sent('submit').at(-1)!;
    expect(next.number).toBe(2);
    expect(next.id === id).toBe(how !== 'resolved');
    await gateway.commit(next.id, 200, 2);
    await gateway.endFrame(200);
    expect(await outcome).toMatchObject({ status: 'committed' });
  },
);

test("but is aborted if it had to resolve an id that is the application's", async () => {
  const { gateway, outcome, id, hearNews } = await startOnStaleRead(true);
  gateway.breakLink();
  await gateway.welcome();
  await hearNews();
  await gateway.refuse(id);

  await gateway.resolved(2);

  expect(await outcome).toMatchObject({ status: 'aborted', reason: 'fenced' });
});
