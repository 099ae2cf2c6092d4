import { describe, expect, test, vi } from 'vitest';
import { Opaque, type Transaction } from '../src/index.js';
import { parseId } from '../src/wire/id.js';
import { useCluster } from './support/cluster.js';
import { pass } from './support/scripted-cluster.js';
import { putSlot, ScriptedGateway } from './support/scripted-gateway.js';

const [YARD, SHIP, RAIL] = [1, 2, 3];
const HOUR_MS = 3_600_000;

describe('on a real cluster', () => {
  const cluster = useCluster('plain');

  /** Has a put confirmed to another process, which has not reached this one. */
  async function missAPut(share: string) {
    const [[late, proxy], other] = [await cluster.connectByProxy(), await cluster.connect()];
    const slots = (await late.create(share)).map<string>('slots');
    // A server's first commit may take longer than a process bears silence.
    const moves = (await other.open(share)).counter('moves');
    await other.transact((tx) => moves.add(tx, 1));
    proxy.hold('toProcess');
    await other.transact((tx) => slots.put(tx, 'a', 'box'));
    return { late, proxy, slots };
  }

  test.for(['body', 'outline'])('the %s that throws on a stale copy runs again', async (which) => {
    const { late, proxy, slots } = await missAPut(which);
    const body = (tx: Transaction) => slots.require(tx, 'a');

    const value = late.transact(body, which === 'outline' ? { longRunning: { bodyMs: 100, outline: body } } : {});
    proxy.heal();

    expect(await value).toBe('box');
  });

  test('a body that a stale copy has made too large runs again', async () => {
    const { late, proxy, slots } = await missAPut('large');
    const fillIfEmpty = (slot: string) => (tx: Transaction) =>
      slots.put(tx, 'b', 'x'.repeat(slots.has(tx, slot) ? 1 : 2_000_000));

    const outcome = late.tryTransact(fillIfEmpty('a'));
    proxy.heal();

    expect(await outcome).toMatchObject({ status: 'committed' });
    expect(await late.tryTransact(fillIfEmpty('c'))).toMatchObject({ status: 'refused', reason: 'tooLarge' });
  });

  test('a guard on a nested record holds for a stored null that the copy has yet to show', async () => {
    const [[late, proxy], other] = [await cluster.connectByProxy(), await cluster.connect()];
    const boxes = (await late.create('sealed'))
      .map<{ status: string; seal: unknown }>('boxes')
      .withShape({ status: 'string', seal: 'any' });
    await other.open('sealed');
    proxy.hold('toProcess');
    const seal = { id: 'a', tags: new Opaque(Uint8Array.of(0)) };
    await other.transact((tx) => boxes.put(tx, 'a', { status: 'in', seal }));

    const lift = { set: { status: 'lifted' }, onlyIf: { seal: { id: 'a' } } };
    const outcome = late.tryTransact((tx) => boxes.update(tx, 'a', lift));
    proxy.heal();

    expect(await outcome).toMatchObject({ status: 'committed' });
  });

  test('so does a guard on a nested record that was read', async () => {
    const [[late, proxy], other] = [await cluster.connectByProxy(), await cluster.connect()];
    const boxes = (await late.create('resealed'))
      .map<{ status: string; seal: unknown }>('boxes')
      .withShape({ status: 'string', seal: 'any' });
    await late.transact((tx) => boxes.put(tx, 'a', { status: 'in', seal: { id: 'a' } }));
    await other.open('resealed');
    proxy.hold('toProcess');
    const seal = { id: 'a', tags: new Opaque(Uint8Array.of(0)) };
    await other.transact((tx) => boxes.overwrite(tx, 'a', { status: 'in', seal }));

    const lift = { set: { status: 'lifted' }, onlyIf: { seal: boxes.get(late.snapshot(), 'a')!.seal } };
    const outcome = late.tryTransact((tx) => boxes.update(tx, 'a', lift));
    proxy.heal();

    expect(await outcome).toMatchObject({ status: 'committed' });
  });

  test('a guard for 0 holds for a negative zero that the copy has yet to show, and one for 1 does not', async () => {
    const [[late, proxy], other] = [await cluster.connectByProxy(), await cluster.connect()];
    const boxes = (await late.create('tilted'))
      .map<{ status: string; tilt: unknown }>('boxes')
      .withShape({ status: 'string', tilt: 'any' });
    await other.open('tilted');
    proxy.hold('toProcess');
    const tilt = new Opaque(Uint8Array.of(4, 0x80, 0, 0, 0, 0, 0, 0, 0));
    await other.transact((tx) => ['a', 'b'].forEach((key) => boxes.put(tx, key, { status: 'in', tilt })));

    const outcomes = ['a', 'b'].map((key, tilt) =>
      late.tryTransact((tx) => boxes.update(tx, key, { set: { status: 'lifted' }, onlyIf: { tilt } })),
    );
    proxy.heal();

    expect(await Promise.all(outcomes)).toMatchObject([{ status: 'committed', runs: 2 }, { reason: 'guardFailed' }]);
  });

  test('a second open waits for what was confirmed before it', async () => {
    const { late, proxy, slots } = await missAPut('second');

    const opening = late.open('second');
    proxy.heal();
    await opening;

    expect(slots.get(late.snapshot(), 'a')).toBe('box');
  });
});

