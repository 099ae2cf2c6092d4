import { expect, test } from 'vitest';
import type { TransactionId } from '../src/index.js';
import { ScriptedGateway } from './support/scripted-gateway.js';

const ASK_TURN = 6;

/** Returns a gateway whose process has had one turn, and has then picked another slot than the one that it had queued for. */
async function afterAWastedTurn() {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  const start = async (slotOfRun: (run: number) => string) => {
    const call = { id: '' as TransactionId, runs: 0 };
    void hawser.tryTransact((tx) => {
      const slot = slotOfRun(++call.runs);
      call.id = tx.id;
      yard.put(tx, slot, `${yard.get(tx, slot)}!`);
    });
    await gateway.pulse();
    return call;
  };
  const first = await start((run) => `slot${run}`);
  await gateway.deny(first.id, 'slot1', 7);
  await gateway.grant(first.id, 7);
  await gateway.commit(first.id, 101, 2);
  await gateway.endFrame(101);
  gateway.packets.length = 0;
  return { gateway, start, hasAsked: () => gateway.packets.some((packet) => packet[0] === ASK_TURN) };
}

test('a loser that is likely to pick other keys runs again without a turn', async () => {
  const { gateway, start, hasAsked } = await afterAWastedTurn();
  const call = await start((run) => `slot${run}`);

  await gateway.deny(call.id, 'slot1', 8);

  expect([call.runs, hasAsked()]).toEqual([2, false]);
});

test('one that needs its key again asks for the turn after all', async () => {
  const { gateway, start, hasAsked } = await afterAWastedTurn();
  const call = await start(() => 'header');

  await gateway.deny(call.id, 'header', 8);

  expect([call.runs, hasAsked()]).toEqual([2, true]);
});

test('a quick loser runs again once on the view that came with its denial, and then asks for a turn', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  const hasAsked = () => gateway.packets.some((packet) => packet[0] === ASK_TURN);
  const call = { id: '' as TransactionId, runs: 0 };
  void hawser.tryTransact((tx) => {
    [call.id, call.runs] = [tx.id, call.runs + 1];
    yard.put(tx, 'header', `${yard.get(tx, 'header')}!`);
  });
  await gateway.pulse();

  await gateway.endFrame(101);
  await gateway.deny(call.id, 'header', 7);
  expect([call.runs, hasAsked()]).toEqual([2, false]);

  await gateway.endFrame(102);
  await gateway.deny(call.id, 'header', 8, 0, 2);
  expect([call.runs, hasAsked()]).toEqual([2, true]);
});
