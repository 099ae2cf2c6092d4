import { expect, test, vi } from 'vitest';
import { WebSocket } from 'ws';
import type { Transaction, TransactionId } from '../src/index.js';
import { firstDistinct } from '../src/transaction/claims.js';
import type { Claim } from '../src/wire/attempt.js';
import { useCluster } from './support/cluster.js';
import { ScriptedGateway } from './support/scripted-gateway.js';

const cluster = useCluster('plain');

async function plannerWithAHotNumber(share: string) {
  const [planner, rival] = [await cluster.connect(), await cluster.connect()];
  const numbers = (await planner.create(share)).map<number>('numbers');
  await rival.open(share);
  const increment = (tx: Transaction) => numbers.put(tx, 'n', (numbers.get(tx, 'n') ?? 0) + 1);
  return { planner, rival, numbers, increment };
}

test('a transaction that says it is long runs its body once among rivals, and its outline writes nothing', async () => {
  const { planner, rival, numbers, increment } = await plannerWithAHotNumber('long');
  const rivals = Array.from({ length: 50 }, () => rival.transact(increment));

  const outcome = await planner.tryTransact(
    (tx) => {
      increment(tx);
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2000);
    },
    { longRunning: { bodyMs: 3000, outline: increment } },
  );
  await Promise.all(rivals);

  expect(outcome).toMatchObject({ status: 'committed', runs: 1 });
  expect(await rival.transact((tx) => numbers.get(tx, 'n'))).toBe(51);
});

test('a process keeps its session through a long body of over 10 s, and one that was silent beside it carries on', async () => {
  const openSocket = vi.fn((url: string) => new WebSocket(url));
  const planner = await cluster.connect({ openSocket, shortcuts: 'never' });
  const numbers = (await planner.create('silent')).map<number>('numbers');
  const unannounced = await cluster.connect();
  await unannounced.open('silent');
  const increment = (name: string) => (tx: Transaction) => numbers.put(tx, name, (numbers.get(tx, name) ?? 0) + 1);
  openSocket.mockClear();

  let beside: Promise<unknown> | undefined;
  await planner.transact(
    (tx) => {
      increment('planned')(tx);
      queueMicrotask(() => (beside ??= unannounced.transact(increment('beside'))));
      if (tx.run === 1) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 12_000);
    },
    { longRunning: { bodyMs: 10_000, outline: increment('planned') } },
  );
  await beside;

  expect(openSocket).not.toHaveBeenCalled();
  expect(await unannounced.transact((tx) => [numbers.get(tx, 'planned'), numbers.get(tx, 'beside')])).toEqual([1, 1]);
});

test('a process keeps its session through a body of over 10 s', async () => {
  const openSocket = vi.fn((url: string) => new WebSocket(url));
  const planner = await cluster.connect({ openSocket, shortcuts: 'never' });
  const numbers = (await planner.create('unannounced')).map<number>('numbers');
  openSocket.mockClear();

  await planner.transact((tx) => {
    numbers.put(tx, 'n', 1);
    if (tx.run === 1) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 12_000);
  });

  expect(openSocket).not.toHaveBeenCalled();
});

test('a body waits until its notice has left a socket that is still busy with an earlier packet', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  await gateway.pulse();
  gateway.finishesWritesLater = true;
  const announcedMicros: (number | undefined)[] = [];
  const body = () => void announcedMicros.push(gateway.sent('mayFallSilent').at(-1)?.micros);

  for (const deadlineMs of [10_000, 60_000, 30_000]) void hawser.tryTransact(body, { deadlineMs });
  await vi.advanceTimersByTimeAsync(1);

  expect(announcedMicros).toEqual([10e6, 60e6, 60e6]);
});

test('the turns that a long transaction loses within its time do not lengthen its lease much', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  let id: TransactionId = '';
  const rewrite = (tx: Transaction) => {
    id = tx.id;
    yard.put(tx, 'hot', `${yard.get(tx, 'hot')}!`);
  };
  void hawser.tryTransact(rewrite, { longRunning: { bodyMs: 2000, outline: rewrite } });
  await gateway.pulse();

  for (const turn of [1, 2, 3]) {
    await gateway.grant(id, 7, turn, 10e6);
    await gateway.deny(id, 'hot', 7, 0, turn);
  }

  const leasesMicros = gateway.sent('askTurn').map(({ leaseMicros }) => leaseMicros);
  expect(leasesMicros).toHaveLength(4);
  expect(Math.max(...leasesMicros)).toBeLessThan(2.5e6);
});

test('one that is longer than the operator allows is refused without running', async () => {
  const { planner, increment } = await plannerWithAHotNumber('longer');
  const body = vi.fn();

  const outcome = await planner.tryTransact(body, { longRunning: { bodyMs: 11_000, outline: increment } });

  expect(outcome).toMatchObject({ reason: 'tooSlow', message: expect.stringContaining('gateway.long-turn-millis') });
  expect(body).not.toHaveBeenCalled();
});

test('a body that overruns its turn and loses is told of the option', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  let id: TransactionId = '';
  const outcome = hawser.tryTransact((tx) => {
    id = tx.id;
    yard.put(tx, 'hot', `${yard.get(tx, 'hot')}!`);
    if (tx.run === 2) vi.advanceTimersByTime(1000);
  });
  await gateway.pulse();
  await gateway.deny(id, 'hot', 7);
  await gateway.grant(id, 7);

  await gateway.deny(id, 'hot', 7, 0, 2);

  expect(await outcome).toMatchObject({ reason: 'tooSlow', message: expect.stringContaining('longRunning') });
});

test('many claims stay claims on their own keys', () => {
  const claims = Array.from({ length: 600 }, (_, i): Claim => ({ share: 1, span: `key${2 * i}`, mode: 'read' }));

  expect(firstDistinct([...claims, ...claims], 1000)).toEqual(claims);
  expect(firstDistinct(claims, 10)).toEqual(claims.slice(0, 10));
});
