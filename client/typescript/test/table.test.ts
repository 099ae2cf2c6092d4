import { expect, test } from 'vitest';
import { ExactSum } from '../src/collections/exact-sum.js';
import { Ranking } from '../src/collections/ranking.js';
import { Decimal, Instant, RangeNotOpenError, type ReadContext, type Snapshot, table } from '../src/index.js';
import { useCluster } from './support/cluster.js';
import { doubtOn, endDoubt, putSlot, ScriptedGateway } from './support/scripted-gateway.js';
import { storing } from './support/local-share.js';
import { LocalShare } from './support/local-share.js';

const cluster = useCluster('plain');
const BOX = { owner: 'string?', feet: 'number', tons: 'number?' } as const;
const upTo = (count: number) => Array.from({ length: count }, (_, i) => i);

interface Box {
  owner?: string;
  feet: number;
  tons?: number;
}

async function start(name: string) {
  const [hawser, proxy] = await cluster.connectByProxy();
  const shares = [await hawser.create(`${name}/a`), await hawser.create(`${name}/b`)];
  return { hawser, proxy, maps: shares.map((share) => share.map<Box>('boxes', 'integer').withShape(BOX)) };
}

test.each([1, 2, 3])('a table agrees with a scan in snapshots, transactions and pending views: %i', async (seed) => {
  const { hawser, maps } = await start(`random${seed}`);
  const random = (bound: number) => (seed = (seed * 48271) % 0x7fffffff) % bound;
  const long = table([maps[1]!, maps[0]!], {
    where: ({ feet }) => feet > 1,
    orderBy: ({ owner, feet }) => [owner, -feet],
    sums: { tons: ({ tons }) => tons },
  });
  const compare = (context: ReadContext) => {
    const all = maps
      .flatMap((map) => Array.from(map.scan(context), ([key, value]) => ({ map, key, value })))
      .filter(({ value }) => value.feet > 1)
      .sort(({ value: a }, { value: b }) => (a.owner ?? 'z').localeCompare(b.owner ?? 'z') || b.feet - a.feet);
    const [from, count] = [random(all.length + 5), random(4) ? random(30) : Infinity];
    const texts = (rows: readonly (typeof all)[number][]) => rows.map((row) => [row.map.share, row.key, row.value]);
    expect(texts(long.page(context, from, count))).toEqual(texts(all.slice(from, from + count)));
    all.reverse();
    expect(texts(long.page(context, from, count, { backwards: true }))).toEqual(texts(all.slice(from, from + count)));
    expect(long.size(context)).toBe(all.length);
    expect(long.sum(context, 'tons')).toBe(all.reduce((sum, { value }) => sum + (value.tons ?? 0), 0));
  };

  const snapshots: Snapshot[] = [];
  for (let round = 0; round < 60; round++) {
    const committed = hawser.transact(
      (tx) => {
        for (let i = 0; i < 10; i++) {
          const box = { owner: ['a', 'b'][random(3)], feet: random(6), tons: random(5) ? random(999) / 8 : undefined };
          maps[random(2)]!.overwrite(tx, random(150), box);
          maps[random(2)]!.discard(tx, random(400));
        }
        compare(tx);
      },
      { optimistic: true },
    );
    await Promise.resolve();
    compare(hawser.queries.latest());
    await committed;
    snapshots.push(hawser.snapshot());
    compare(snapshots[random(snapshots.length)]!);
  }
  expect(long.size(hawser.snapshot())).toBeGreaterThan(50);
  await (await cluster.connect()).fetch(compare);
});

test('a live page shows a pending write, and stays quiet for changes elsewhere', async () => {
  const { hawser, proxy, maps } = await start('live');
  const boxes = maps[0]!;
  await hawser.transact((tx) => upTo(10).forEach((key) => boxes.put(tx, key, { feet: key })));
  const byFeet = table(boxes, { orderBy: ({ feet }) => feet });
  const pages: ReturnType<typeof byFeet.page>[] = [];
  hawser.liveQuery(
    (now) => byFeet.page(now, 0, 3),
    (page) => pages.push(page!),
  );
  await hawser.transact((tx) => boxes.put(tx, 8, { feet: 80 }));

  proxy.hold('toGateway');
  const pending = hawser.transact((tx) => boxes.put(tx, 9, { feet: 0.5 }), { optimistic: true });
  await expect.poll(() => pages.map((page) => page.map(({ key }) => key).join())).toEqual(['0,1,2', '0,9,1']);
  expect(pages[1]![0]).toBe(pages[0]![0]);
  pages[1]![0]!.value.feet = 99;
  expect(pages[1]![0]!.value.feet).toBe(0);
  proxy.heal();
  await pending;
  expect(pages).toHaveLength(2);
});

test('a live query of a table runs again only if its result has changed, and has none while a share is gone', async () => {
  const { hawser, maps } = await start('derived');
  const long = table(maps, { where: ({ feet }) => feet > 20 });
  const sizes: unknown[] = [];
  hawser.liveQuery(
    (now) => long.size(now),
    (size) => sizes.push(size),
  );
  for (const [key, feet] of [40, 20, 20, 40].entries())
    await hawser.transact((tx) => maps[key % 2]!.put(tx, key, { feet }));
  await expect.poll(() => sizes).toEqual([0, 1, 2]);

  const now = hawser.snapshot();
  await expect(hawser.transact(() => long.size(now))).rejects.toThrow(/snapshot/);
  await hawser.delete('derived/b', (await hawser.locate('derived/b')).id);
  await expect.poll(() => sizes).toEqual([0, 1, 2, undefined]);
});

