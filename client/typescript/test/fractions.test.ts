import { describe, expect, test } from 'vitest';
import { Decimal, field, Opaque, type SharedMap, type Transaction } from '../src/index.js';
import type { AnyShape } from '../src/values/shape.js';
import { useCluster } from './support/cluster.js';

// journal/bugs/typescript-stores-a-float-where-the-first-entry-has-a-decimal.md
const cluster = useCluster('plain');

type Fields = Record<string, unknown>;
type Orders = SharedMap<string, Fields>;
type Write = (tx: Transaction, orders: Orders) => unknown;

const NULL = new Opaque(Uint8Array.of(0));
const SHAPE = { total: 'number?', items: [{ price: 'number' }], rates: ['number'] } as const;
const EMPTY = { items: [], rates: [] };

const putting =
  (part: Fields, key = 'b'): Write =>
  (tx, orders) =>
    orders.put(tx, key, { ...orders.require(tx, 'b'), ...part });
const updating =
  (update: object): Write =>
  (tx, orders) =>
    orders.update(tx, 'b', update);

let shares = 0;

/** Returns the last entry of a map that had these values, after a write by a program that reads their decimals as numbers. */
async function lastAfter(how: string, values: Fields, shape: AnyShape, write: Write): Promise<unknown> {
  const [newer, older] = [await cluster.connect(), await cluster.connect()];
  const name = `fractions/${shares++}`;
  const all = (await newer.create(name)).map('orders').withShape('any');
  await newer.transact((tx) => Object.entries(values).forEach(([key, value]) => all.put(tx, key, value)));
  const share = await (how === 'unopened'
    ? older.remote(name)
    : older.open(name, how === 'open' ? {} : { ranges: [{ collection: 'orders', from: 'b' }] }));
  await older.transact((tx) => void write(tx, share.map('orders').withShape(shape) as Orders));
  return newer.transact((tx) => all.get(tx, 'c') ?? all.get(tx, 'b'));
}

describe.for(['open', 'partly open', 'unopened'])('in a share that is %s, a fraction', (how) => {
  describe.for([
    ['decimal', new Decimal('1.50'), new Decimal('0.5')],
    ['float', 1.5, 0.5],
  ] as const)("takes the first entry's %s", ([, first, half]) => {
    const a = { total: first, items: [{ price: first }], rates: [first] };
    const items = [{ price: 0.5 }];
    const cases: [string, Fields, Write, Fields][] = [
      ['in a first item that is put', {}, putting({ items }), { items: [{ price: half }] }],
      ['in a first item that is set', {}, updating({ set: { items } }), { items: [{ price: half }] }],
      ['in a list, after a whole number', {}, putting({ rates: [2, 0.5] }), { rates: [2, half] }],
      ['when it is put over an integer', { total: 5 }, putting({ total: 0.5 }), { total: half }],
      ['when it is set over an integer', { total: 5 }, updating({ set: { total: 0.5 } }), { total: half }],
      [
        'when it is computed from an integer',
        { total: 5 },
        updating({ set: { total: field('total').minus(4.5) } }),
        { total: half },
      ],
      ['when it is set over a null', { total: NULL }, updating({ set: { total: 0.5 } }), { total: half }],
      ['in a copy under a new key', {}, putting({ total: 0.5 }, 'c'), { total: half }],
    ];

    test.for(cases)('%s', async ([, before, write, after]) => {
      expect(await lastAfter(how, { a, b: { ...EMPTY, ...before } }, SHAPE, write)).toEqual({ ...EMPTY, ...after });
    });

    test("in a member that replaces another member's float", async () => {
      const shape = { $type: { Fee: { amount: 'number' }, Load: { amount: 'number' } } } as const;
      const values = { a: { $type: 'Fee', amount: first }, b: { $type: 'Load', amount: 1.5 } };

      expect(await lastAfter(how, values, shape, putting({ $type: 'Fee', amount: 0.5 }))).toEqual({
        $type: 'Fee',
        amount: half,
      });
    });
  });
});

async function addsDecimal(how: string): Promise<void> {
  const values = { a: { total: new Decimal('1.50') }, b: { total: 5 } };

  const last = await lastAfter(how, values, { total: 'number' }, updating({ add: { total: 0.5 } }));

  expect(last).toEqual({ total: new Decimal('5.5') });
}

test.for(['open', 'partly open'])('a fraction that is added to an integer is a decimal: %s', addsDecimal);

// journal/bugs/typescript-stores-a-float-where-the-first-entry-has-a-decimal.md
test.fails('a fraction that is added to an integer is a decimal: unopened', () => addsDecimal('unopened'));

const afterAnEditOfB = (total: number, values: Fields) =>
  lastAfter('open', values, { total: 'number', note: 'string?' }, (tx, orders) => {
    putting({ total })(tx, orders);
    orders.put(tx, 'c', { ...orders.require(tx, 'c'), note: 'seen' });
  });

test('an entry keeps its float or decimal beside an edit of one that has the same', async () => {
  for (const total of [2.5, new Decimal('2.50')]) {
    expect(await afterAnEditOfB(0.25, { a: { total }, b: { total }, c: { total } })).toEqual({ total, note: 'seen' });
  }
});

// journal/bugs/typescript-mixes-up-the-numbers-of-one-transaction.md
test.fails('and keeps its float after a fraction has made a decimal of an integer', async () => {
  const values = { a: { total: new Decimal('1.50') }, b: { total: 5 }, c: { total: 2.5 } };

  expect(await afterAnEditOfB(0.25, values)).toEqual({ total: 2.5, note: 'seen' });
});

// journal/bugs/typescript-mixes-up-the-numbers-of-one-transaction.md
test.fails('and keeps its decimal after an integer has been written', async () => {
  const total = new Decimal('2.50');

  expect(await afterAnEditOfB(3, { b: { total: 5 }, c: { total } })).toEqual({ total, note: 'seen' });
});
