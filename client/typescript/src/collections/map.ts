import type { UpdateResult } from '../compute/results.js';
import type { Update } from '../compute/update.js';
import { HawserError, KeyOccupiedError } from '../errors.js';
import type { Key } from '../kernel/keys.js';
import { type Entry, get } from '../kernel/tree.js';
import { requireNumbers } from '../kernel/writer.js';
import type { Transaction } from '../transaction/transaction.js';
import { checkedKey, describeKey, type KeyCodec, splitKey } from '../values/collection-keys.js';
import { decodeAt } from '../values/objects.js';
import { type AnyShape, type Layout, layoutOf, type Shape, type ValueOf } from '../values/shape.js';
import { Ref } from '../values/types.js';
import { PENDING_MARK, type ShareCopy } from '../view/share-copy.js';
import { type SnapshotPair, copyBefore } from '../view/changes.js';
import type { ReadContext } from '../view/read-context.js';
import { SharedCollection } from './collection.js';
import { Filter } from './filter.js';
import { KeyTypeCheck } from './key-type.js';
import { Index } from './local-index.js';
import type { Source } from './projection.js';
import { requireVersion, versionOf } from './versions.js';
import { ShareIdentity } from '../view/share-identity.js';

/**
 * What happened to one entry of a map. A value is undefined where there was no entry, and where the entry is in doubt, as its last value
 * may have moved on. So an entry looks deleted when a doubt begins, and added when that ends, and the two marks tell these cases from real
 * ones. Both values are undefined if an empty key goes into doubt, or a doubt leaves its key empty.
 */
export interface EntryChange<K, V> {
  readonly key: K;
  readonly before: V | undefined;
  readonly after: V | undefined;
  /** Set if the entry has come out of doubt, with a new value, its old one or none. */
  readonly wasInDoubt?: true;
  /** Set if the entry has gone into doubt, so that it may or may not have changed. */
  readonly isInDoubt?: true;
}

/** An ordered map, with one object for each entry. Transactions conflict only over the keys and ranges that they read. */
export class SharedMap<K, V> extends SharedCollection {
  readonly #codec: KeyCodec<K>;

  /** @internal */
  constructor(share: ShareIdentity, name: string, codec: KeyCodec<K>, layout?: Layout) {
    super(share, name, codec.kinds.map, layout);
    this.#codec = codec;
  }

