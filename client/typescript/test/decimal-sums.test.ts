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

test('and stores no more digits than that program can read', () => {
  expect(updated('100.1', { add: { fee: 1 / 3 } })).toEqual(new Decimal('100.43333333333334'));
});
