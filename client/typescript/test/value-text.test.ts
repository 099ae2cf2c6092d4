import { expect, test } from 'vitest';
import { Decimal, Duration, Instant, Uuid } from '../src/index.js';
import { layoutOf } from '../src/values/shape.js';
import { decodeValue, encodeValue } from '../src/values/values.js';

test.each([
  [new Instant(1_800_000_000), '2027-01-15T08:00:00Z'],
  [new Instant(1_800_000_000, 120_000_000), '2027-01-15T08:00:00.12Z'],
  [new Instant(-1, 5), '1969-12-31T23:59:59.000000005Z'],
  [new Instant(31_556_889_864_403_199n), 'PT31556889864403199S since 1970'],
  [new Duration(90), 'PT90S'],
  [new Duration(-1, 500_000_000), 'PT-0.5S'],
  [new Duration(-2), 'PT-2S'],
  [new Decimal('12.50'), '12.50'],
  [new Uuid('123e4567-e89b-12d3-a456-426614174000'), '123e4567-e89b-12d3-a456-426614174000'],
])('%o is %s as text and in JSON', (value, text) => {
  expect(`${value}`).toBe(text);
  expect(JSON.stringify(value)).toBe(`"${text}"`);
});

/** Returns a decimal as a program reads it that still declares its field a number. */
const widened = (text: string) => decodeValue(encodeValue(new Decimal(text))) as number;

test('a number that has been widened to a decimal still adds up, or fails if it does not fit', () => {
  expect(['5', '12.50', '-1E+3', '0.00'].map((text) => widened(text) + 1)).toEqual([6, 13.5, -999, 1]);
  for (const text of ['9007199254740993', '1E+400', '1E-400']) expect(() => widened(text) + 1).toThrow(RangeError);
});

test('with a shape, it is read as a number', () => {
  expect(decodeValue(encodeValue(new Decimal('5')), layoutOf('number'))).toBe(5);
});
