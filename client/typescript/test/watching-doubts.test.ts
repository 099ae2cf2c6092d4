import { expect, test } from 'vitest';
import { doubtOn, endDoubt, putSlot, ScriptedGateway } from './support/scripted-gateway.js';
import { watchFromNow } from './support/watch.js';

const YARD = 1;

/** Watches a yard whose slot 'a' has a box, and puts that slot in doubt. */
async function watchADoubtBegin() {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  await gateway.entry(YARD, 150, putSlot('a', 'box'));
  await gateway.endFrame(200);
  const told: unknown[] = [];
  watchFromNow(hawser, (_, changes) => told.push(...yard.changes(changes)));
  await gateway.entry(YARD, 250, doubtOn('a'));
  await gateway.endFrame(300);
  return { gateway, hawser, yard, told };
}

test('an entry that goes into doubt loses its value, and an abort brings it back', async () => {
  const { gateway, told } = await watchADoubtBegin();

  await gateway.entry(YARD, 350, endDoubt);
  await gateway.endFrame(400);

  expect(told).toEqual([
    { key: 'a', before: 'box', isInDoubt: true },
    { key: 'a', after: 'box', wasInDoubt: true },
  ]);
});

test('a watcher hears that an entry in doubt was really deleted', async () => {
  const { gateway, told } = await watchADoubtBegin();

  await gateway.entry(YARD, 350, { kind: 'delete', key: putSlot('a', '').key }, endDoubt);
  await gateway.endFrame(400);

  expect(told.slice(1)).toEqual([{ key: 'a', wasInDoubt: true }]);
});

test('a write under a doubt is not handed out until that ends', async () => {
  const { gateway, told } = await watchADoubtBegin();

  await gateway.netChange(YARD, putSlot('a', 'crate'), putSlot('b', 'tank'));
  await gateway.endFrame(400);

  expect(told.slice(1)).toEqual([{ key: 'b', after: 'tank' }]);
});

test('a share that is opened during a doubt comes without the old value', async () => {
  const { gateway, hawser, shares, ship } = await ScriptedGateway.start();
  shares[1]!.close();
  const told: unknown[] = [];
  watchFromNow(hawser, (_, changes) => told.push(ship.changedIn(changes), ...ship.changes(changes)));

  const opening = hawser.open('ship');
  await gateway.opened(2, 2);
  await gateway.freshCopy(2, putSlot('a', 'box'), putSlot('b', 'tank'), doubtOn('a'));
  await gateway.endFrame(300);
  await opening;

  expect(told).toEqual([true, { key: 'a', isInDoubt: true }, { key: 'b', after: 'tank' }]);
});
