import { Reader } from '../kernel/reader.js';
import type { Entry } from '../kernel/tree.js';
import { readChange } from '../kernel/writes.js';
import { type Fetcher, isOutage, type Need } from './extracts.js';

const FETCHES_AT_ONCE = 256;

const labelOf = ({ share, selection }: Need): string =>
  JSON.stringify([share.name, share.generation, selection.from, selection.to]);

/**
 * The objects that one call has fetched only to see how they are stored, as it would have looked into the copy of an open share. A glimpse
 * is of any time, and is no read. So a write that needs one stays blind, and does not lose on a busy object.
 */
export class Glimpses {
  readonly #found = new Map<string, Entry[]>();

  get isEmpty(): boolean {
    return this.#found.size === 0;
  }

  /** Returns nothing if the need has not been fetched. */
  of(need: Need): Entry[] | undefined {
    return this.#found.get(labelOf(need));
  }

  async fetch(fetcher: Fetcher, needs: readonly Need[], untilMs: number): Promise<void> {
    const fetchOne = async (need: Need) => {
      try {
        const { objects } = await fetcher.fetch(need, 0, true, untilMs - performance.now());
        return new Reader(objects).all(readChange).filter((change) => change.kind === 'put');
      } catch (failure) {
        if (isOutage(failure)) throw failure;
        return []; // The share is deleted or forbidden, which the attempt finds out.
      }
    };
    for (let from = 0; from < needs.length; from += FETCHES_AT_ONCE) {
      const some = needs.slice(from, from + FETCHES_AT_ONCE);
      await Promise.all(some.map(async (need) => this.#found.set(labelOf(need), await fetchOne(need))));
    }
  }
}
