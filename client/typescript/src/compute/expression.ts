import type { Decimal, Duration, Instant } from '../values/types.js';

/** What an update can compute with. */
export type Operand = Expression | number | bigint | Decimal | Instant | Date | Duration;

export type Operator = 'plus' | 'minus' | 'times' | 'max' | 'min' | 'orElse';
export type Relation = 'less' | 'atMost' | 'equal' | 'unequal';

/**
 * A value that an update computes from the fields of its record. A result that does not fit makes the transaction throw a `RangeError`, and
 * operands that do not go together a `TypeError`. A missing field is null: `max` and `min` ignore it, and a comparison with it is false.
 */
export class Expression {
  /** @internal */
  readonly term: string | readonly [Operator, Operand, Operand];

  /** @internal */
  constructor(term: Expression['term']) {
    this.term = term;
  }

  plus(operand: Operand): Expression {
    return new Expression(['plus', this, operand]);
  }

  minus(operand: Operand): Expression {
    return new Expression(['minus', this, operand]);
  }

  times(operand: Operand): Expression {
    return new Expression(['times', this, operand]);
  }

  max(operand: Operand): Expression {
    return new Expression(['max', this, operand]);
  }

  min(operand: Operand): Expression {
    return new Expression(['min', this, operand]);
  }

  /** Returns this value, or the operand if this is null or missing. */
  orElse(operand: Operand): Expression {
    return new Expression(['orElse', this, operand]);
  }
}

/** Returns the value of a field, as this program reads it. */
export const field = (name: string): Expression => new Expression(name);

/** Stands in `onlyIf` in the place of a value. */
export class Comparison {
  /** @internal */
  readonly testsOf: (subject: Expression) => (readonly [Relation, Operand, Operand])[];

  /** @internal */
  constructor(testsOf: Comparison['testsOf']) {
    this.testsOf = testsOf;
  }

  /** Requires both. */
  and(other: Comparison): Comparison {
    return new Comparison((subject) => [...this.testsOf(subject), ...other.testsOf(subject)]);
  }
}

export const lessThan = (operand: Operand): Comparison => new Comparison((it) => [['less', it, operand]]);
export const atMost = (operand: Operand): Comparison => new Comparison((it) => [['atMost', it, operand]]);
export const greaterThan = (operand: Operand): Comparison => new Comparison((it) => [['less', operand, it]]);
export const atLeast = (operand: Operand): Comparison => new Comparison((it) => [['atMost', operand, it]]);
export const equalTo = (operand: Operand): Comparison => new Comparison((it) => [['equal', it, operand]]);
export const notEqualTo = (operand: Operand): Comparison => new Comparison((it) => [['unequal', it, operand]]);
