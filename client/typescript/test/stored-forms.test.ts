import { describe, expect, test } from 'vitest';
import { Decimal, Duration, Instant, MappingError, Opaque, type SharedMap, table } from '../src/index.js';
import type { AnyShape } from '../src/values/shape.js';
import { storing } from './support/local-share.js';
import { randomFrom } from './support/random.js';

const SEEDS = Number(process.env.HAWSER_SEEDS ?? 300);
const NULL = new Opaque(Uint8Array.of(0));
const LONG_FEE = new Decimal('19.989999999999998436805981327779591083526611328125');

type Fields = Record<string, unknown>;

function shaping(values: Fields, shape: AnyShape) {
  const stored = storing(values);
  const at = (name: string) => stored.local.share.map(name).withShape(shape) as SharedMap<string, Fields>;
  return {
    ...stored,
    shaped: at('boxes'),
    empty: at('empty'),
    copyIn: (name: string, key: string) => stored.local.share.map(name).get(stored.local.snapshot, key),
  };
}

// journal/bugs/a-typescript-number-takes-another-entrys-digits.md
describe('a number keeps its own digits', () => {
  test('beside a decimal that only rounds to it', () => {
    const { local, shaped, stored } = shaping({ a: { fee: LONG_FEE } }, { fee: 'number' });

    local.run((tx) => shaped.put(tx, 'b', { fee: 19.99 }));
    local.run((tx) => shaped.update(tx, 'a', { set: { fee: 19.99 } }));

    expect(stored()).toEqual({ a: { fee: new Decimal('19.99') }, b: { fee: new Decimal('19.99') } });
  });

  test('and takes no scale from the first entry', () => {
    const { local, shaped, stored } = shaping({ a: { fee: new Decimal('5.000') } }, { fee: 'number' });

    local.run((tx) => shaped.put(tx, 'b', { fee: 5 }));

    expect(stored().b).toEqual({ fee: new Decimal('5') });
  });

  test('and its scale if it is read as a bigint, or a computed update leaves it as it is', () => {
    const { local, shaped, stored } = shaping({ a: { fee: new Decimal('5.00') } }, { fee: 'bigint' });

    local.run((tx) => shaped.put(tx, 'a', { ...shaped.require(tx, 'a') }));
    local.run((tx) => shaped.update(tx, 'a', { max: { fee: 3n } }));

    expect(stored().a).toEqual({ fee: new Decimal('5.00') });
  });
});

test("a float stays one, though the run has read a decimal in another collection's field of that name", () => {
  const { local, shaped, empty, stored } = shaping({ a: { fee: 1.5 } }, { fee: 'number' });
  local.run((tx) => empty.withShape('any').put(tx, 'a', { fee: new Decimal('2.50') }));

  local.run((tx) => shaped.put(tx, 'a', { fee: Number(empty.require(tx, 'a').fee) + 1 }));

  expect(stored().a).toEqual({ fee: 3.5 });
});

// journal/bugs/a-typescript-spread-turns-a-decimal-into-a-float.md
test("a spread of a snapshot's record keeps its decimals and nulls", () => {
  const shape = { fee: 'number', note: 'string?', lifts: ['string'] } as const;
  const { local, shaped, empty, copyIn } = shaping({ a: { fee: new Decimal('12.50'), lifts: NULL } }, shape);
  const shown = shaped.require(local.snapshot, 'a');

  local.run((tx) => empty.put(tx, 'a', { ...shown, note: 'copy' }));

  expect(copyIn('empty', 'a')).toEqual({ fee: new Decimal('12.50'), lifts: null, note: 'copy' });
});