test('a live query of a table has no result while an entry is in doubt', async () => {
  const { gateway, hawser, yard, ship } = await ScriptedGateway.start();
  const [all, sizes] = [table([yard, ship]), [] as unknown[]];
  hawser.liveQuery(
    (now) => all.size(now),
    (size) => sizes.push(size),
  );
  for (const [i, change] of [putSlot('a', 'box'), doubtOn('a'), endDoubt].entries()) {
    await gateway.entry(1, 150 + 100 * i, change);
    await gateway.endFrame(200 + 100 * i);
  }

  expect(sizes).toEqual([0, 1, undefined, 1]);
});

test('a table conflicts with a writer of any of its maps, and needs them open whole', async () => {
  const { hawser, maps } = await start('phantoms');
  const all = table(maps);
  await Promise.all(maps.map((map) => hawser.transact((tx) => all.size(tx) === 0 && map.put(tx, 1, { feet: 20 }))));
  expect(all.size(hawser.snapshot())).toBe(1);

  const other = await cluster.connect();
  await other.open('phantoms/a', { ranges: [{ collection: 'boxes', from: 5 }] });
  expect(() => table(maps[0]!).size(other.snapshot())).toThrow(RangeNotOpenError);
});

test('an entry that a function cannot take is named, and is left out only on request', () => {
  const { local, any } = storing({ a: { kg: 'heavy' }, b: { kg: 5 }, c: { kg: 1, eta: {} } });
  const weights = table(any, {
    orderBy: (box) => (box as { eta: Date }).eta,
    sums: { kg: (box) => (box as { kg: number }).kg },
  });

  expect(() => weights.size(local.snapshot)).toThrow(/boxes\/a.*heavy.*skippingUnreadable/);
  expect(weights.unreadable(local.snapshot).map(({ key }) => key)).toEqual(['boxes/a', 'boxes/c']);
  expect(weights.skippingUnreadable().sum(local.snapshot, 'kg')).toBe(5);
  local.run((tx) => (any.put(tx, 'a', { kg: 2 }), any.discard(tx, 'c')));
  expect(weights.sum(local.snapshot, 'kg')).toBe(7);

  expect(() => table([any, any])).toThrow('twice');
  expect(() => table(any, { sortBy: () => 1 } as never)).toThrow('takes only');
  expect(() => weights.page(local.snapshot, 0.5, 1)).toThrow(RangeError);
  expect(() => weights.sum(local.snapshot, 'tons' as never)).toThrow('no sum');
});

test('numbers and times are sorted by value, whatever their types', () => {
  for (const rising of [
    [-1.5, new Decimal('2.50'), 3, 2n ** 60n, '10', '9', null],
    [new Date(1), new Instant(0, 1_000_001), new Date(2)],
  ]) {
    const { local, any } = storing(Object.fromEntries(rising.map((by, i) => [`k${9 - i}`, { by, i }])));
    const rows = table(any, { orderBy: (box) => (box as { by: number }).by }).page(local.snapshot, 0, Infinity);
    expect(rows.map(({ value }) => (value as { i: number }).i)).toEqual(upTo(rising.length));
  }
});

test('a term that leaves a sum leaves no trace', () => {
  const sum = new ExactSum();
  for (const term of [0.1, 1e300, Number.MIN_VALUE, 2n ** 70n, 0.2]) sum.add(term);
  expect(sum.value).toBe(1e300);
  for (const term of [1e300, Number.MIN_VALUE, 2n ** 70n]) sum.add(-term);
  expect(sum.value).toBe(0.1 + 0.2);
});

test.each([1000, 100_000])('a change among %i rows costs a logarithm', (size) => {
  let comparisons = 0;
  const ranking = new Ranking<number>((a, b) => (comparisons++, a - b));
  for (const item of upTo(size)) ranking.add(item);
  for (const item of upTo(size / 2)) ranking.remove(item);

  expect(comparisons / (1.5 * size)).toBeLessThan(2 * Math.log2(size));
  expect(ranking.slice(1, 3)).toEqual([size / 2 + 1, size / 2 + 2]);
});

// journal/bugs/a-table-forgets-pages-that-are-in-use.md
test('each of many pages in use stays the very same array', () => {
  const local = new LocalShare();
  const numbers = local.share.map<number>('numbers', 'integer');
  const starts = Array.from({ length: 100 }, (_, start) => start);
  local.run((tx) => starts.forEach((number) => numbers.put(tx, number, number)));
  const sorted = table(numbers, { orderBy: (number) => number });
  const pages = starts.map((start) => sorted.page(local.snapshot, start, 1));

  local.run((tx) => numbers.put(tx, 100, 100));

  for (const start of starts) expect(sorted.page(local.snapshot, start, 1)).toBe(pages[start]);
});
