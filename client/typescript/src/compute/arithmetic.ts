import { narrowed } from '../kernel/writer.js';
import { formatDecimal, parseDecimal } from '../values/decimal-text.js';
import { compareNumbers, decimalOf } from '../values/numbers.js';
import { Decimal, Duration, Instant, INSTANT_SECONDS, revived } from '../values/types.js';
import { isA } from '../values/values.js';
import type { Operator, Relation } from './expression.js';

// This is a leader's arithmetic. A transaction needs it to see its own updates, and to tell why one was denied.

interface Exact {
  readonly kind: 'integer' | 'decimal' | 'instant' | 'duration';
  /** A decimal's digits, or a time's nanoseconds. */
  readonly units: bigint;
  readonly scale: number;
}

/** A number is a double. */
export type Quantity = Exact | number;

const BILLION = 1_000_000_000n;
const MAX_DIGITS = 64;

/** Each kind's units lie from the first number up to, and not including, the second. */
const RANGES = {
  integer: [-(2n ** 63n), 2n ** 63n],
  decimal: [1n - 10n ** BigInt(MAX_DIGITS), 10n ** BigInt(MAX_DIGITS)],
  instant: [INSTANT_SECONDS.from * BILLION, INSTANT_SECONDS.to * BILLION],
  duration: [-(2n ** 63n) * BILLION, 2n ** 63n * BILLION],
} as const;

/** What arithmetic on times gives. */
const TIMES: Readonly<Record<string, Exact['kind']>> = {
  'instant plus duration': 'instant',
  'duration plus instant': 'instant',
  'instant minus duration': 'instant',
  'instant minus instant': 'duration',
  'duration plus duration': 'duration',
  'duration minus duration': 'duration',
  'duration times integer': 'duration',
  'integer times duration': 'duration',
};

const exact = (kind: Exact['kind'], units: bigint, scale = 0): Exact => ({ kind, units, scale });

export const kindOf = (value: Quantity): Exact['kind'] | 'double' =>
  typeof value === 'number' ? 'double' : value.kind;

function fits(value: Quantity): boolean {
  if (typeof value === 'number') return Number.isFinite(value);
  const [from, to] = RANGES[value.kind];
  return from <= value.units && value.units < to && Math.abs(value.scale) <= MAX_DIGITS;
}

/** Takes a value as a program has it. */
export function toQuantity(given: unknown): Quantity {
  const quantity = parse(isA<Date>('Date', given) ? Instant.fromDate(given) : revived(given));
  if (quantity !== undefined && fits(quantity)) return quantity;
  throw new TypeError(`${String(given)} is no finite number, decimal of up to 64 digits, instant or duration`);
}

function parse(value: unknown): Quantity | undefined {
  if (typeof value === 'bigint') return exact('integer', value);
  if (typeof value === 'number') return Number.isSafeInteger(value) ? exact('integer', BigInt(value)) : value;
  if (value instanceof Instant || value instanceof Duration) {
    return exact(
      value instanceof Instant ? 'instant' : 'duration',
      BigInt(value.seconds) * BILLION + BigInt(value.nanos),
    );
  }
  if (!(value instanceof Decimal)) return undefined;
  const { digits, scale } = parseDecimal(value.text);
  return exact('decimal', BigInt(digits), scale);
}

export function fromQuantity(value: Quantity): number | bigint | Decimal | Instant | Duration {
  if (typeof value === 'number') return value;
  if (value.kind === 'integer') return narrowed(value.units);
  if (value.kind === 'decimal') return new Decimal(formatDecimal({ digits: String(value.units), scale: value.scale }));
  const nanos = ((value.units % BILLION) + BILLION) % BILLION;
  return new (value.kind === 'instant' ? Instant : Duration)(narrowed((value.units - nanos) / BILLION), Number(nanos));
}

/** Makes an integer a double or a decimal, if that is wanted. */
export function widened(value: Quantity, wanted: string): Quantity {
  if (typeof value === 'number' || value.kind !== 'integer') return value;
  if (wanted === 'double') return Number(value.units);
  return wanted === 'decimal' ? exact(wanted, value.units) : value;
}