// journal/bugs/typescript-turns-a-java-set-into-a-list.md
describe('a list, a set and a map', () => {
  const kinds = { list: ['a'], set: new Set(['a']), map: new Map([['a', 'a']]) };
  const pairs = Object.keys(kinds).flatMap((from) =>
    Object.keys(kinds).flatMap((to) => (from === to ? [] : [[from, to] as (keyof typeof kinds)[]])),
  );

  test.for(pairs)("do not take each other's place: %s, %s", ([from, to]) => {
    const { local, shaped, stored } = shaping({ a: { tags: kinds[from!] } }, { tags: ['string'] });
    const tags = kinds[to!];

    for (const key of ['a', 'new'])
      expect(() => local.run((tx) => shaped.put(tx, key, { tags }))).toThrow(`a ${to} at '/tags'`);
    expect(() => local.run((tx) => shaped.update(tx, 'a', { set: { tags } }))).toThrow(`has a ${from}`);
    local.run((tx) => shaped.overwrite(tx, 'a', { tags }));
    expect(stored()).toEqual({ a: { tags } });
  });

  test('may become another of them in another collection', () => {
    const { local, shaped, empty, copyIn } = shaping({ a: { tags: new Set(['a']) } }, { tags: ['string'] });

    local.run((tx) => empty.put(tx, 'a', { tags: [...(shaped.require(tx, 'a').tags as Set<string>)] }));

    expect(copyIn('empty', 'a')).toEqual({ tags: ['a'] });
  });

  test('may lie inside each other', () => {
    const tags = [new Set(['a'])];
    const { local, shaped } = shaping({ a: { tags } }, { tags: [['string']] });

    local.run((tx) => shaped.put(tx, 'b', { tags }));

    expect(() => local.run((tx) => shaped.put(tx, 'a', { tags: [['a']] }))).toThrow("a list at '/tags/'");
  });

  test('and only a map fits a shape with keys', () => {
    const { local, shaped, empty } = shaping({ a: { tags: ['a'] } }, { tags: ['string', 'string'] });

    expect(() => shaped.get(local.snapshot, 'a')).toThrow(MappingError);
    expect(() => local.run((tx) => empty.put(tx, 'a', { tags: ['a'] }))).toThrow('a map');
  });
});

// journal/bugs/a-json-copy-into-an-empty-collection-changes-types.md
test.for([new Instant(5, 6), new Date(0), new Duration(90, 5e8)])(
  'the text of %s needs a shape, unless its collection shows that text is meant',
  (time) => {
    const { local, boxes, stored } = storing({});
    const text: unknown = JSON.parse(JSON.stringify(time));

    expect(() => local.run((tx) => boxes.put(tx, 'a', text))).toThrow("withShape('string')");
    expect(() => local.run((tx) => local.share.queue('log').append(tx, [text]))).toThrow(MappingError);
    local.run((tx) => boxes.withShape('string').put(tx, 'a', text as string));
    local.run((tx) => boxes.put(tx, 'b', text));
    expect(stored()).toEqual({ a: text, b: text });
  },
);

// journal/bugs/an-integer-add-overflows-unnoticed-in-typescript.md
test.for([1.5, 2 ** 60, new Decimal('1.5')])('%s is not read as an integer', (lifts) => {
  const { local, shaped } = shaping({ a: { lifts } }, { lifts: 'integer' });

  expect(() => shaped.get(local.snapshot, 'a')).toThrow(MappingError);
});