  /**
   * Returns the same map, with its values' type declared at run time, which writing or removing a record takes. Values are then checked
   * when they are read and written, and numbers are converted. If the map has no type yet, it gets the shape's.
   */
  withShape<const S extends AnyShape>(shape: unknown extends V ? S : Shape<V>): SharedMap<K, ValueOf<V, S>> {
    return new SharedMap(this.identity, this.name, this.#codec, layoutOf(shape));
  }

  /** Returns a copy of the value. Changing it changes nothing until it is put. */
  get(context: ReadContext, key: K): V | undefined {
    return this.getObject(context, this.#encode(key));
  }

  /** Throws if the key is absent. A transaction ends with that only if the cluster confirms it, and otherwise runs again. */
  require(context: ReadContext, key: K): V {
    const value = this.get(context, key);
    if (value === undefined) throw new HawserError(`Share '${this.share}' has no ${this.name}/${key}.`);
    return value;
  }

  /** Returns the entries that these keys have, in the order given. In a share that is not open, they take one round trip together. */
  getAll(context: ReadContext, keys: Iterable<K>): Map<K, V> {
    if (typeof keys === 'string') throw new TypeError('getAll takes a list of keys, and not one string.');
    return this.getObjects(context, new Map(Array.from(keys, (key) => [key, this.#encode(key)])));
  }

  has(context: ReadContext, key: K): boolean {
    return this.reader(context).get(this.#encode(key)) !== undefined;
  }

  /**
   * Stores exactly this value. The transaction fails with a `MappingError` when its body returns, if it could lose a field that the shape
   * lacks: if the replaced record has one and is not stored again, or if you built the value after the process had met one.
   */
  put(tx: Transaction, key: K, value: V): void {
    this.writeAt(tx, this.#encode(key)).put(value);
  }

  /** Sets a value that is a new thing, and drops the one that is there with all its fields. */
  overwrite(tx: Transaction, key: K, value: V): void {
    this.writeAt(tx, this.#encode(key)).overwrite(value);
  }

  /** If the entry has fields that the shape lacks, the transaction must store it again, or it fails with a `MappingError`. */
  delete(tx: Transaction, key: K): void {
    this.writeAt(tx, this.#encode(key)).delete();
  }

  /** Deletes an entry, even if it cannot be read or has fields that the shape lacks. */
  discard(tx: Transaction, key: K): void {
    this.writeAt(tx, this.#encode(key)).discard();
  }

  update<R extends keyof V = never>(tx: Transaction, key: K, update: Update<V, R>): UpdateResult<Pick<V, R>> {
    return this.writeAt(tx, this.#encode(key)).update(update);
  }

  /**
   * Moves an entry byte for byte, and returns false if it is absent. It reads both keys, and throws a `KeyOccupiedError` if the target
   * has an entry. To replace that, delete it first.
   */
  moveTo(tx: Transaction, key: K, target: SharedMap<K, V>): boolean;
  moveTo<T>(tx: Transaction, key: K, target: SharedMap<T, V>, targetKey: T): boolean;
  moveTo(tx: Transaction, key: K, target: SharedMap<unknown, V>, targetKey: unknown = key): boolean {
    const [source, departure] = [this.writer(tx), this.#encode(key)];
    const object = source.get(departure);
    if (!object) return false;
    const [destination, arrival] = [target.writer(tx), target.#encode(targetKey)];
    if (destination === source && arrival === departure) return true;
    if (destination.getUnlessWritten(arrival)) throw new KeyOccupiedError(target.share, describeKey(arrival));
    source.write({ kind: 'delete', key: departure });
    destination.write({ kind: 'put', key: arrival, object });
    return true;
  }

  /** Returns entries in the order of their keys, from `from` up to but not including `to`. By default, all. With `backwards`, it starts at the highest key. */
  scan(
    context: ReadContext,
    { from, to, limit, backwards }: { from?: K; to?: K; limit?: number; backwards?: boolean } = {},
  ): Map<K, V> {
    requireNumbers({ limit: limit ?? 0 });
    const range = {
      from: from === undefined ? this.range.from : this.#encode(from),
      to: to === undefined ? this.range.to : this.#encode(to),
    };
    const entries = this.stored(context, range, limit, backwards);
    return new Map(this.readAll<V>(context, entries).map((value, i) => [this.#decode(entries[i]!.key), value]));
  }

  keys(context: ReadContext): K[] {
    return this.stored(context).map(({ key }) => this.#decode(key));
  }

  values(context: ReadContext): V[] {
    return this.readAll(context, this.stored(context));
  }

  size(context: ReadContext): number {
    return this.count(context);
  }

  ref(key: K): Ref<V> {
    return new Ref(this.share, this.#encode(key), this.identity.generation);
  }

  /**
   * Makes a local index. Keep it: it is built on first use, and after that only follows changes.
   *
   * @param attribute a pure function that gives any value that could be shared, or null or undefined to leave an entry out
   */
  index<A>(attribute: (value: V) => A | null | undefined): Index<A, K, V> {
    return new Index(this.source, attribute);
  }

  /** @internal */
  get source(): Source<K, V> {
    return {
      share: this.share,
      range: this.range,
      reader: (context: ReadContext) => this.reader(context),
      decode: (entry: Entry) => this.decode<V>(entry),
      read: (context: ReadContext, entry: Entry) => this.read<V>(context, entry),
      keyAt: (stored: Key) => this.#decode(stored),
    };
  }

  /** Makes a view of the entries that pass a pure test. Keep it, as you would an index. */
  filter(test: (value: V) => boolean): Filter<K, V> {
    return new Filter(this.index((value) => (test(value) ? true : undefined)));
  }

  /** Tells a live query whether an optimistic transaction that it sees has written or deleted the key. */
  isPending(context: ReadContext, key: K): boolean {
    return this.reader(context).get(PENDING_MARK + this.#encode(key)) !== undefined;
  }

  /** Returns the keys that were added, changed or deleted, or went into doubt or came out of it. Reading one may throw `InDoubtError`. */
  changedKeys(changes: SnapshotPair): K[] {
    return Array.from(this.changed(changes), (key) => this.#decode(key));
  }

  /** Returns the old and the new value of each entry that differs, in key order. */
  changes(changes: SnapshotPair): EntryChange<K, V>[] {
    const valueIn = (copy: ShareCopy | undefined, key: Key) => {
      const object = copy?.isInDoubt(key) ? undefined : get(copy?.tree, key);
      return object && this.decode<V>({ key, object });
    };
    const [old, now] = [copyBefore(changes, this.share), changes.after.copies.get(this.share)];
    return [...this.changed(changes)]
      .filter((key) => !(old?.isInDoubt(key) && now?.isInDoubt(key)))
      .map((key) => ({
        key: this.#decode(key),
        before: valueIn(old, key),
        after: valueIn(now, key),
        ...(old?.isInDoubt(key) && { wasInDoubt: true }),
        ...(now?.isInDoubt(key) && { isInDoubt: true }),
      }));
  }

  /**
   * Returns the entry's version, or undefined if there is no entry. It is a digest of the stored object, the same in every
   * process and in Java. An object that is changed and changed back has its old version again.
   */
  version(context: ReadContext, key: K): string | undefined {
    return versionOf(this.reader(context).get(this.#encode(key)));
  }

  /** Lets the transaction commit only if the entry has this version just before it, or for null or undefined, if there is none. */
  onlyIfVersion(tx: Transaction, key: K, version: string | null | undefined): void {
    requireVersion(this.writer(tx), this.#encode(key), version ?? undefined);
  }

  #encode(key: K): Key {
    return checkedKey(this.prefix + this.#codec.encode(key));
  }

  #decode(stored: Key): K {
    return this.#codec.decode(stored.slice(this.prefix.length));
  }
}

/**
 * Reads what a reference points to. Only a snapshot needs its share to be open. It never reaches a later share of the same name, but throws.
 *
 * @param shape the target's type, as for `SharedMap.withShape`
 */
export function follow<T>(context: ReadContext, ref: Ref<T>, shape?: NoInfer<Shape<T>>): T | undefined {
  const reader = new ShareIdentity(ref.share, ref.generation, true).find((name, share) => context.reader(name, share));
  const map = splitKey(checkedKey(ref.key));
  if (map) new KeyTypeCheck(map.name, map.kind).toRead(reader);
  const [object, layout] = [reader.get(ref.key), shape === undefined ? undefined : layoutOf(shape)];
  if (object) context.edits?.meet({ reader, collection: map?.name ?? '', layout, key: ref.key }, object, 'read');
  return object && decodeAt<T>(ref.share, ref.key, object, layout);
}
