import { expect, test } from 'vitest';
import type { SharedMap, Transaction } from '../src/index.js';
import { useCluster } from './support/cluster.js';

// An old program edits objects in which a newer one has stored a field that the old one does not know.
const cluster = useCluster('plain');

type Boxes = SharedMap<string, unknown>;
type Edit = (tx: Transaction, boxes: Boxes) => void;

const [light, heavy] = [{ kg: 1 }, { kg: 2 }];
const explosive = (cargo: object) => ({ ...cargo, hazard: 'explosive' });

/** Runs the edit on a snapshot from before the newer program's commit. */
async function race(share: string, before: unknown, newer: unknown, edit: Edit) {
  const [[old, proxy], other] = [await cluster.connectByProxy(), await cluster.connect()];
  const boxes: Boxes = (await old.create(share)).map('boxes');
  await old.transact((tx) => boxes.put(tx, 'a', before));
  await other.open(share);
  proxy.hold('toProcess');
  await other.transact((tx) => boxes.overwrite(tx, 'a', newer));

  const ending = old.transact((tx) => edit(tx, boxes)).catch((failure: unknown) => failure);
  proxy.heal();
  return { failure: await ending, stored: await other.transact((tx) => boxes.get(tx, 'a')) };
}

test.for<[string, (cargo: object) => unknown]>([
  ['record', (cargo) => ({ cargo })],
  ['nested-map', (cargo) => ({ holds: new Map([['aft', cargo]]) })],
  ['map', (cargo) => new Map([['aft', cargo]])],
])('a put keeps a nested field that is stored after its snapshot: %s', async ([name, around]) => {
  const edit: Edit = (tx, boxes) => boxes.put(tx, 'a', around(heavy));
  const { stored } = await race(name, around(light), around(explosive(light)), edit);

  expect(stored).toEqual(around(explosive(heavy)));
});

test('an update keeps the nested fields that it does not name', async () => {
  const edit: Edit = (tx, boxes) => boxes.update(tx, 'a', { set: { cargo: heavy } });
  const { stored } = await race('update', { cargo: light }, { cargo: explosive(light) }, edit);

  expect(stored).toEqual({ cargo: explosive(heavy) });
});

test.for<[string, (cargo: object) => unknown]>([
  ['nested-list', (cargo) => ({ parcels: [cargo] })],
  ['nested-set', (cargo) => ({ parcels: new Set([cargo]) })],
  ['deep', (cargo) => ({ parcels: [{ parts: [{ cargo }] }] })],
  ['list', (cargo) => [cargo]],
])('an element that is rebuilt without one of its fields is refused: %s', async ([name, around]) => {
  const edit: Edit = (tx, boxes) => boxes.put(tx, 'a', around(heavy));
  const { failure, stored } = await race(name, around(light), around(explosive(light)), edit);

  expect(failure).toMatchObject({ name: 'TypeError', message: expect.stringContaining("'hazard'") });
  expect(stored).toEqual(around(explosive(light)));
});

test('elements can be copied, added and dropped, and a field can be removed by name', async () => {
  const hawser = await cluster.connect();
  const boxes = (await hawser.create('elements')).map<{ parcels: object[] }>('boxes');
  const change = (edit: (parcels: object[]) => object[]) =>
    hawser.transact((tx) => {
      boxes.put(tx, 'a', { parcels: edit(boxes.get(tx, 'a')?.parcels ?? []) });
      return boxes.require(tx, 'a').parcels;
    });

  await change(() => [explosive(light), explosive({ kg: 3 })]);
  await change((parcels) => [...parcels, heavy]);
  await change((parcels) => parcels.slice(1));
  expect(await change(([first, second]) => [{ ...first, kg: 4 }, second!])).toEqual([explosive({ kg: 4 }), heavy]);
  expect(await change(([, second]) => [{ kg: 5, hazard: null }, second!])).toEqual([{ kg: 5 }, heavy]);
});