describe('generated numbers', () => {
  const SCALE = 30;
  const CENTRES = [0n, 1n, 1999n, 2n ** 53n, 10n ** 18n, 2n ** 63n - 2n, 10n ** 22n];
  const ONE = 10n ** BigInt(SCALE);

  /** Draws a number near one of a few edges in any form that holds it, with its exact value in units of 10^-30. */
  function draw(random: (below: number) => number): { units: bigint; value: number | bigint | Decimal } {
    const step = [0n, 1n, ONE / 100n, ONE / 2n, ONE][random(5)]!;
    const units = (random(3) ? 1n : -1n) * (CENTRES[random(CENTRES.length)]! * ONE + BigInt(random(3)) * step);
    const zeros = BigInt(random(SCALE + 3));
    const isShorter = units % 10n ** zeros === 0n;
    const [digits, exponent] = isShorter ? [units / 10n ** zeros, Number(zeros) - SCALE] : [units, -SCALE];
    const decimal = new Decimal(`${digits}E${exponent < 0 ? '' : '+'}${exponent}`);
    const [whole, double] = [units / ONE, Number(decimal.text)];
    const forms: (number | bigint | Decimal)[] = [decimal];
    if (units % ONE === 0n && BigInt.asIntN(64, whole) === whole) forms.push(whole);
    // Beyond the longs, a double counts as it is printed, and 2^63 is not printed exactly.
    if (
      double !== 2 ** 63 &&
      (Math.abs(double) < 1e4 ? units % (ONE / 100n) === 0n : BigInt(Math.round(double)) * ONE === units)
    )
      forms.push(double);
    return { units, value: forms[random(forms.length)]! };
  }

  // journal/bugs/a-typescript-table-sorts-decimals-as-doubles.md
  // journal/bugs/a-typescript-index-misses-a-large-whole-number.md
  test('are sorted and found by their exact values', () => {
    for (let seed = 1; seed <= SEEDS; seed++) {
      const random = randomFrom(seed);
      const drawn = Array.from({ length: 20 }, (_, i) => ({ key: `k${10 + i}`, ...draw(random) }));
      const sorted = [...drawn].sort((a, b) => Math.sign(Number(a.units - b.units)));
      const distinct = sorted.filter(({ units }, i) => units !== sorted[i + 1]?.units).map(({ value }) => value);
      const { local, any } = storing(Object.fromEntries(drawn.map(({ key, value }) => [key, value])));
      const [rows, index] = [table(any, { orderBy: (value) => value as Decimal }), any.index((value) => value)];
      const inSet = storing({ a: new Set([...distinct].reverse()) }).stored().a as Set<unknown>;

      const listed = rows.page(local.snapshot, 0, 20).map(({ key }) => key);
      expect(listed, `seed ${seed}`).toEqual(sorted.map(({ key }) => key));
      expect(Array.from(inSet, String), `seed ${seed}`).toEqual(distinct.map(String));
      for (const { units, value } of drawn) {
        const equal = drawn.filter((other) => other.units === units).map(({ key }) => key);
        expect([...index.find(local.snapshot, value).keys()], `seed ${seed}`).toEqual(equal);
      }
    }
  });

  test('and other stored forms survive each way of copying, or the copy is refused', () => {
    let copies = 0;
    for (let seed = 1; seed <= SEEDS; seed++) {
      const random = randomFrom(seed);
      const pick = <T>(...choices: T[]) => choices[random(choices.length)]!;
      const fee = () => pick(LONG_FEE, ...['19.99', '5.00', '5', '12.50', '1E+3'].map((text) => new Decimal(text)));
      const tags = pick<unknown>(['a'], new Set(['a']), new Map([['a', 'a']]));
      const box = () => ({ fee: pick<unknown>(5, fee(), fee()), lid: { fee: fee() }, tags: pick(tags, NULL) });
      const type = pick('number', 'bigint', 'decimal');
      const shape = { fee: type, lid: { fee: type }, tags: ['string'], note: 'string?' } as const;
      const { local, shaped, empty, copyIn } = shaping({ a: box(), b: box() }, shape);
      const [target, key] = [pick(shaped, empty), pick('b', 'c')];
      const original = copyIn('boxes', 'b') as { fee: unknown };
      const asList = random(4) === 0 && target === shaped;

      try {
        local.run((tx) => {
          const read = shaped.require(pick(tx, tx.unchecked()), 'b');
          const edit = { note: 'copy', ...(asList && read.tags !== null && key === 'b' && { tags: ['a'] }) };
          const lid = { ...(read.lid as Fields) };
          target.put(tx, key, random(3) ? { ...read, lid, ...edit } : Object.assign(read, edit));
        });
      } catch (refusal) {
        expect(refusal, `seed ${seed}`).toBeInstanceOf(MappingError);
        continue;
      }

      copies++;
      const copy = copyIn(target.name, key) as Fields;
      // Every reader of a decimal takes an integer, so that may become one.
      const fees = original.fee === 5 ? [5, new Decimal('5'), new Decimal('5.00')] : [original.fee];
      expect(fees, `seed ${seed}`).toContainEqual(copy.fee);
      expect(copy, `seed ${seed}`).toEqual({ ...original, fee: copy.fee, note: 'copy' });
    }
    expect(copies).toBeGreaterThan(SEEDS / 3);
  });
});
