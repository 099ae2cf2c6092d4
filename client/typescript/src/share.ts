import { SharedCounter } from './collections/counter.js';
import { SharedList } from './collections/list.js';
import { SharedMap } from './collections/map.js';
import { SharedQueue } from './collections/queue.js';
import { SharedSet } from './collections/set.js';
import { Handle } from './handle.js';
import { KEY_CODECS, type KeyCodec, type KeyTypes, type Tuple } from './values/collection-keys.js';
import type { ShareIdentity } from './view/share-identity.js';

/** A named group of collections, of which this process has a live copy. A collection exists once it is used. */
export class Share extends Handle {
  readonly name: string;
  readonly #identity: ShareIdentity;
  #release: (() => void) | undefined;

  /** @internal */
  constructor(identity: ShareIdentity, release?: () => void) {
    super();
    this.name = identity.name;
    this.#identity = identity;
    this.#release = release;
  }

  /**
   * Whether this process heard, while it had the share open, that it has been deleted. The handle then needs no closing, and its
   * collections throw a `ShareDeletedError` except on snapshots from before.
   */
  get isDeleted(): boolean {
    return this.#identity.isDeleted;
  }

  /** A map that is used with another type of key than it holds throws a `MappingError`. */
  map<V, K extends string = string>(name: string, keys?: 'string' | 'uuid'): SharedMap<K, V>;
  map<V>(name: string, keys: 'integer'): SharedMap<number, V>;
  map<V>(name: string, keys: 'bigint'): SharedMap<bigint, V>;
  map<V, K extends Tuple = Tuple>(name: string, keys: 'tuple'): SharedMap<K, V>;
  map<V>(name: string, keys: keyof KeyTypes = 'string'): SharedMap<unknown, V> {
    return new SharedMap(this.#identity, name, KEY_CODECS[keys] as KeyCodec<unknown>);
  }

  set<Type extends keyof KeyTypes = 'string'>(name: string, elements = 'string' as Type): SharedSet<KeyTypes[Type]> {
    return new SharedSet(this.#identity, name, KEY_CODECS[elements]);
  }

  counter(name: string): SharedCounter {
    return new SharedCounter(this.#identity, name);
  }

  queue<V>(name: string): SharedQueue<V> {
    return new SharedQueue(this.#identity, name);
  }

  list<V>(name: string): SharedList<V> {
    return new SharedList(this.#identity, name);
  }

  /** Gives up this handle. Closing the last of the connection's handles drops the copy. Earlier snapshots keep theirs. */
  close(): void {
    const release = this.#release;
    this.#release = undefined;
    release?.();
  }
}