test('an open does not take the answer to an earlier one for current', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  hawser.open('rail').catch(() => {});
  await pass(100);
  const onOpen = vi.fn();
  void hawser.open('rail').then(onOpen);
  await pass(250);

  await gateway.opened(2, RAIL);
  await gateway.endFrame(200);
  expect(onOpen).not.toHaveBeenCalled();
  await gateway.endFrame(300, gateway.lastProbe);
  expect(onOpen).toHaveBeenCalled();
});

describe('a wait for a change', () => {
  async function startWaiting() {
    const { gateway, hawser, yard } = await ScriptedGateway.start();
    const body = (tx: Transaction) => (yard.has(tx, 'a') ? yard.delete(tx, 'a') : tx.awaitChange());
    const outcome = hawser.tryTransact(body, { deadlineMs: 500 });
    await pass(300);
    return { gateway, outcome: () => pass(200).then(() => outcome) };
  }

  test('blames the view if that may be from before the call', async () => {
    const { outcome } = await startWaiting();

    expect(await outcome()).toMatchObject({ status: 'refused', reason: 'staleView' });
  });

  test('says that nothing changed if a fresh frame shows that', async () => {
    const { gateway, outcome } = await startWaiting();
    await gateway.endFrame(200, gateway.lastProbe);

    expect(await outcome()).toMatchObject({ status: 'aborted', reason: 'nothingChanged' });
  });

  test('says that nothing changed if the leader confirms its reads', async () => {
    const { gateway, outcome } = await startWaiting();
    await gateway.commit(gateway.sent('submit')[0]!.id, 100);

    expect(await outcome()).toMatchObject({ status: 'aborted', reason: 'nothingChanged' });
  });

  test('does not say so if the change came too late to be used', async () => {
    const { gateway, outcome } = await startWaiting();
    await pass(190);
    await gateway.entry(YARD, 150, putSlot('a', 'box'));
    await gateway.endFrame(200, gateway.lastProbe);

    expect(await outcome()).toMatchObject({ status: 'refused', reason: 'tooLate' });
  });
});

test('after a long pause nothing is sent until the time is known, and then under a new id', async () => {
  const { gateway, hawser, ship } = await ScriptedGateway.start();
  const [oldProbe, now] = [gateway.lastProbe, 2 * HOUR_MS * 1000];
  vi.setSystemTime(Date.now() + 2 * HOUR_MS);
  const outcome = hawser.tryTransact((tx) => ship.put(tx, 'a', 'box'));

  await gateway.pulseAt(150, oldProbe);
  expect(gateway.sent('submit')).toEqual([]);
  await gateway.pulseAt(now, gateway.lastProbe);
  await pass(250);

  const { id } = gateway.sent('submit')[0]!;
  expect(parseId(id).birth).toBeGreaterThanOrEqual(now);
  await gateway.commitAll([id], now + 1);
  expect(await outcome).toMatchObject({ status: 'committed', id });
});

test('a call that has long waited for a change is sent under a new id', async () => {
  const { gateway, hawser, ship } = await ScriptedGateway.start();
  const now = 2 * HOUR_MS * 1000;
  void hawser.tryTransact((tx) => (ship.has(tx, 'a') ? ship.delete(tx, 'a') : tx.awaitChange()));

  await gateway.entry(SHIP, now, putSlot('a', 'box'));
  await gateway.endFrame(now);

  expect(parseId(gateway.sent('submit')[0]!.id).birth).toBeGreaterThanOrEqual(now);
});

test('no id is given out after a long pause, or a jump of the clock, until the time is known', async () => {
  const { hawser } = await ScriptedGateway.start();
  vi.setSystemTime(Date.now() + 2 * HOUR_MS);

  expect(() => hawser.newTransactionId()).toThrow(expect.objectContaining({ reason: 'unavailable' }));
});

test('an id that is taken once the time is known can be used', async () => {
  const { gateway, hawser, ship } = await ScriptedGateway.start();
  const now = 2 * HOUR_MS * 1000;
  vi.setSystemTime(Date.now() + 2 * HOUR_MS);
  await pass(250);
  await gateway.pulseAt(now, gateway.lastProbe);

  const id = hawser.newTransactionId();
  const outcome = hawser.tryTransact((tx) => ship.put(tx, 'a', 'box'), { id });
  await pass(250);
  await gateway.commitAll([id], now + 1);

  expect(parseId(id).birth).toBe(now);
  expect(await outcome).toMatchObject({ status: 'committed', id });
});

test('a clock that was set ahead spoils no later id', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  vi.setSystemTime(Date.now() + 2 * HOUR_MS);
  expect(() => hawser.newTransactionId()).toThrow();

  await pass(250);
  await gateway.pulseAt(500, gateway.lastProbe);

  expect(parseId(hawser.newTransactionId()).birth).toBe(500);
});

test('after a few minutes without news an id is born at the last time heard', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  await pass(250);
  await gateway.pulseAt(500, gateway.lastProbe);
  vi.setSystemTime(Date.now() + 200_000);

  expect(parseId(hawser.newTransactionId()).birth).toBe(500);
});

test('an id is still unused after many more have been made', async () => {
  const { gateway, hawser, ship } = await ScriptedGateway.start();
  const id = hawser.newTransactionId();
  for (let i = 0; i < 20_000; i++) hawser.newTransactionId();

  void hawser.tryTransact((tx) => ship.put(tx, 'a', 'box'), { id });
  await pass(0);

  expect(gateway.sent('submit')).toMatchObject([{ id }]);
});
