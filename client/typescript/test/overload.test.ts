import { expect, test, vi } from 'vitest';
import type { Outcome, TransactionId } from '../src/index.js';
import { ScriptedGateway } from './support/scripted-gateway.js';

const STEP_MS = 20;
/** The cluster commits 200 a second, first come first served. */
const CAPACITY_PER_STEP = 4;

async function slowCluster() {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  const atCluster: TransactionId[] = [];
  const outcomes: Outcome<unknown>[] = [];
  let time = 100;
  return {
    atCluster,
    outcomes,
    count: (status: string) => outcomes.filter((outcome) => outcome.status === status).length,
    async offer(perStep: number, seconds: number, capacityPerStep = CAPACITY_PER_STEP) {
      for (let step = 0; step < (1000 * seconds) / STEP_MS; step++) {
        for (let i = 0; i < perStep; i++) {
          void hawser
            .tryTransact((tx) => {
              yard.put(tx, tx.id, 'x');
              atCluster.push(tx.id);
            })
            .then((outcome) => outcomes.push(outcome));
        }
        await vi.advanceTimersByTimeAsync(STEP_MS);
        await gateway.commitAll(atCluster.splice(0, capacityPerStep), ++time);
      }
    },
  };
}

test('overload waits in the process and is refused there, and the cluster stays busy and quick', async () => {
  const cluster = await slowCluster();
  await cluster.offer(2, 2);
  await cluster.offer(10, 8);
  cluster.outcomes.length = 0;

  await cluster.offer(10, 10);

  expect(cluster.atCluster.length).toBeLessThan(100);
  expect(cluster.count('committed')).toBeGreaterThan(0.95 * 2000);
  expect(cluster.count('refused')).toBeGreaterThan(2500);
  for (const outcome of cluster.outcomes.filter(({ status }) => status !== 'committed')) {
    expect(outcome).toMatchObject({ status: 'refused', reason: 'overloaded' });
  }

  await cluster.offer(2, 5);
  cluster.outcomes.length = 0;
  await cluster.offer(2, 1);
  expect(cluster.outcomes.map(({ status }) => status)).toEqual(Array(100).fill('committed'));
});

test('a single burst waits, and none of it is refused', async () => {
  const cluster = await slowCluster();
  await cluster.offer(2, 2);
  await cluster.offer(10, 2);
  await cluster.offer(0, 5);

  expect(cluster.count('committed')).toBe(1200);
});

test('a slow spell costs time, and nothing is refused', async () => {
  const cluster = await slowCluster();
  await cluster.offer(3, 2);
  await cluster.offer(3, 6, 1);
  await cluster.offer(3, 6, 10);

  expect(cluster.count('committed')).toBe(2100);
});
