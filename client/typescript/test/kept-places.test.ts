import { expect, onTestFinished, test, vi } from 'vitest';
import type { TransactionId } from '../src/index.js';
import { Reader } from '../src/kernel/reader.js';
import { readId } from '../src/wire/id.js';
import { doubtOn, endDoubt, putSlot, ScriptedGateway } from './support/scripted-gateway.js';

const DEADLINE_MS = 500;
const ASK_TURN = 6;

async function contendedYard() {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  return {
    gateway,
    hawser,
    yard,
    /** Starts a call that loses on the slot and is given a rank, and says at which rank it then queues. */
    async lose(slot: string, rank: number) {
      let id: TransactionId = '';
      const outcome = hawser.tryTransact(
        (tx) => {
          id = tx.id;
          yard.put(tx, slot, `${yard.get(tx, slot)}!`);
        },
        { deadlineMs: DEADLINE_MS },
      );
      await gateway.pulse();
      gateway.packets.length = 0;
      await gateway.deny(id, slot, rank);
      const ask = new Reader(gateway.packets.find((packet) => packet[0] === ASK_TURN)!.subarray(1));
      expect([readId(ask), ask.varint()]).toEqual([id, 1]);
      return { id, outcome, rank: ask.varint() };
    },
  };
}

test('a loser that runs out of time while its gateway holds the process back is refused as overloaded', async () => {
  const { gateway, lose } = await contendedYard();
  const { outcome } = await lose('hot', 7);

  await gateway.holdBack();
  await vi.advanceTimersByTimeAsync(DEADLINE_MS);

  expect(await outcome).toMatchObject({ status: 'refused', reason: 'overloaded' });
});

test('but not for a slow spell that is long over', async () => {
  const { gateway, hawser, yard, lose } = await contendedYard();
  const pass = async (ms: number) => {
    for (let left = ms; left > 0; left -= 200) {
      await vi.advanceTimersByTimeAsync(200);
      await gateway.pulseFor(gateway.lastProbe);
    }
  };
  for (const [index, tookMs] of [0, 0, 400, 400].entries()) {
    let id: TransactionId = '';
    const earlier = hawser.tryTransact((tx) => yard.put(tx, (id = tx.id), 'x'));
    await pass(tookMs);
    await gateway.commitAll([id], 101 + index);
    expect(await earlier).toMatchObject({ status: 'committed' });
    await pass(200);
  }
  await pass(20_000);
  await gateway.endFrame(104, gateway.lastProbe);

  const { outcome } = await lose('hot', 7);
  await vi.advanceTimersByTimeAsync(DEADLINE_MS);

  expect(await outcome).toMatchObject({ status: 'aborted', reason: 'conflict' });
});

test('the place of a call that ran out of time goes to one later call on that key', async () => {
  const { gateway, lose } = await contendedYard();
  const first = await lose('hot', 7);
  await vi.advanceTimersByTimeAsync(DEADLINE_MS);
  expect(await first.outcome).toMatchObject({ status: 'aborted', reason: 'conflict' });

  expect((await lose('other', 8)).rank).toBe(8);
  const heir = await lose('hot', 9);
  expect(heir.rank).toBe(7);
  await gateway.grant(heir.id, heir.rank);
  await gateway.commit(heir.id, 101, 2);
  await gateway.endFrame(101);
  expect((await heir.outcome).status).toBe('committed');

  expect((await lose('hot', 10)).rank).toBe(10);
});

test('a place outlives one wasted turn, but not two', async () => {
  const { gateway, lose } = await contendedYard();
  // The calls end as unknown, and one that had found no entry would have to be resolved before the next.
  await gateway.entry(1, 101, putSlot('hot', 'full'));
  await gateway.endFrame(101);
  const ranks = [];
  for (const given of [7, 8, 9]) {
    const { id, rank } = await lose('hot', given);
    ranks.push(rank);
    await gateway.grant(id, rank);
    await vi.advanceTimersByTimeAsync(DEADLINE_MS);
  }

  expect(ranks).toEqual([7, 7, 9]);
});

test('a turn that meets a doubt keeps its place', async () => {
  const { gateway, lose } = await contendedYard();
  const { id } = await lose('hot', 7);
  await gateway.entry(1, 150, doubtOn('hot'));
  await gateway.endFrame(200);
  await gateway.grant(id, 7);

  await gateway.entry(1, 250, endDoubt);
  await gateway.endFrame(300);
  await gateway.deny(id, 'hot', 99, 0, 2);

  expect(gateway.sent('askTurn').map(({ rank }) => rank)).toEqual([7, 7]);
});

test('a turn that a doubt holds back asks for each next frame, but not for ever', async () => {
  const { gateway, lose } = await contendedYard();
  const { id } = await lose('hot', 7);
  await gateway.entry(1, 150, doubtOn('a'));
  await gateway.entry(2, 150, doubtOn('b'));
  await gateway.endFrame(200);
  await gateway.entry(1, 250, endDoubt, putSlot('a', 'left'));
  await gateway.endFrame(300);
  await gateway.grant(id, 7);

  for (let time = 301; time < 320; time++) await gateway.endFrame(time);

  expect(gateway.sent('hurry').map(({ time }) => time)).toEqual([301, 302, 303, 304]);
  await gateway.entry(2, 380, endDoubt, putSlot('b', 'arrived'));
  await gateway.endFrame(400);
  expect(gateway.sent('submit')).toMatchObject([{ snapshot: 400 }]);
});

test('a quick call does not wait in its process behind a slow one', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  const [now, ids] = [performance.now.bind(performance), [hawser.newTransactionId(), hawser.newTransactionId()]];
  let spentMs = 0;
  const clock = vi.spyOn(performance, 'now').mockImplementation(() => now() + spentMs);
  onTestFinished(() => clock.mockRestore());

  for (const [i, id] of ids.entries()) {
    const bodyMs = i === 0 ? 300 : 0;
    void hawser.tryTransact(
      (tx) => ((spentMs += bodyMs), yard.put(tx, i === 0 ? 'hot' : 'copy', `${yard.get(tx, 'hot')}!`)),
      { id },
    );
    await gateway.deny(id, 'hot', 7 + i);
  }

  expect(gateway.sent('askTurn').map(({ id }) => id)).toEqual(ids);
});
