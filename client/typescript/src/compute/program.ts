import type { Fields } from '../kernel/fields.js';
import { type Key, textOfKey } from '../kernel/keys.js';
import { Writer } from '../kernel/writer.js';
import { ANY, type Layout, layoutOfField } from '../values/shape.js';
import { encodeValue, Tag } from '../values/values.js';
import type { Part } from '../wire/attempt.js';
import { apply, fromQuantity, holds, kindOf, type Quantity, widened } from './arithmetic.js';
import type { Operator, Relation } from './expression.js';

export const MAX_PROGRAMS = 4096;
const MAX_FIELDS = 16;
const MAX_NAME_BYTES = 255;
const MAX_INSTRUCTIONS = 128;

/** Straight-line code for a stack, as docs/wire-format.md has it. */
export type Instruction =
  | { readonly op: 'constant'; readonly value: Quantity | null }
  | { readonly op: 'load' | 'store' | 'return'; readonly name: Key }
  | { readonly op: Operator | Relation };

export const OPS = [
  'constant',
  'load',
  'store',
  'return',
  'plus',
  'minus',
  'times',
  'max',
  'min',
  'orElse',
  'less',
  'atMost',
  'equal',
  'unequal',
];

const ENDS_OF_STATEMENTS = ['store', 'return', 'less', 'atMost', 'equal', 'unequal'];

/** For each shape that a field may have, its code on the wire and the kind of its values. */
const TYPES: Readonly<Partial<Record<Layout['kind'], readonly [number, string]>>> = {
  bigint: [3, 'integer'],
  number: [5, 'double'],
  decimal: [6, 'decimal'],
  instant: [7, 'instant'],
  duration: [8, 'duration'],
  any: [9, 'any'],
};
const SAFE_INTEGER = [10, 'integer'] as const;
const FIRST_VERSION_WITH_SAFE_INTEGERS = 12;
const ABSENT_IS_NULL = 0;
/** The leader then denies the attempt, as only the client can tell a zero from a field that has been renamed. */
const ABSENT_IS_UNKNOWN = 2;

export interface Result {
  readonly written: Map<Key, Quantity>;
  readonly returned: Map<Key, Quantity | null>;
}

/** What a leader computes on one record. */
export class Program {
  readonly names: Key[];

  constructor(
    private readonly code: readonly Instruction[],
    private readonly layout: Layout = ANY,
  ) {
    this.names = [...new Set(code.flatMap((instruction) => ('name' in instruction ? instruction.name : [])))].sort();
    if (this.names.length > MAX_FIELDS || code.length > MAX_INSTRUCTIONS) {
      throw new RangeError(
        `it may have ${MAX_FIELDS} fields, and ${MAX_INSTRUCTIONS} operands and operations. Split it into several`,
      );
    }
    for (const name of this.names) {
      if (name.length === 0 || name.length > MAX_NAME_BYTES)
        throw new RangeError(`a field's name must have 1 to ${MAX_NAME_BYTES} bytes`);
      this.#typeOf(name);
    }
  }

  /** Takes its place among the transaction's updates that return values. A cluster without safe integers is told of longs. */
  encode(ordinal: number, hasSafeIntegers = true): Uint8Array {
    return new Writer()
      .varint(ordinal)
      .list(this.names, (out, name) => {
        const type = this.#typeOf(name);
        out.key(name).byte((type === SAFE_INTEGER && !hasSafeIntegers ? TYPES.bigint! : type)[0]);
        return out.byte(this.isZeroIfMissing(name) ? ABSENT_IS_UNKNOWN : ABSENT_IS_NULL);
      })
      .list(this.code, (out, instruction) => {
        out.byte(OPS.indexOf(instruction.op));
        if ('value' in instruction) out.bytes(encodeConstant(instruction.value));
        return 'name' in instruction ? out.varint(this.names.indexOf(instruction.name)) : out;
      })
      .finish();
  }

