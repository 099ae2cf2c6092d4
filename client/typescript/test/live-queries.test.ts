import { setImmediate as nextTask } from 'node:timers/promises';
import { setFlagsFromString } from 'node:v8';
import { runInNewContext } from 'node:vm';
import { expect, onTestFinished, test, vi } from 'vitest';
import type { ReadContext } from '../src/index.js';
import { doubtOn, endDoubt, putSlot, ScriptedGateway } from './support/scripted-gateway.js';

const [YARD, SHIP] = [1, 2];

function orErrorName<T>(query: (now: ReadContext) => T) {
  return (now: ReadContext) => {
    try {
      return query(now);
    } catch (failure) {
      return (failure as Error).name;
    }
  };
}

test('a listener is told when a doubt takes its result away, though no value has changed', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  await gateway.entry(YARD, 150, putSlot('a', 'box'));
  await gateway.endFrame(200);
  const heard: unknown[] = [];
  hawser.liveQuery(
    (now) => yard.get(now, 'a'),
    (box) => heard.push(box),
    (obstacle) => heard.push((obstacle as Error).name),
  );

  await gateway.entry(YARD, 250, doubtOn('a'));
  await gateway.endFrame(300);
  await gateway.entry(YARD, 350, endDoubt);
  await gateway.endFrame(400);

  expect(heard).toEqual(['box', 'InDoubtError', 'box']);
});

test('a query runs again when a share that it read is closed, though nothing else changes', async () => {
  const { gateway, hawser, shares, yard } = await ScriptedGateway.start();
  await gateway.entry(YARD, 150, putSlot('a', 'box'));
  await gateway.endFrame(200);
  const heard: unknown[] = [];
  hawser.liveQuery(
    orErrorName((now) => yard.get(now, 'a')),
    (box) => heard.push(box),
  );

  shares[0]!.close();
  await gateway.endFrame(300);

  expect(heard).toEqual(['box', 'ShareNotOpenError']);
});

test('a listener that is given alone is told so with undefined', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  const heard: unknown[] = [];
  hawser.liveQuery(
    (now) => yard.keys(now),
    (slots) => heard.push(slots),
  );

  await gateway.entry(YARD, 250, doubtOn('a'));
  await gateway.endFrame(300);

  expect(heard).toEqual([[], undefined]);
});

test('a result is also taken away when the query begins to throw', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  const logged = vi.spyOn(console, 'error').mockImplementation(() => {});
  onTestFinished(() => logged.mockRestore());
  await gateway.entry(YARD, 150, putSlot('a', 'box'));
  await gateway.endFrame(200);
  const heard: unknown[] = [];
  hawser.liveQuery(
    (now) => yard.require(now, 'a'),
    (box) => heard.push(box),
  );

  await gateway.entry(YARD, 250, { kind: 'delete', key: putSlot('a', '').key });
  await gateway.endFrame(300);

  expect(heard).toEqual(['box', undefined]);
  expect(logged).toHaveBeenCalledOnce();
});

test('a query that catches doubts runs again when any of them ends', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  await gateway.entry(YARD, 150, doubtOn('a'), { ...doubtOn('b'), key: '\xff\0other' });
  await gateway.endFrame(200);
  let shown;
  hawser.liveQuery(
    (now) => ['a', 'b'].map((slot) => orErrorName(() => yard.has(now, slot))(now)),
    (result) => (shown = result),
  );

  await gateway.entry(YARD, 250, endDoubt);
  await gateway.endFrame(300);

  expect(shown).toEqual([false, 'InDoubtError']);
});

test('a query that met a share which was not open runs again when it is', async () => {
  const { gateway, hawser, shares, ship } = await ScriptedGateway.start();
  shares[1]!.close();
  const heard: unknown[] = [];
  hawser.liveQuery(
    orErrorName((now) => ship.get(now, 'a')),
    (result) => heard.push(result),
  );

  const opening = hawser.open('ship');
  await gateway.opened(2, SHIP);
  await gateway.freshCopy(SHIP, putSlot('a', 'box'));
  await gateway.endFrame(200);
  await opening;

  expect(heard).toEqual(['ShareNotOpenError', 'box']);
});

test('a watcher gets all objects of a share that is closed and opened again', async () => {
  const { gateway, hawser, shares, ship } = await ScriptedGateway.start();
  await gateway.entry(SHIP, 150, putSlot('gone', 'x'), putSlot('kept', 'y'));
  await gateway.endFrame(200);
  const told: unknown[] = [];
  hawser.watch((_, changes) => told.push(...ship.changes(changes)));

  shares[1]!.close();
  const opening = hawser.open('ship');
  await gateway.opened(2, SHIP);
  await gateway.freshCopy(SHIP, putSlot('kept', 'y'));
  await gateway.endFrame(300);
  await opening;

  expect(told).toEqual([{ key: 'kept', before: undefined, after: 'y' }]);
});

test('neither a live query nor a waiting transaction keeps an old copy alive', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  const copies = [...hawser.snapshot().copies.values()].map((copy) => new WeakRef(copy));
  hawser.liveQuery(
    (now) => yard.get(now, 'a'),
    () => {},
  );
  void hawser.tryTransact((tx) => yard.get(tx, 'a') ?? tx.awaitChange());

  await gateway.entry(YARD, 150, putSlot('b', 'x'));
  await gateway.entry(SHIP, 150, putSlot('b', 'x'));
  await gateway.endFrame(200);
  await nextTask();
  setFlagsFromString('--expose-gc');
  runInNewContext('gc')();

  expect(copies.map((copy) => copy.deref()?.name)).toEqual([undefined, undefined]);
});
