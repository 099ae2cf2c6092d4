import { describe, expect, test } from 'vitest';
import { field, Instant, lessThan, MappingError, optional, type SharedMap } from '../src/index.js';
import type { AnyShape } from '../src/values/shape.js';
import { useCluster } from './support/cluster.js';
import { storing } from './support/local-share.js';
import { racingIn } from './support/race.js';

const cluster = useCluster('plain');
const race = racingIn(cluster);

type Boxes = SharedMap<string, Record<string, unknown>>;
let shares = 0;

async function reaching(way: 'open' | 'remote', stored: object, shape: AnyShape) {
  const [owner, hawser, name] = [await cluster.connect(), await cluster.connect(), `yard/${shares++}`];
  const raw = (await owner.create(name)).map('boxes').withShape('any');
  await owner.transact((tx) => raw.put(tx, 'a', stored));
  const boxes = (await hawser[way](name)).map('boxes').withShape(shape) as Boxes;
  return { hawser, boxes, stored: () => owner.transact((tx) => raw.get(tx, 'a')) };
}

// Java leaves out an added field that is zero, false or empty.
// journal/bugs/typescript-misses-an-added-field-at-its-default.md
describe('a missing field', () => {
  const BOX = {
    number: 'string',
    tier: 'integer',
    id: 'bigint',
    isCold: 'boolean',
    kg: 'number?',
    tags: ['string'],
  } as const;

  test('is zero or false to a read and an index, unless it is optional, and a copy leaves it out again', () => {
    const { local, boxes, stored } = storing({ a: { number: 'A' } });
    const shaped = boxes.withShape(BOX);
    const box = shaped.require(local.snapshot, 'a');

    local.run((tx) => shaped.put(tx, 'b', { ...box, number: 'B', isCold: true }));
    local.run((tx) => shaped.update(tx, 'a', { set: { ...box } }));

    expect(structuredClone(box)).toEqual({ number: 'A', tier: 0, id: 0n, isCold: false });
    expect([
      ...shaped
        .index(({ tier }) => tier)
        .find(local.snapshot, 0)
        .keys(),
    ]).toEqual(['a', 'b']);
    expect(stored()).toEqual({ a: { number: 'A' }, b: { number: 'B', isCold: true } });
  });

  test('is stored by a copy whose shape would read it as null', () => {
    const { local, boxes, stored } = storing({ a: { number: 'A' } });
    const nullable = boxes.withShape({ ...BOX, tier: 'integer?' });

    local.run((tx) => nullable.put(tx, 'b', { ...boxes.withShape(BOX).require(tx, 'a'), tier: 0 }));

    expect(stored().b).toEqual({ number: 'A', tier: 0 });
  });

  test('that is read as zero takes no guard for null', () => {
    const { local, boxes } = storing({ a: { number: 'A' } });
    const update = { set: { tier: 1 }, onlyIf: { tier: null } };

    expect(() => local.run((tx) => boxes.withShape(BOX).update(tx, 'a', update))).toThrow("declare it 'integer?'");
  });

  test.for(['open', 'remote'] as const)('is the same to a guard: %s', async (way) => {
    const { hawser, boxes } = await reaching(way, { number: 'A' }, BOX);
    const passes = async (onlyIf: Record<string, unknown>) =>
      (await hawser.tryTransact((tx) => boxes.update(tx, 'a', { set: { number: 'B' }, onlyIf }))).status ===
      'committed';

    for (const onlyIf of [
      { tier: 0 },
      { id: 0n, isCold: false },
      { tags: [] },
      { tags: new Set() },
      { tier: lessThan(1) },
      { kg: null },
    ])
      expect(await passes(onlyIf), Object.keys(onlyIf).join()).toBe(true);
    for (const onlyIf of [{ tier: 1 }, { isCold: true }, { tags: ['a'] }, { kg: 0 }, { kg: lessThan(1) }])
      expect(await passes(onlyIf), Object.keys(onlyIf).join()).toBe(false);
  });

  test.for(['open', 'remote'] as const)('and to a computed update: %s', async (way) => {
    const { hawser, boxes, stored } = await reaching(way, { number: 'A' }, BOX);

    const result = await hawser.transact((tx) =>
      boxes.update(tx, 'a', { add: { tier: 2 }, max: { id: -5n, kg: -5 }, returning: ['tier'] }),
    );

    expect(result.values).toEqual({ tier: 2 });
    expect(await stored()).toEqual({ number: 'A', tier: 2, id: 0, kg: -5 });
  });
});