  isZeroIfMissing(name: Key): boolean {
    return layoutOfField(this.layout, name)?.isRequired === true;
  }

  /**
   * Evaluates it, given each field's value before. There is no result if a comparison is false.
   *
   * @param decimals the fields that are read as numbers, and stored as decimals
   */
  run(input: (name: Key) => Quantity | null, decimals: readonly Key[] = []): Result | undefined {
    const result: Result = { written: new Map(), returned: new Map() };
    const stack: (Quantity | null)[] = [];
    const popTwo = () => stack.splice(-2) as [Quantity | null, Quantity | null];
    for (const [at, instruction] of this.code.entries()) {
      switch (instruction.op) {
        case 'constant':
          stack.push(instruction.value);
          break;
        case 'load': {
          const value = result.written.get(instruction.name) ?? input(instruction.name);
          stack.push(value === null ? null : this.#fit(instruction.name, value));
          break;
        }
        case 'store':
          result.written.set(instruction.name, this.#fit(instruction.name, stack.pop() ?? null));
          break;
        case 'return':
          result.returned.set(instruction.name, stack.pop() ?? null);
          break;
        case 'less':
        case 'atMost':
        case 'equal':
        case 'unequal':
          if (!holds(instruction.op, ...popTwo())) return undefined;
          break;
        default:
          stack.push(apply(instruction.op, ...popTwo(), decimals.length > 0 && this.#servesAny(at, decimals)));
      }
    }
    return result;
  }

  /** Tells whether the operation's result goes into one of these fields, or into a comparison with one. */
  #servesAny(at: number, names: readonly Key[]): boolean {
    const ends = this.code.flatMap(({ op }, i) => (ENDS_OF_STATEMENTS.includes(op) ? i : []));
    const [from, to] = [ends.filter((end) => end < at).at(-1) ?? -1, ends.find((end) => end > at)!];
    const deciding = this.code.slice(this.code[to]!.op === 'store' ? to : from + 1, to + 1);
    return deciding.some((instruction) => 'name' in instruction && names.includes(instruction.name));
  }

  #typeOf(name: Key): readonly [number, string] {
    const declared = layoutOfField(this.layout, name);
    const type = declared && (declared.isInteger ? SAFE_INTEGER : TYPES[declared.kind]);
    if (!type) throw new TypeError(`the shape has no number, instant or duration at '${textOfKey(name)}'`);
    return type;
  }

  #fit(name: Key, given: Quantity | null): Quantity {
    const type = this.#typeOf(name);
    const [kind, field] = [type[1], `the field '${textOfKey(name)}'`];
    if (given === null) throw new TypeError(`${field} cannot take a computed null`);
    const value = widened(given, kind);
    if (kind === 'any') return value;
    if (kindOf(value) !== kind) throw new TypeError(`${field} cannot take a value of type ${kindOf(value)}`);
    const number = typeof value === 'number' ? value : type === SAFE_INTEGER ? value.units : 0;
    if (number >= 2 ** 53 || number <= -(2 ** 53)) throw new RangeError(`${number} overflows ${field}`);
    return value;
  }
}

/** Returns the part as a cluster of this version can read it. */
export function withProgramsFor(version: number, part: Part): Part {
  if (version >= FIRST_VERSION_WITH_SAFE_INTEGERS) return part;
  const writes = part.writes.map((write) =>
    write.kind === 'compute' && write.olderProgram ? { ...write, program: write.olderProgram() } : write,
  );
  return { ...part, writes };
}

export const fieldsWritten = ({ written }: Result): Fields =>
  new Map(Array.from(written, ([name, value]) => [name, encodeValue(fromQuantity(value))]));

function encodeConstant(value: Quantity | null): Uint8Array {
  if (typeof value === 'number') return new Writer().byte(Tag.float).float(value).finish();
  return encodeValue(value && fromQuantity(value));
}
