import { MappingError } from '../errors.js';
import { Handle } from '../handle.js';
import { patched } from '../kernel/fields.js';
import { type Key, type KeyRange, sameBytes, withPrefix } from '../kernel/keys.js';
import { type Entry, scan } from '../kernel/tree.js';
import type { Transaction } from '../transaction/draft.js';
import type { ShareWriter } from '../transaction/share-writer.js';
import { describeKey, keyTypeOf, prefixOf, withOtherKeys } from '../values/collection-keys.js';
import {
  decodeAt,
  difference,
  encodeObject,
  encodePatch,
  encodeReplacement,
  PLAIN_FIELD,
  withoutPlainValue,
} from '../values/objects.js';
import { isEdit, isRecord, TYPE_FIELD } from '../values/values.js';
import type { ShareCopy, ShareReader } from '../view/share-copy.js';
import { type Changes, copyBefore, type ReadContext } from '../view/snapshot.js';
import type { ShareIdentity } from '../view/share-identity.js';
import { guardUpdate } from './update-guard.js';

/** Some fields of a record. Null stands for a field that is not there. */
export type SomeFields<V> = { readonly [Name in keyof V]?: V[Name] | null };

/**
 * Sets some fields of a record. The leader aborts if it is absent, or differs from `onlyIf`. The record is read only if a new
 * value holds an object that you built, which is an edit of the stored one, as for `put`.
 */
export interface Update<V> {
  readonly set: SomeFields<V>;
  readonly onlyIf?: SomeFields<V>;
}

/** What all collections have in common: a share, and a prefix in it. A collection holds no data, and is cheap to make. */
export abstract class SharedCollection extends Handle {
  readonly share: string;
  /** @internal */
  protected readonly identity: ShareIdentity;
  protected readonly prefix: Key;
  protected readonly range: KeyRange;
  readonly #kind: number;
  #isKeyTypeChecked = false;

  constructor(
    identity: ShareIdentity,
    readonly name: string,
    kind: number,
  ) {
    super();
    this.share = identity.name;
    this.identity = identity;
    this.#kind = kind;
    this.prefix = prefixOf(name, kind);
    this.range = withPrefix(this.prefix);
  }

  /** Tells whether the changes touch this collection, if only in that some of it goes into doubt or comes out of it. */
  changedIn(changes: Changes): boolean {
    const doubted = this.#copyAfter(changes)?.spansDoubtedDifferently(copyBefore(changes, this.share), this.range);
    return Boolean(doubted?.length) || !this.changed(changes).next().done;
  }

  protected *changed(changes: Changes): Generator<Key> {
    yield* this.#copyAfter(changes)?.keysChangedSince(copyBefore(changes, this.share), this.range) ?? [];
  }

  /** Closing a share deletes nothing, so one that is no longer open, or unavailable, has no changes. */
  #copyAfter(changes: Changes): ShareCopy | undefined {
    const copy = changes.after.copies.get(this.share);
    return copy?.identity.generation === this.identity.generation ? copy : undefined;
  }

  protected reader(context: ReadContext): ShareReader {
    return this.#checked(this.identity.find((name) => context.reader(name)));
  }

  protected writer(tx: Transaction): ShareWriter {
    return this.#checked(this.identity.find((name) => tx.writer(name)));
  }

  protected stored(context: ReadContext, range = this.range, limit?: number): Entry[] {
    return this.reader(context).scan(range, limit);
  }

  protected decode<V>({ key, object }: Entry): V {
    return decodeAt(this.share, key, object);
  }

  protected getObject<V>(context: ReadContext, key: Key): V | undefined {
    const object = this.reader(context).get(key);
    return object && this.decode<V>({ key, object });
  }

  /** Writes a value by the rule of `SharedMap.put`. */
  protected putObject(tx: Transaction, key: Key, value: unknown): void {
    const writer = this.writer(tx);
    if (!isEdit(value)) return writeWhole(writer, key, encodeObject(value));
    if (!writer.hasRead(key) && isRecord(value) && !(PLAIN_FIELD in value || TYPE_FIELD in value) && isFlat(value)) {
      // The leader merges a patch into the object as it then is, so fields that are stored after the snapshot are kept too.
      const [stored, patch] = [writer.peek(key), encodePatch(value, withoutPlainValue())];
      if (sameBytes(encodeObject(value, stored), patched(stored, patch)))
        return writer.write({ kind: 'patch', key, object: patch });
    }
    // The result rests on the stored value, even on its having nothing to keep, and so is only right if that is still there at commit.
    writeWhole(writer, key, encodeObject(value, writer.get(key)));
  }

  protected overwriteObject(tx: Transaction, key: Key, value: unknown): void {
    writeWhole(this.writer(tx), key, encodeReplacement(value));
  }

  protected updateObject<V>(tx: Transaction, key: Key, { set, onlyIf = {} }: Update<V>): void {
    const writer = this.writer(tx);
    const patch = encodePatch(set, new Map(), isFlat(set) ? undefined : writer.get(key));
    guardUpdate(writer, key, onlyIf);
    writer.write({ kind: 'patchIfPresent', key, object: patch });
  }

  /** Keys of each type are stored apart, so a map or set that is opened with the wrong type would look empty. */
  #checked<Reader extends ShareReader>(reader: Reader): Reader {
    if (this.#isKeyTypeChecked) return reader;
    const others = withOtherKeys(this.#kind);
    this.#isKeyTypeChecked = others.length === 0 || scan(reader.base.tree, this.range, 1).length > 0;
    for (const other of this.#isKeyTypeChecked ? [] : others) {
      const [found] = scan(reader.base.tree, withPrefix(prefixOf(this.name, other)), 1);
      if (!found) continue;
      const why = `'${this.name}' was opened with ${keyTypeOf(this.#kind)} keys, but holds ${keyTypeOf(other)} keys.`;
      throw new MappingError(this.share, describeKey(found.key), why);
    }
    return reader;
  }
}

/** Tells whether each field simply replaces the stored one, which the leader can do for a process that has not read that. */
const isFlat = (record: object): boolean => !Object.values(record).some(isEdit);

/** If the key has been read, its object is still there at commit, and only the difference needs to be sent. */
function writeWhole(writer: ShareWriter, key: Key, object: Uint8Array): void {
  const stored = writer.hasRead(key) ? writer.peek(key) : undefined;
  const patch = stored && difference(stored, object);
  if (patch?.length === 0) return;
  writer.write(
    patch && patch.length < object.length ? { kind: 'patch', key, object: patch } : { kind: 'put', key, object },
  );
}