// journal/bugs/a-misspelt-typescript-field-reads-as-missing.md
describe('a field that an unknown one may hold under another name', () => {
  const SEAL = { id: 'string' } as const;

  test.for<[unknown, AnyShape, AnyShape]>([
    ['Ada', 'string', 'string?'],
    [new Instant(5), 'instant', 'instant?'],
    [{ id: 'S1' }, SEAL, optional(SEAL)],
    [['cold'], ['string'], optional(['string'])],
  ])('is not read as missing unless it is optional: %o', ([value, shape, ifOptional]) => {
    const { local, boxes } = storing({ renamed: { old: value }, other: { old: true, $type: 'Box', lid: { kg: 1 } } });
    const read = (key: string, now: AnyShape) => () => boxes.withShape({ now }).get(local.snapshot, key);

    expect(read('renamed', shape)).toThrow("lacks 'now', and has 'old'");
    expect(read('renamed', ifOptional)).not.toThrow();
    expect(read('other', shape)).not.toThrow();
  });

  test.for<object>([
    { onlyIf: { owner: null } },
    { onlyIf: { kg: 0 } },
    { add: { kg: 1 } },
    { set: { net: field('kg') } },
  ])('is not guarded or computed with: %o', async (update) => {
    const shape = { owner: 'string', kg: 'number', net: 'number?' } as const;
    for (const way of ['open', 'remote'] as const) {
      const { hawser, boxes, stored } = await reaching(way, { holder: 'Ada', weight: 5 }, shape);

      const updating = hawser.transact((tx) => boxes.update(tx, 'a', { set: { net: 1 }, ...update }));

      await expect(updating, way).rejects.toThrow(MappingError);
      expect(await stored()).toEqual({ holder: 'Ada', weight: 5 });
    }
  });
});

// journal/bugs/an-integer-add-overflows-unnoticed-in-typescript.md
describe('an integer overflows at 2^53', () => {
  const LAST = Number.MAX_SAFE_INTEGER;

  test.for(['open', 'remote'] as const)('in a share that is %s', async (way) => {
    const { hawser, boxes, stored } = await reaching(
      way,
      { up: LAST - 1, down: 1 - LAST },
      { up: 'integer', down: 'integer' },
    );
    const add = (add: Record<string, number>) => hawser.transact((tx) => boxes.update(tx, 'a', { add }));

    await add({ up: 1, down: -1 });

    await expect(add({ up: 1 })).rejects.toThrow(RangeError);
    await expect(add({ down: -1 })).rejects.toThrow(RangeError);
    expect(await stored()).toEqual({ up: LAST, down: -LAST });
  });

  test('also if it has grown since the snapshot', async () => {
    const { failure, stored } = await race('grown', { total: 1 }, { total: LAST }, (tx, boxes) =>
      boxes.withShape({ total: 'integer' }).update(tx, 'a', { add: { total: 5 } }),
    );

    expect([failure, stored]).toEqual([expect.any(RangeError), { total: LAST }]);
  });
});

// journal/bugs/a-typescript-union-hides-a-members-new-field.md
test('a field that a newer program has added to one member of a union is kept, though another member has its name', () => {
  type Job = { $type: 'Lift'; crane: string } | { $type: 'Pause'; minutes: number };
  const { local, stored } = storing({ a: { $type: 'Lift', crane: 'QC1', minutes: 5 } });
  const jobs = local.share.map<Job>('boxes').withShape({ $type: 'string', crane: 'string?', minutes: 'number?' });

  try {
    local.run((tx) => jobs.put(tx, 'a', { $type: 'Lift', crane: 'QC2' }));
  } catch (refusal) {
    expect(refusal).toBeInstanceOf(MappingError);
  }

  expect(stored().a).toMatchObject({ minutes: 5 });
});