const alike = (a: Quantity, b: Quantity) => [widened(a, kindOf(b)), widened(b, kindOf(a))] as const;
const unitsAt = (scale: number, value: Exact) => value.units * 10n ** BigInt(scale - value.scale);
const show = (value: Quantity | null) => String(value === null ? null : fromQuantity(value));

/** In decimal, doubles count as the digits that they are printed with, and the result must be printed with its exact digits too. */
export function apply(
  operator: Operator,
  left: Quantity | null,
  right: Quantity | null,
  inDecimal = false,
): Quantity | null {
  const describe = () => `${show(left)} ${operator} ${show(right)}`;
  const chooses = operator === 'max' || operator === 'min' || operator === 'orElse';
  if (left === null || right === null) {
    if (chooses) return left ?? right;
    throw new TypeError(`${describe()} has no value. Use orElse on a field that may be missing`);
  }
  const [a, b] = alike(left, right);
  if (chooses) {
    const order = compare(left, right);
    const choosesLeft = operator === 'orElse' || (operator === 'max' ? order >= 0 : order <= 0);
    const [chosen, wide] = choosesLeft ? [left, a] : [right, b];
    // An integer that no double can hold stays as it is.
    return compare(chosen, wide) === 0 ? wide : chosen;
  }
  const result =
    inDecimal && typeof a === 'number' && typeof b === 'number'
      ? calculateInDecimal(operator, a, b)
      : calculate(operator, a, b);
  if (!fits(result)) throw new RangeError(`${describe()} overflows`);
  return result;
}

function calculateInDecimal(operator: Operator, left: number, right: number): number {
  const result = fromQuantity(calculate(operator, parse(decimalOf(left))!, parse(decimalOf(right))!)) as Decimal;
  const nearest = Number(result.text);
  if (!Number.isFinite(nearest) || compareNumbers(decimalOf(nearest), result) === 0) return nearest;
  throw new RangeError(
    `${left} ${operator} ${right} is ${result.text}, which does not fit a number. Declare the field 'decimal', or set a value that you have rounded`,
  );
}

function calculate(operator: Operator, left: Quantity, right: Quantity): Quantity {
  if (typeof left === 'number' && typeof right === 'number') {
    return operator === 'times' ? left * right : left + (operator === 'plus' ? right : -right);
  }
  // A whole double can multiply a duration.
  const [a, b] = [left, right].map((value) => (typeof value === 'number' ? parse(value) : value));
  if (typeof a === 'object' && typeof b === 'object') {
    const areNumbers = kindOf(left) === kindOf(right) && (a.kind === 'integer' || a.kind === 'decimal');
    const kind = areNumbers ? a.kind : TIMES[`${a.kind} ${operator} ${b.kind}`];
    const scale = Math.max(a.scale, b.scale);
    if (kind && operator === 'times') return exact(kind, a.units * b.units, a.scale + b.scale);
    if (kind) return exact(kind, unitsAt(scale, a) + (operator === 'plus' ? 1n : -1n) * unitsAt(scale, b), scale);
  }
  throw new TypeError(`${kindOf(left)} ${operator} ${kindOf(right)} is not defined`);
}

const lostInRounding = (value: Quantity) =>
  typeof value === 'number' ? 0n : value.units - BigInt(Number(value.units));

function compare(left: Quantity, right: Quantity): number {
  const [a, b] = alike(left, right);
  if (typeof a === 'number' && typeof b === 'number')
    return a - b || Number(lostInRounding(left) - lostInRounding(right));
  if (typeof a === 'number' || typeof b === 'number' || a.kind !== b.kind) {
    throw new TypeError(`${kindOf(a)} and ${kindOf(b)} cannot be compared`);
  }
  const scale = Math.max(a.scale, b.scale);
  return Number(unitsAt(scale, a) - unitsAt(scale, b));
}

export function holds(relation: Relation, left: Quantity | null, right: Quantity | null): boolean {
  if (left === null || right === null) return false;
  const order = compare(left, right);
  return { less: order < 0, atMost: order <= 0, equal: order === 0, unequal: order !== 0 }[relation];
}
