import { expect, test } from 'vitest';
import { Decimal, type ReadContext, type Snapshot, type Transaction } from '../src/index.js';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('plain');

interface Box {
  owner?: string;
  size: { feet: number };
}

async function start(name: string) {
  const hawser = await cluster.connect();
  return {
    hawser,
    boxes: (await hawser.create(name))
      .map<Box>('boxes', 'integer')
      .withShape({ owner: 'string?', size: { feet: 'number' } }),
  };
}

test('an index agrees with a scan, in any earlier snapshot and amid the writes of a transaction', async () => {
  const { hawser, boxes } = await start('random');
  const index = boxes.index(({ owner, size }) => (owner ? [owner, size.feet] : undefined));
  let seed = 1;
  const random = (bound: number) => (seed = (seed * 48271) % 0x7fffffff) % bound;
  let matches = 0;
  const compare = (context: ReadContext) => {
    const [owner, feet] = [['a', 'b'][random(2)]!, random(2)];
    const scanned = [...boxes.scan(context)].filter(([, box]) => box.owner === owner && box.size.feet === feet);
    expect([...index.find(context, [owner, feet])]).toEqual(scanned);
    expect(index.findAny(context, [owner, feet])).toEqual(scanned[0]);
    matches += scanned.length;
  };

  const snapshots: Snapshot[] = [];
  for (let round = 0; round < 100; round++) {
    await hawser.transact((tx) => {
      boxes.overwrite(tx, random(30), { owner: ['a', 'b'][random(3)], size: { feet: random(2) } });
      if (random(3) === 0) boxes.delete(tx, random(30));
      compare(tx);
    });
    snapshots.push(hawser.snapshot());
    compare(snapshots[random(snapshots.length)]!);
  }
  expect(matches).toBeGreaterThan(200);
});

test('a miss conflicts with a rival that adds a match, and a hit does not', async () => {
  const { hawser, boxes } = await start('phantoms');
  const byOwner = boxes.index((box) => box.owner);
  const claim = (key: number, owner: string) => (tx: Transaction) => {
    if (!byOwner.findAny(tx, owner)) boxes.put(tx, key, { owner, size: { feet: 20 } });
  };

  await Promise.all([1, 2, 3].map((key) => hawser.transact(claim(key, 'a'))));
  expect(boxes.size(hawser.snapshot())).toBe(1);

  const [, hit] = await Promise.all([hawser.transact(claim(4, 'b')), hawser.tryTransact(claim(5, 'a'))]);
  expect(hit).toMatchObject({ status: 'committed', runs: 1 });
});

// journal/bugs/a-typescript-index-says-none-beside-an-unreadable-entry.md
test('an entry for which the function throws is named, and is left out only on request, until it is repaired', async () => {
  const { hawser, boxes } = await start('unreadable');
  const [bySize, long] = [boxes.index((box) => box.size.feet), boxes.filter((box) => box.size.feet > 20)];
  await hawser.transact((tx) => (boxes.put(tx, 1, {} as Box), boxes.put(tx, 2, { size: { feet: 40 } })));
  const now = hawser.snapshot();

  for (const look of [() => bySize.find(now, 40), () => bySize.findAny(now, 20), () => long.entries(now)])
    expect(look).toThrow(/unreadable:boxes\/1.*feet.*skippingUnreadable/);
  await expect(hawser.transact((tx) => long.entries(tx))).rejects.toThrow('skippingUnreadable');
  expect(bySize.findAny(now, 40)?.[0]).toBe(2);
  expect([...bySize.skippingUnreadable().find(now, 40).keys()]).toEqual([2]);
  expect([...long.skippingUnreadable().entries(now).keys()]).toEqual([2]);
  expect(bySize.unreadable(now).get(1)?.message).toMatch(/unreadable:boxes\/1.*feet/);

  await hawser.transact((tx) => boxes.put(tx, 1, { size: { feet: 40 } }));
  expect([...bySize.find(hawser.snapshot(), 40).keys()]).toEqual([1, 2]);
  expect(bySize.unreadable(hawser.snapshot()).size).toBe(0);
});

test('a number is one attribute whatever its type and scale', async () => {
  const hawser = await cluster.connect();
  const weights = (await hawser.create('by-value')).map<{ kg: Decimal }>('weights').withShape('any');
  const texts = ['5', '5.00', '50', '0.10', '0.100000000000000000010'];
  await hawser.transact((tx) => texts.forEach((text) => weights.put(tx, text, { kg: new Decimal(text) })));
  const index = weights.index<unknown>(({ kg }) => [{ kg }]);
  const find = (kg: unknown) => [...index.find(hawser.snapshot(), [{ kg }]).keys()];

  expect(find(5)).toEqual(['5', '5.00']);
  expect(find(0.1)).toEqual(['0.10']);
  expect(find(new Decimal('0.10000000000000000001'))).toEqual(['0.100000000000000000010']);
});
