import { Handle } from '../handle.js';
import type { ReadContext } from '../view/snapshot.js';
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

  /** Returns them in key order. It is the very same map while none of them changes, so a live query that returns it stays quiet. */
  entries(context: ReadContext): ReadonlyMap<K, V> {
    if (context.edits) return this.#index.find(context, true);
    const revision = this.#index.revisionIn(context);
    if (this.#last?.revision !== revision)
      this.#last = { revision, entries: Object.freeze(this.#index.find(context, true)) };
    return this.#last.entries;
  }
}
