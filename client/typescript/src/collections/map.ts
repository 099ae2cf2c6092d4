import { HawserError } from '../errors.js';
import type { Key } from '../kernel/keys.js';
import type { Transaction } from '../transaction/draft.js';
import { checkedKey, type KeyCodec, Kind } from '../values/collection-keys.js';
import { decodeObject } from '../values/objects.js';
import { Ref } from '../values/types.js';
import type { Changes, ReadContext } from '../view/snapshot.js';
import { SharedCollection, type Update } from './collection.js';

/** An ordered map, with one object for each entry. Transactions conflict only over the keys and ranges that they read. */
export class SharedMap<K, V> extends SharedCollection {
  readonly #codec: KeyCodec<K>;

  /** @internal */
  constructor(share: string, name: string, codec: KeyCodec<K>) {
    super(share, name, Kind.map + codec.variant);
    this.#codec = codec;
  }

  /** Returns a copy of the value. Changing it changes nothing until it is put. */
  get(context: ReadContext, key: K): V | undefined {
    return this.getObject(context, this.#encode(key));
  }

  /** Throws if the key is absent. A body that throws is not validated, so this judges by the local copy alone. */
  require(context: ReadContext, key: K): V {
    const value = this.get(context, key);
    if (value === undefined) throw new HawserError(`Share '${this.share}' has no ${this.name}/${key}.`);
    return value;
  }

  has(context: ReadContext, key: K): boolean {
    return context.reader(this.share).get(this.#encode(key)) !== undefined;
  }

  /** Of a record, this sets the fields that it names and keeps any others. Name a field with null to remove it. */
  put(tx: Transaction, key: K, value: V): void {
    this.putObject(tx, this.#encode(key), value);
  }

  delete(tx: Transaction, key: K): void {
    tx.writer(this.share).write({ kind: 'delete', key: this.#encode(key) });
  }

  update(tx: Transaction, key: K, update: Update<V>): void {
    this.updateObject(tx, this.#encode(key), update);
  }

  /** Moves an entry byte for byte, replacing any that is in its way. Returns false if it is absent. */
  moveTo(tx: Transaction, key: K, target: SharedMap<K, V>, targetKey: K = key): boolean {
    const object = tx.reader(this.share).get(this.#encode(key));
    if (!object) return false;
    const [destination, arrival] = [tx.writer(target.share), target.#encode(targetKey)];
    this.delete(tx, key);
    destination.write({ kind: 'put', key: arrival, object });
    return true;
  }

  /** Returns entries in the order of their keys, from `from` up to but not including `to`. By default, all. */
  scan(context: ReadContext, { from, to, limit }: { from?: K; to?: K; limit?: number } = {}): Map<K, V> {
    const range = {
      from: from === undefined ? this.range.from : this.#encode(from),
      to: to === undefined ? this.range.to : this.#encode(to),
    };
    return new Map(
      this.stored(context, range, limit).map(({ key, object }) => [this.#decode(key), decodeObject(object)]),
    );
  }

  keys(context: ReadContext): K[] {
    return this.stored(context).map(({ key }) => this.#decode(key));
  }

  values(context: ReadContext): V[] {
    return this.stored(context).map(({ object }) => decodeObject(object));
  }

  size(context: ReadContext): number {
    return this.stored(context).length;
  }

  ref(key: K): Ref<V> {
    return new Ref(this.share, this.#encode(key));
  }

  /** Returns the keys that were added, changed or deleted. */
  changedKeys(changes: Changes): K[] {
    return Array.from(this.changed(changes), (key) => this.#decode(key));
  }

  #encode(key: K): Key {
    return checkedKey(this.prefix + this.#codec.encode(key));
  }

  #decode(stored: Key): K {
    return this.#codec.decode(stored.slice(this.prefix.length));
  }
}

/** Reads what a reference points to. Its share must be open. */
export function follow<T>(context: ReadContext, ref: Ref<T>): T | undefined {
  const object = context.reader(ref.share).get(checkedKey(ref.key));
  return object && decodeObject<T>(object);
}
