import { Handle } from '../handle.js';
import { type Key, type KeyRange, withPrefix } from '../kernel/keys.js';
import { count, type Entry } from '../kernel/tree.js';
import type { Transaction } from '../transaction/transaction.js';
import type { ShareWriter } from '../transaction/share-writer.js';
import type { Site } from '../transaction/site.js';
import { prefixOf } from '../values/collection-keys.js';
import { markingAll } from '../values/marks.js';
import { decodeAt } from '../values/objects.js';
import type { Layout } from '../values/shape.js';
import type { ShareCopy, ShareReader } from '../view/share-copy.js';
import { type SnapshotPair, copyBefore } from '../view/changes.js';
import type { ReadContext } from '../view/read-context.js';
import type { ShareIdentity } from '../view/share-identity.js';
import { KeyTypeCheck } from './key-type.js';
import { ObjectWriter } from './object-writer.js';

export function requireSlice(from: number, count: number): void {
  if (!Number.isSafeInteger(from) || from < 0 || !(Number.isSafeInteger(count) || count === Infinity) || count < 0)
    throw new RangeError(`A slice cannot have ${count} elements from index ${from}.`);
}

/** What all collections have in common: a share, and a prefix in it. A collection holds no data, and is cheap to make. */
export abstract class SharedCollection extends Handle {
  readonly share: string;
  /** @internal */
  protected readonly identity: ShareIdentity;
  protected readonly prefix: Key;
  protected readonly range: KeyRange;
  readonly #keyCheck: KeyTypeCheck;

  constructor(
    identity: ShareIdentity,
    readonly name: string,
    kind: number,
    /** @internal */
    protected readonly layout?: Layout,
  ) {
    super();
    this.share = identity.name;
    this.identity = identity;
    this.#keyCheck = new KeyTypeCheck(name, kind);
    this.prefix = prefixOf(name, kind);
    this.range = withPrefix(this.prefix);
  }

  /** Tells whether the changes touch this collection, if only in that some of it goes into doubt or comes out of it. */
  changedIn(changes: SnapshotPair): boolean {
    const doubted = this.#copyAfter(changes)?.spansDoubtedDifferently(copyBefore(changes, this.share), this.range);
    return Boolean(doubted?.length) || !this.changed(changes).next().done;
  }

  protected *changed(changes: SnapshotPair): Generator<Key> {
    const after = this.#copyAfter(changes);
    if (!after) return;
    let isUnchanged = true;
    for (const key of after.keysChangedSince(copyBefore(changes, this.share), this.range)) {
      isUnchanged = false;
      yield key;
    }
    // A watcher must still hear that its last keys have gone, if those of another type have taken their place.
    if (isUnchanged) this.#keyCheck.toRead(after);
  }

  /** Closing a share deletes nothing, so one that is no longer open, or unavailable, has no changes. */
  #copyAfter(changes: SnapshotPair): ShareCopy | undefined {
    const copy = changes.after.copies.get(this.share);
    return copy?.identity.generation === this.identity.generation ? copy : undefined;
  }

  protected reader(context: ReadContext): ShareReader {
    return this.#keyCheck.toRead(this.identity.find((name, share) => context.reader(name, share)));
  }

  /** Takes the key that is about to be written, if there is just one. */
  protected writer(tx: Transaction, key?: Key): ShareWriter {
    const writer = this.identity.find((name, share) => tx.writer(name, share));
    writer.aim = key;
    return this.#keyCheck.toWrite(writer);
  }

  protected stored(context: ReadContext, range = this.range, limit?: number, backwards?: boolean): Entry[] {
    return this.reader(context).scan(range, limit, backwards);
  }

  protected count(context: ReadContext, range = this.range): number {
    const reader = this.reader(context);
    reader.dependOn(range);
    return count(reader.tree, range);
  }

  protected decode<V>({ key, object }: Entry): V {
    return decodeAt(this.share, key, object, this.layout);
  }

  /** Decodes a value that is handed to the program, which may write a copy of it. */
  protected read<V>(context: ReadContext, entry: Entry): V {
    const value = this.decode<V>(entry);
    context.edits?.meet(this.#siteOf(context, entry.key), entry.object, 'read');
    return value;
  }

  protected getObject<V>(context: ReadContext, key: Key): V | undefined {
    const object = this.reader(context).get(key);
    return object && this.read<V>(context, { key, object });
  }

  protected getObjects<K, V>(context: ReadContext, stored: ReadonlyMap<K, Key>): Map<K, V> {
    const reader = this.reader(context);
    reader.loadAll?.([...stored.values()]);
    const entries = [...stored].flatMap(([name, key]) => {
      const object = reader.get(key);
      return object ? { name, key, object } : [];
    });
    return new Map(this.readAll<V>(context, entries).map((value, i) => [entries[i]!.name, value]));
  }

  protected readAll<V>(context: ReadContext, entries: readonly Entry[]): V[] {
    return markingAll(() => entries.map((entry) => this.read<V>(context, entry)));
  }

  /** @internal */
  protected writeAt(tx: Transaction, key: Key): ObjectWriter {
    return new ObjectWriter(tx, this.writer(tx, key), this.#siteOf(tx, key), this.prefix, this.valueRange);
  }

  /** The keys under which the collection has its values. */
  protected get valueRange(): KeyRange {
    return this.range;
  }

  #siteOf(context: ReadContext, key: Key): Site {
    return { reader: this.reader(context), collection: this.name, layout: this.layout, key };
  }
}
