import { keyOfText } from '../kernel/keys.js';
import { namesIn } from '../values/objects.js';
import type { Decimal, Duration, Instant } from '../values/types.js';
import { toQuantity } from './arithmetic.js';
import { Comparison, equalTo, Expression, field, type Operand } from './expression.js';
import type { Instruction } from './program.js';

/** Some fields of a record. Null stands for a field that is not there. */
export type SomeFields<V, Or = never> = { readonly [Name in keyof V]?: V[Name] | null | Or };

/** An operand for a field of the type, given what goes with an instant. */
type Fitting<T, ForInstant> = unknown extends T
  ? Operand
  : T extends Instant | Date
    ? ForInstant | Expression
    : T extends Duration
      ? Duration | Expression
      : T extends number | bigint | Decimal
        ? T | number | bigint | Expression
        : never;

type Operands<V, ForInstant> = { readonly [Name in keyof V]?: Fitting<V[Name], ForInstant> };

/**
 * Changes some fields of a record as it is at the commit, so updates of one object do not conflict. The leader aborts if the record is absent,
 * or does not meet `onlyIf`. Then it makes the changes in the order in which you wrote them, each on the result of the last. The record is
 * read only if a new value holds an object that you built, which is checked as for `put`.
 */
export interface Update<V, Returned extends keyof V = never> {
  readonly set?: SomeFields<V, Expression>;
  readonly add?: Operands<V, Duration>;
  /** Raises each field to its operand, if it is lower or missing. */
  readonly max?: Operands<V, Instant | Date>;
  /** Lowers each field to its operand, if it is higher or missing. */
  readonly min?: Operands<V, Instant | Date>;
  readonly onlyIf?: SomeFields<V, Comparison | Expression>;
  /** Names the numbers, instants or durations that the update's result gives. */
  readonly returning?: readonly Returned[];
}

const OPERATORS = { add: 'plus', max: 'max', min: 'min' } as const;

/** Splits an update into the values that it sets, the values that it expects, and the code for all else. That sets the values which it uses. */
export function compile<V>(update: Update<V, keyof V>): {
  set: object;
  setByCode: object;
  onlyIf: object;
  code: Instruction[];
} {
  const [set, onlyIf, code] = [new Map<string, unknown>(), new Map<string, unknown>(), [] as Instruction[]];
  const setByCode = new Map<string, unknown>();
  const entriesOf = (fields: object = {}) => (namesIn(fields), Object.entries(fields) as [string, unknown][]);

  function push(operand: unknown): void {
    if (!(operand instanceof Expression)) return void code.push({ op: 'constant', value: toQuantity(operand) });
    if (typeof operand.term !== 'string') return operate(operand.term);
    if (set.has(operand.term)) {
      setByCode.set(operand.term, set.get(operand.term));
      store(operand.term, set.get(operand.term));
    }
    code.push({ op: 'load', name: keyOfText(operand.term) });
  }

  function operate([op, left, right]:
    Exclude<Expression['term'], string> | ReturnType<Comparison['testsOf']>[0]): void {
    push(left);
    push(right);
    code.push({ op });
  }

  function store(name: string, operand: unknown): void {
    push(operand);
    set.delete(name);
    code.push({ op: 'store', name: keyOfText(name) });
  }

  for (const [name, expected] of entriesOf(update.onlyIf)) {
    const test = expected instanceof Expression ? equalTo(expected) : expected;
    if (test instanceof Comparison) test.testsOf(field(name)).forEach(operate);
    else onlyIf.set(name, expected);
  }
  for (const step of Object.keys(update)) {
    if (step === 'set') {
      for (const [name, value] of entriesOf(update.set)) {
        if (value instanceof Expression) store(name, value);
        else set.set(name, value);
      }
    } else if (step === 'add' || step === 'max' || step === 'min') {
      for (const [name, operand] of entriesOf(update[step]))
        store(name, field(name)[OPERATORS[step]](operand as Operand));
    } else if (step !== 'onlyIf' && step !== 'returning') {
      throw new TypeError(`it has '${step}', and may have only set, add, max, min, onlyIf and returning`);
    }
  }
  for (const name of (update.returning ?? []).map(String)) {
    push(field(name));
    code.push({ op: 'return', name: keyOfText(name) });
  }
  return {
    set: Object.fromEntries(set),
    setByCode: Object.fromEntries(setByCode),
    onlyIf: Object.fromEntries(onlyIf),
    code,
  };
}
