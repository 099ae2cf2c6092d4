import { expect, test, vi } from 'vitest';
import { CommittedNotInViewError, type Transaction, type TransactionOptions } from '../src/index.js';
import { ScriptedGateway } from './support/scripted-gateway.js';

const SUBMIT = 5;
const ABANDONED = 4;
const CLUSTER_FULL = 11;
const READ_ONLY = 15;

async function yardWithRewrites() {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  return {
    gateway,
    hawser,
    yard,
    submits: () => gateway.packets.filter((packet) => packet[0] === SUBMIT).length,
    rewrite(options: TransactionOptions, think: (tx: Transaction) => void = () => {}) {
      const id = hawser.newTransactionId();
      const body = (tx: Transaction) => {
        yard.put(tx, 'slot', `${yard.get(tx, 'slot')}!`);
        think(tx);
      };
      return { id, outcome: hawser.tryTransact(body, { ...options, id }) };
    },
    /** Lets time pass while the gateway answers, and sends no frame. */
    async pass(ms: number) {
      for (let left = ms; left > 0; left -= 100) {
        await vi.advanceTimersByTimeAsync(100);
        await gateway.pulse();
      }
    },
  };
}

test('a commit that the view lacks at the deadline is no normal return, and says that it committed', async () => {
  const { gateway, hawser, yard, pass } = await yardWithRewrites();
  const id = hawser.newTransactionId();
  const thrown = hawser.transact((tx) => (yard.put(tx, 'slot', 'x'), 'done'), { id, deadlineMs: 300 }).catch((e) => e);
  await gateway.commit(id, 105);
  await pass(300);

  expect(await thrown).toBeInstanceOf(CommittedNotInViewError);
  expect(await thrown).toMatchObject({ id, time: 105, value: 'done' });
});

test('a late verdict on an earlier attempt says nothing of the present one', async () => {
  const { gateway, rewrite } = await yardWithRewrites();
  const { id, outcome } = rewrite({});
  await gateway.deny(id, 'slot', 7);
  await gateway.grant(id, 7);

  await gateway.deny(id, 'slot', 7);
  await gateway.refuse(id);
  await gateway.commit(id, 101, 2);
  await gateway.endFrame(101);

  expect(await outcome).toMatchObject({ status: 'committed', runs: 2 });
});

test('a body that is ordered after a token runs only on a view that has reached it', async () => {
  const { gateway, rewrite } = await yardWithRewrites();
  const snapshots: number[] = [];
  rewrite({ after: 150 }, (tx) => snapshots.push(tx.time));
  await gateway.endFrame(149);
  await gateway.endFrame(150);

  expect(snapshots).toEqual([150]);
});

test('a token that the view never reaches is refused, and never sent', async () => {
  const { rewrite, pass, submits } = await yardWithRewrites();
  const { outcome } = rewrite({ after: Number.MAX_SAFE_INTEGER, deadlineMs: 500 });
  await pass(500);

  expect(await outcome).toMatchObject({ status: 'refused', reason: 'staleView' });
  expect(submits()).toBe(0);
});

test('a view that stands still is no conflict', async () => {
  const { gateway, rewrite, pass } = await yardWithRewrites();
  const { id, outcome } = rewrite({ deadlineMs: 5000 });
  await gateway.deny(id, 'slot', 7);
  await pass(5000);

  expect(await outcome).toMatchObject({ status: 'refused', reason: 'staleView' });
});

test('a process that lacks its own last commit has no rival, however short its deadlines', async () => {
  const { gateway, rewrite, pass } = await yardWithRewrites();
  await gateway.commit(rewrite({ deadlineMs: 100 }).id, 105);
  await pass(100);
  const { id, outcome } = rewrite({ deadlineMs: 100 });
  await gateway.deny(id, 'slot', 7);
  await pass(100);

  expect(await outcome).toMatchObject({ status: 'refused', reason: 'staleView' });
});

test('a link that is too slow for a second try is no conflict', async () => {
  const { gateway, rewrite } = await yardWithRewrites();
  const { id, outcome } = rewrite({ deadlineMs: 500 });
  await vi.advanceTimersByTimeAsync(200);
  await gateway.pulseFor(1);
  await gateway.deny(id, 'slot', 7);
  await vi.advanceTimersByTimeAsync(300);

  expect(await outcome).toMatchObject({ status: 'refused', reason: 'slowLink' });
});

test('a body that overruns is no conflict', async () => {
  const { gateway, rewrite } = await yardWithRewrites();
  const { id, outcome } = rewrite({ deadlineMs: 500 }, (tx) => vi.advanceTimersByTime(tx.run === 1 ? 100 : 450));
  await gateway.deny(id, 'slot', 7);
  await gateway.grant(id, 7);

  expect(await outcome).toMatchObject({ status: 'refused', reason: 'tooLate' });
});

test('an attempt that a group did not get in time is no conflict', async () => {
  const { gateway, rewrite, pass } = await yardWithRewrites();
  const { id, outcome } = rewrite({ deadlineMs: 500 });
  await gateway.deny(id, 'slot', 7, ABANDONED);
  await pass(500);

  expect(await outcome).toMatchObject({ status: 'refused', reason: 'unavailable' });
});

test.each([
  [CLUSTER_FULL, 'clusterFull'],
  [READ_ONLY, 'readOnly'],
])('the denial %i is named %s, and the body is not run again', async (denial, reason) => {
  const { gateway, rewrite, submits } = await yardWithRewrites();
  const { id, outcome } = rewrite({});
  await vi.advanceTimersByTimeAsync(1);
  await gateway.deny(id, 'slot', 7, denial);

  expect(await outcome).toMatchObject({ status: 'refused', reason });
  expect(submits()).toBe(1);
});
