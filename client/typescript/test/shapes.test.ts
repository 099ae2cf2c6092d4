import { describe, expect, expectTypeOf, test } from 'vitest';
import { Decimal, Instant, MappingError, type Shape, type Shaped, type Transaction } from '../src/index.js';
import { LocalShare, storing } from './support/local-share.js';

test("a value's type follows from its shape, and a declared type holds its shape to it", () => {
  const { share } = new LocalShare();
  const CALL = {
    vessel: 'string',
    eta: 'instant?',
    lifts: [{ count: 'number' }],
    fees: ['string', 'decimal'],
  } as const;
  type Call = { vessel: string; eta?: Instant | null; lifts: { count: number }[]; fees: Map<string, Decimal> };

  expectTypeOf<Shaped<typeof CALL>>().toEqualTypeOf<Call>();
  expectTypeOf(share.map('calls').withShape(CALL).require).returns.toEqualTypeOf<Call>();
  expectTypeOf(share.queue('log').withShape({ ok: 'boolean' }).take).returns.toEqualTypeOf<{ ok: boolean }>();
  expectTypeOf(share.list<{ state: 'in' }>('a').withShape({ state: 'string' }).get).returns.toEqualTypeOf<
    { state: 'in' } | undefined
  >();
  expectTypeOf<{ kg: 'number' }>().not.toExtend<Shape<{ kg?: number }>>();
  expectTypeOf<{ kg: 'number?' }>().not.toExtend<Shape<{ kg: number }>>();
  expectTypeOf<{ note: 'string' }>().not.toExtend<Shape<{ note?: string }>>();
  expectTypeOf<{ note: 'string?' }>().toExtend<Shape<{ note?: string }>>();
  // @ts-expect-error The type has no such field.
  share.map<{ kg: number }>('boxes').withShape({ kg: 'number', note: 'string' });
  // @ts-expect-error There is no such scalar.
  expect(() => share.map('boxes').withShape({ kg: 'int' })).toThrow('is no shape');
});

describe('without a shape', () => {
  const call = {
    eta: new Instant(5),
    fees: new Map([['port', new Decimal('1.0')]]),
    'gross kg': 2n ** 60n,
    lifts: [{ count: 1 }],
  };
  const SHAPE = `{ eta: 'instant', fees: ['string', 'decimal'], "gross kg": 'bigint', lifts: [{ count: 'number' }], note: 'string?' }`;
  const start = () => {
    const { local, boxes, stored } = storing({ a: call, b: { ...call, note: 'late' } });
    const [jobs, plan] = [local.share.queue('jobs'), local.share.list('plan')];
    for (const value of [call, { ...call, note: 'late' }])
      local.run(
        (tx) => (
          jobs.withShape('any').append(tx, value),
          plan.withShape('any').append(tx, `${plan.size(tx)}${'note' in value}`, value)
        ),
      );
    return { local, boxes, jobs, plan, stored };
  };

  test.for<[string, (tx: Transaction, use: ReturnType<typeof start>) => unknown]>([
    ['put', (tx, { boxes }) => boxes.put(tx, 'c', call)],
    ['put of a copy by JSON', (tx, { boxes }) => boxes.put(tx, 'c', { ...call, eta: `${call.eta}` })],
    ['put of text', (tx, { boxes }) => boxes.put(tx, 'a', 'gone')],
    ['overwrite', (tx, { boxes }) => boxes.overwrite(tx, 'a', call)],
    ['update', (tx, { boxes }) => boxes.update(tx, 'a', { set: { note: 'early' } })],
    ['computed update', (tx, { boxes }) => boxes.update(tx, 'a', { add: { 'gross kg': 1 } })],
    ['delete', (tx, { boxes }) => boxes.delete(tx, 'a')],
    ['append', (tx, { jobs }) => jobs.append(tx, call)],
    ['poll', (tx, { jobs }) => jobs.poll(tx)],
    ['insert', (tx, { plan }) => plan.append(tx, 'c', call)],
    ['remove', (tx, { plan }) => plan.remove(tx, '0false')],
  ])('a %s is refused, with the shape to write', ([, write]) => {
    const use = start();

    expect(() => use.local.run((tx) => write(tx, use))).toThrow(`Add .withShape(${SHAPE}) to`);
  });

  test('records can be read, moved and discarded, and other values written and deleted', () => {
    const { local, boxes, stored } = start();

    local.run(
      (tx) => (
        boxes.moveTo(tx, 'a', boxes, 'c'),
        boxes.discard(tx, 'b'),
        boxes.put(tx, 'd', ['x']),
        boxes.put(tx, 'e', 1)
      ),
    );
    local.run((tx) => boxes.delete(tx, 'e'));

    expect(stored()).toEqual({ c: call, d: ['x'] });
  });

  test("a map's keys that are records need one too", () => {
    const { local, any } = storing({});

    expect(() =>
      local.run((tx) =>
        any.withShape<readonly ['string']>(['string']).put(tx, 'a', new Map([[{ row: 1 }, 'aft']]) as never),
      ),
    ).toThrow(".withShape([{ row: 'number' }, 'string'])");
  });
});

