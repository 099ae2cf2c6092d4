import { describe, expect, test } from 'vitest';
import type { SharedMap, Transaction } from '../src/index.js';
import { writeFields } from '../src/kernel/fields.js';
import { decodeValue, encodeOver, encodeValue, recordOf } from '../src/values/values.js';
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

describe('with two parcels, of which the first has fields that this program does not know', () => {
  interface Parcel {
    kg: number;
    cargo?: object;
  }
  const stored = () => ({ lid: explosive(light), parcels: [explosive({ kg: 1, cargo: explosive(light) }), heavy] });
  type Box = { lid: object; parcels: Parcel[] };

  async function edit(share: string, change: (box: Box) => unknown, how: 'put' | 'overwrite' = 'put') {
    const hawser = await cluster.connect();
    const boxes: Boxes = (await hawser.create(share)).map('boxes');
    await hawser.transact((tx) => boxes.put(tx, 'a', stored()));
    return hawser.transact((tx) => {
      const box = boxes.require(tx, 'a') as Box;
      boxes[how](tx, 'a', change(box) ?? box);
      return boxes.require(tx, 'a');
    });
  }
  const rebuild = (box: Box) => void (box.parcels = box.parcels.map(({ kg, cargo }) => ({ kg: kg + 1, cargo })));

  test('an element that is rebuilt inside a record that was read is refused', async () => {
    await expect(edit('in-read', rebuild)).rejects.toThrow("'hazard'");
  });

  test('a record that is built inside one that was read is an edit of what that had', async () => {
    expect(await edit('lid', (box) => void (box.lid = heavy))).toEqual({ ...stored(), lid: explosive(heavy) });
  });

  test('overwrite keeps and refuses nothing of it', async () => {
    const box = await edit('overwritten', (box) => (rebuild(box), void (box.lid = heavy)), 'overwrite');

    expect(box).toEqual({ lid: heavy, parcels: [{ kg: 2, cargo: explosive(light) }, { kg: 3 }] });
  });

  test('one that is changed in place can be put beside a new one', async () => {
    const box = await edit('in-place', ({ parcels }) => ((parcels[0]!.kg = 7), { parcels: [...parcels, light] }));

    expect(box).toMatchObject({ parcels: [explosive({ kg: 7 }), heavy, light] });
  });

  test('so can a copy, whose nested record was read', async () => {
    const added = { kg: 8, cargo: heavy };
    const box = await edit('copied', ({ parcels }) => ({ parcels: [{ ...parcels[0], kg: 7 }, parcels[1], added] }));

    expect(box).toMatchObject({ parcels: [{ kg: 7, cargo: explosive(light) }, heavy, added] });
  });
});

test('a copy of one element does not vouch for another that is rebuilt', () => {
  const stored = encodeValue([explosive(light), explosive(heavy)]);

  expect(() => encodeOver([explosive({ kg: 3 }), { kg: 4 }], stored)).toThrow("'hazard'");
});

test('nor does an element that may just have been dropped', () => {
  const stored = encodeValue([explosive(light), explosive(heavy), { kg: 9 }]);

  expect(() => encodeOver([explosive({ kg: 3 }), { kg: 4 }], stored)).toThrow("'hazard'");
});

test('nor does an element that was read elsewhere', () => {
  const stored = encodeValue([explosive(light)]);
  const another = decodeValue(encodeValue(explosive(heavy)));

  expect(() => encodeOver([{ kg: 3 }, another], stored)).toThrow("'hazard'");
});

test('but a working copy can be saved again and again, and then beside a new element', () => {
  let stored = encodeValue([explosive(light)]);
  const parcels = decodeValue(stored) as { kg: number }[];

  for (let kg = 2; kg < 30; kg++) {
    parcels[0]!.kg = kg;
    stored = encodeOver(kg < 29 ? parcels : [...parcels, light], stored);
  }

  expect(decodeValue(stored)).toEqual([explosive({ kg: 29 }), light]);
});

test('and a nested record of a copy can be replaced by one that was read elsewhere', () => {
  const stored = encodeValue([{ cargo: explosive(light) }, { cargo: heavy }]);
  const parcels = [{ cargo: decodeValue(encodeValue(explosive(heavy))) }, { cargo: { kg: 3 } }];

  expect(decodeValue(encodeOver(parcels, stored))).toEqual(parcels);
});

// journal/bugs/an-element-is-rebuilt-in-another-list.md
test.fails('an element that is rebuilt in another list does not lose a field in silence', () => {
  const stored = encodeValue({ waiting: [explosive(light)], done: [] });

  expect(() => encodeOver({ waiting: [], done: [light] }, stored)).toThrow("'hazard'");
});

test('the time to check a list does not grow with the square of its length', () => {
  let looks = 0;
  const counted = (record: object) =>
    new Proxy(record, { getPrototypeOf: (target) => (looks++, Object.getPrototypeOf(target)) });
  const parcels = (firstKg: number) => Array.from({ length: 500 }, (_, i) => ({ kg: firstKg + i }));

  encodeOver(parcels(1000).map(counted), encodeValue(parcels(0)));

  expect(looks).toBeLessThan(50 * 500);
});

// Kotlin reads a missing field as its default, so a stored null is another value.
test('a copy of an element keeps the nulls that are stored in it', () => {
  const record = (name: string, value: Uint8Array) => recordOf(writeFields(new Map([[name, value]])));
  const listOf = (element: Uint8Array) => Uint8Array.of(0x07, element.length, ...element);
  const stored = listOf(record('seal', record('note', encodeValue(null))));
  const boxes = decodeValue(stored) as { seal: object }[];

  const copies = boxes.map((box) => ({ seal: { ...box.seal }, kg: 2, owner: null }));

  expect(decodeValue(encodeOver(copies, stored))).toEqual([{ seal: { note: null }, kg: 2 }]);
});
