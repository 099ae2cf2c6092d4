import { parseDecimal } from './decimal-text.js';
import { Decimal } from './types.js';

export type Numeric = number | bigint | Decimal;

const LONGS_END = 2 ** 63;
const LONG_DIGITS = 19;

export const isNumeric = (value: unknown): value is Numeric =>
  typeof value === 'number' || typeof value === 'bigint' || value instanceof Decimal;

/** Returns the decimal that a number is printed as, which is the one that is read as that number. */
export const decimalOf = (value: number | bigint): Decimal => new Decimal(String(value).toUpperCase());

/**
 * Orders numbers of any type by their exact values, of which none may be NaN. As in the cluster's indexes, a double counts as the digits
 * that it is printed with, unless it is a whole number that a `long` can hold.
 */
export function compareNumbers(a: Numeric, b: Numeric): number {
  const [x, y] = [nearestTo(a), nearestTo(b)];
  if (x !== y) return x < y ? -1 : 1;
  if (typeof a === 'number' && typeof b === 'number') return 0;
  if (typeof a === 'bigint' && typeof b === 'bigint') return Number(a > b) - Number(a < b);
  if (!Number.isFinite(x) && (a === x || b === x)) return a === x ? Math.sign(x) : -Math.sign(x);
  const [p, q] = [significantOf(a), significantOf(b)];
  return (
    p.sign - q.sign || p.sign * (p.magnitude - q.magnitude || Number(p.digits > q.digits) - Number(p.digits < q.digits))
  );
}

/** Returns the one form that all equal numbers have: an integer, or else a double, or else a decimal without trailing zeros. */
export function normalFormOf(value: Numeric): Numeric {
  if (typeof value === 'number') return isLong(value) && !Number.isSafeInteger(value) ? BigInt(value) : value + 0;
  const nearest = nearestTo(value);
  if (compareNumbers(nearest, value) === 0) return normalFormOf(nearest);
  const { sign, digits, magnitude } = significantOf(value);
  const [signed, zeros] = [(sign < 0 ? '-' : '') + digits, magnitude - digits.length];
  const whole = zeros >= 0 && magnitude <= LONG_DIGITS ? BigInt(signed + '0'.repeat(zeros)) : undefined;
  if (whole !== undefined && BigInt.asIntN(64, whole) === whole) return whole;
  return new Decimal(`${signed}E${zeros < 0 ? '' : '+'}${zeros}`);
}

const nearestTo = (value: Numeric): number => Number(value instanceof Decimal ? value.text : value);
const isLong = (value: number): boolean => Number.isInteger(value) && value >= -LONGS_END && value < LONGS_END;

/** The value is the digits after a point, times ten to the power of the magnitude. No power is computed, as an exponent may be huge. */
function significantOf(value: Numeric): { sign: number; digits: string; magnitude: number } {
  const { text } =
    value instanceof Decimal ? value : decimalOf(typeof value === 'number' && isLong(value) ? BigInt(value) : value);
  const { digits, scale } = parseDecimal(text);
  const size = digits.replace('-', '');
  const sign = digits === '0' ? 0 : size === digits ? 1 : -1;
  return { sign, digits: size.replace(/(?<!0)0+$/, ''), magnitude: size.length - scale };
}
