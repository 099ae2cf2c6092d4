import { fromQuantity, type Quantity, toQuantity } from '../compute/arithmetic.js';
import { fieldsWritten, type Instruction, Program } from '../compute/program.js';
import { patched, readFields, writeFields } from '../kernel/fields.js';
import type { Key } from '../kernel/keys.js';
import type { ShareWriter } from '../transaction/share-writer.js';
import { describeKey } from '../values/collection-keys.js';
import { compareNumbers, decimalOf, type Numeric } from '../values/numbers.js';
import { PLAIN_FIELD } from '../values/objects.js';
import { type Layout, layoutOfField } from '../values/shape.js';
import { decodeValue, encodeValue, isWidened, Tag } from '../values/values.js';
import { guardUpdate } from './update-guard.js';

/** Names the object in an error of an update's arithmetic or types. */
export function explaining<T>(share: string, key: Key, work: () => T): T {
  try {
    return work();
  } catch (cause) {
    if (!(cause instanceof RangeError || cause instanceof TypeError)) throw cause;
    const message = `Cannot update ${share}:${describeKey(key)}: ${cause.message.replace(/\.?$/, '.')}`;
    throw new (cause instanceof RangeError ? RangeError : TypeError)(message, { cause });
  }
}

/**
 * An update that computes, compares or returns values. It means what it would come to on the record as this program reads it.
 *
 * Where the leader cannot tell what a stored form means, or meets an error, it denies the attempt with the object, and the body runs again.
 * The key is then read, and the update is computed here. So an error is thrown by the body, and is believed only if its reads are current.
 */
export class ComputedUpdate {
  constructor(
    private readonly writer: ShareWriter,
    private readonly key: Key,
    private readonly layout: Layout | undefined,
    private readonly program: Program,
    /** The values that it merely sets. */
    private readonly patch: Uint8Array,
    /** The fields that are read as numbers, and become decimals if they have no value yet, or an integer. */
    private readonly newDecimals: readonly Key[],
  ) {}

  write(onlyIf: object, ordinal: number): void {
    const { writer, key } = this;
    if (!this.#suitsLeader()) writer.dependOn(key);
    if (Object.keys(onlyIf).length > 0 || this.layout?.members) guardUpdate(writer, key, onlyIf, this.layout);
    if (writer.hasRead(key)) return this.#computeHere(ordinal);
    if (writer.writesTo(key).length === 0) {
      const equals = writer.conditions.get(key) ?? (() => true);
      writer.conditions.set(key, (object) => equals(object) && this.#hasNoFalseGuard(object));
    }
    const program = this.program.encode(ordinal);
    writer.write({
      kind: 'compute',
      key,
      object: this.patch,
      program,
      olderProgram: () => this.program.encode(ordinal, false),
      atLeader: (object) => this.#atLeader(object),
    });
  }

  /** Returns those of the fields in which it is likely to put a float in the place of an integer. */
  newFractions(names: readonly Key[]): Key[] {
    const likely = this.#likely();
    const stored = readFields(likely);
    const whole = names.filter(
      (name) => stored.get(name)?.[0] === Tag.integer && !layoutOfField(this.layout, name)?.isInteger,
    );
    if (whole.length === 0) return [];
    try {
      const result = this.#run(likely, this.layout);
      return whole.filter((name) => result && fieldsWritten(result).get(name)?.[0] === Tag.float);
    } catch {
      return []; // The write meets the same error, and explains it.
    }
  }

  #likely(): Uint8Array | undefined {
    const { writer, key } = this;
    return writer.writesTo(key).length === 0 ? writer.likelyAtLeader(key) : writer.peek(key);
  }

  #suitsLeader(): boolean {
    const [{ writer, key }, likely] = [this, this.#likely()];
    return (
      writer.leavesUpdateToLeader(key) && this.#atLeader(likely) !== 'error' && this.#widenedIn(likely).length === 0
    );
  }

  /** Returns the fields that are read as numbers, and must stay decimals. */
  #widenedIn(object: Uint8Array | undefined): Key[] {
    const stored = readFields(object);
    return this.program.names.filter((name) => {
      const tag = stored.get(name)?.[0] ?? Tag.null;
      if (tag === Tag.null || tag === Tag.integer) return object !== undefined && this.newDecimals.includes(name);
      return isWidened(tag, layoutOfField(this.layout, name));
    });
  }

  /** Runs the program on an object as it is read with the layout. A leader has none. */
  #run(object: Uint8Array | undefined, layout?: Layout): ReturnType<Program['run']> {
    const stored = readFields(object);
    if (!object || (stored.size === 1 && stored.has(PLAIN_FIELD))) return undefined;
    const decimals = layout ? this.#widenedIn(object) : [];
    return this.program.run((name): Quantity | null => {
      const value = stored.get(name);
      if (!value || value[0] === Tag.null) {
        if (!this.program.isZeroIfMissing(name)) return null;
        if (layout) return toQuantity(0);
        throw new TypeError('a leader cannot tell what a missing field means');
      }
      const read = decodeValue(value, layoutOfField(layout, name), name);
      return Object.is(read, -0) ? -0 : toQuantity(read);
    }, decimals);
  }

  #atLeader(object: Uint8Array | undefined): Uint8Array | 'falseGuard' | 'error' {
    try {
      const result = this.#run(object);
      return result ? writeFields(new Map([...fieldsWritten(result), ...readFields(this.patch)])) : 'falseGuard';
    } catch {
      return 'error';
    }
  }

  /** Repeats what the leader did with the run's blind updates of the object, which come before its other writes of that. */
  #hasNoFalseGuard(object: Uint8Array): boolean {
    for (const write of this.writer.writesTo(this.key)) {
      const patch = write.kind === 'compute' ? write.atLeader(object) : 'error';
      if (typeof patch === 'string') return patch !== 'falseGuard';
      object = patched(object, patch);
    }
    return true;
  }

  #computeHere(ordinal: number): void {
    const { writer, key } = this;
    const stored = writer.get(key);
    const result = !writer.hasFalseGuard && explaining(writer.base.name, key, () => this.#run(stored, this.layout));
    if (!result) return writer.failGuard(key);
    const written = fieldsWritten(result);
    for (const name of this.#widenedIn(stored).filter((name) => written.has(name))) {
      const before = decodeValue(readFields(stored).get(name) ?? Uint8Array.of(Tag.null)) as Numeric | null;
      const after = decimalOf(fromQuantity(result.written.get(name)!) as number | bigint);
      written.set(name, encodeValue(before && compareNumbers(before, after) === 0 ? before : after));
    }
    const object = writeFields(new Map([...written, ...readFields(this.patch)]));
    if (result.returned.size === 0) return writer.write({ kind: 'patchIfPresent', key, object });
    // This program only returns the values, so that the cluster keeps them with the outcome.
    const code = [...result.returned].flatMap(([name, value]): Instruction[] => [
      { op: 'constant', value },
      { op: 'return', name },
    ]);
    writer.write({ kind: 'compute', key, object, program: new Program(code).encode(ordinal), atLeader: () => object });
  }
}