// journal/bugs/a-json-copy-into-an-empty-collection-changes-types.md
test('a copy by JSON cannot turn an instant into text, even in an empty collection and a later transaction', () => {
  const { local, stored } = storing({ a: { eta: new Instant(5) } });
  const [copy, archive] = [JSON.parse(JSON.stringify(stored().a)), local.share.map('archive')];

  expect(() => local.run((tx) => archive.put(tx, 'a', copy))).toThrow('only with a shape');
  expect(() => local.run((tx) => archive.withShape({ eta: 'instant' }).put(tx, 'a', copy))).toThrow(
    "instant at '/eta'",
  );
});

// journal/bugs/a-misspelt-typescript-field-reads-as-missing.md
describe('a misspelt field', () => {
  test('is refused in a shape, where it would hide a number', () => {
    const { local, boxes } = storing({ a: { weightKg: 21_000 }, b: {} });

    const read = (key: string, wieghtKg: 'number' | 'number?') => () =>
      boxes.withShape({ wieghtKg }).get(local.snapshot, key);

    expect(read('a', 'number')).toThrow(MappingError);
    expect(read('a', 'number')).toThrow("lacks 'wieghtKg', and has 'weightKg'");
    expect(read('a', 'number?')).not.toThrow();
    expect(read('b', 'number')).not.toThrow();
  });

  test.for<object>([{ set: { kq: 2 } }, { set: { kq: null } }, { onlyIf: { kq: null } }, { set: { lid: { kq: 2 } } }])(
    'is refused in the update %j',
    (update) => {
      const { local, boxes } = storing({ a: { kg: 1 } });
      const shaped = boxes.withShape({ kg: 'number', lid: { kg: 'number?' } });

      expect(() => local.run((tx) => shaped.update(tx, 'a', update))).toThrow("has no field 'kq'");
    },
  );

  test.for(['put', 'overwrite'] as const)('is refused in a %s', (write) => {
    const { local, boxes } = storing({});

    expect(() => local.run((tx) => boxes.withShape({ kg: 'number' })[write](tx, 'a', { kq: 2 } as never))).toThrow(
      "has no field 'kq'",
    );
  });
});

test.for<[object, string]>([
  [{ kg: '2' }, "number at '/kg', but the value has string"],
  [{ kg: 2n ** 60n }, 'cannot hold 1152921504606846976'],
  [{ id: 1.5 }, 'cannot hold 1.5'],
  [{ lifts: 1.5 }, "integer at '/lifts', which cannot hold 1.5"],
  [{ kg: null }, "declare it 'number?'"],
])('no write stores what its shape could not read: %o', ([set, complaint]) => {
  const { local, boxes } = storing({ a: { kg: 1, id: 1, lifts: 1, owner: 'Ada' } });
  const shaped = boxes.withShape({ kg: 'number', id: 'bigint', lifts: 'integer' });

  expect(() => local.run((tx) => shaped.update(tx, 'a', { set }))).toThrow(complaint);
  expect(() => local.run((tx) => shaped.put(tx, 'a', { ...shaped.require(tx, 'a'), ...set }))).toThrow(complaint);
});
