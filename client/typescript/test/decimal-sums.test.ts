import { expect, test } from 'vitest';
import { Decimal, field } from '../src/index.js';
import { storing } from './support/local-share.js';

function updated(fee: string, update: object): unknown {
  const { local, boxes, stored } = storing({ a: { fee: new Decimal(fee) } });
  const shaped = boxes.withShape({ fee: 'number' });
  local.run((tx) => shaped.update(tx, 'a', update));
  expect(shaped.require(local.snapshot, 'a').fee).toBeTypeOf('number');
  return (stored().a as { fee: Decimal }).fee;
}

// journal/bugs/typescript-adds-to-a-decimal-in-binary.md
test('an update of a decimal that is read as a number computes with the digits as they are printed', () => {
  expect(updated('0.10', { add: { fee: 0.2 } })).toEqual(new Decimal('0.3'));
  expect(updated('1.10', { set: { fee: field('fee').times(3).minus(0.1) } })).toEqual(new Decimal('3.2'));
  for (let cents = -500; cents < 50_000; cents += 137) {
    const sum = updated((cents / 100).toFixed(2), { add: { fee: 19.99 } });
    expect(sum).toEqual(new Decimal(String((cents + 1999) / 100)));
  }
});

// journal/bugs/a-typescript-update-stores-a-rounded-decimal.md
test.for([
  ['100.1', { add: { fee: 1 / 3 } }],
  ['98765432.19', { set: { fee: field('fee').times(1.08253179) } }],
  ['1234567890.12', { add: { fee: 0.00000001 } }],
  ['9000000000000000', { add: { fee: 0.25 } }],
  ['9000000000000000', { set: { fee: field('fee').plus(0.25).minus(9e15) } }],
] as const)('and is refused if the result has more digits than that program can read: %s', ([fee, update]) => {
  expect(() => updated(fee, update)).toThrow('does not fit a number');
});

test('so whatever it stores is exact', () => {
  for (let size = 0; size <= 15; size++) {
    for (let places = 1; places <= 20; places++) {
      const [whole, fraction] = ['1234567890123456'.slice(0, size + 1), '7'.padStart(places, '0')];
      const exact = `${whole}.${fraction}`;
      const add = () => updated(whole, { add: { fee: Number(`0.${fraction}`) } });

      if (String(Number(exact)) === exact) expect(add()).toEqual(new Decimal(exact));
      else expect(add).toThrow('does not fit a number');
    }
  }
});

test('a float in the same update is computed as a float', () => {
  const { local, boxes, stored } = storing({ a: { fee: new Decimal('0.10'), kg: 0.1, share: 0.5 } });
  const shaped = boxes.withShape({ fee: 'number', kg: 'number', share: 'number' });

  local.run((tx) =>
    shaped.update(tx, 'a', { add: { fee: 0.2, kg: 0.2 }, set: { share: field('share').times(1 / 3) } }),
  );

  expect(stored().a).toEqual({ fee: new Decimal('0.3'), kg: 0.1 + 0.2, share: 0.5 * (1 / 3) });
});
