import { Handle } from '../handle.js';
import type { ReadContext } from '../view/read-context.js';
import type { Index } from './local-index.js';

/** The entries of a map that pass a test. Each version of an entry is tested once, so a commit costs only what it has changed. */
export class Filter<K, V> extends Handle {
  readonly #index: Index<true, K, V>;
  #last: { revision: number; entries: ReadonlyMap<K, V> } | undefined;

  /** @internal */
  constructor(index: Index<true, K, V>) {
    super();
    this.#index = index;
  }

  /** Makes a filter like this one, which leaves out the unreadable entries instead of throwing. Keep that one. */
  skippingUnreadable(): Filter<K, V> {
    return new Filter(this.#index.skippingUnreadable());
  }

  /**
   * Returns them in key order. It is the very same map while none of them changes, so a live query that returns it stays quiet. Each
   * value that you take from it is a copy of your own.
   */
  entries(context: ReadContext): ReadonlyMap<K, V> {
    if (context.edits) return this.#index.find(context, true);
    const revision = this.#index.revisionIn(context);
    if (this.#last?.revision !== revision)
      this.#last = { revision, entries: new Rows(this.#index.decoders(context, true)) };
    return this.#last.entries;
  }
}

/** A map that all readers share, and that none can change for the others. Only a clone or a debugger sees the values that it inherits. */
class Rows<K, V> extends Map<K, V> {
  readonly #decoders: ReadonlyMap<K, () => V>;

  constructor(decoders: ReadonlyMap<K, () => V>) {
    super();
    this.#decoders = decoders;
    for (const [key, decode] of decoders) super.set(key, decode());
    Object.freeze(this);
  }

  override get(key: K): V | undefined {
    return this.#decoders.get(key)?.();
  }

  override *entries(): MapIterator<[K, V]> {
    for (const [key, decode] of this.#decoders) yield [key, decode()];
  }

  override *values(): MapIterator<V> {
    for (const decode of this.#decoders.values()) yield decode();
  }

  override [Symbol.iterator](): MapIterator<[K, V]> {
    return this.entries();
  }

  override forEach(visit: (value: V, key: K, map: Map<K, V>) => void, thisArg?: unknown): void {
    for (const [key, value] of this) visit.call(thisArg, value, key, this);
  }

  override set(): never {
    return refuseChange();
  }

  override delete(): never {
    return refuseChange();
  }

  override clear(): never {
    return refuseChange();
  }
}

function refuseChange(): never {
  throw new TypeError("A filter's entries cannot be changed. Copy them with new Map(entries).");
}
