import { TrackedReads } from '../transaction/draft.js';
import type { ReadContext, Snapshot } from '../view/snapshot.js';

/** The result of a query, computed again only when something that it read has changed. */
export class LiveQuery<T> {
  #reads: TrackedReads | undefined;
  #result: { value: T } | undefined;

  constructor(private readonly query: (context: ReadContext) => T) {}

  /**
   * Returns the very same result while it is valid, or while the query meets a doubt. Before any, there is none. If the query fails on
   * an unavailable share, this throws once, and there is no result until that share is back.
   */
  resultIn(snapshot: Snapshot): { value: T } | undefined {
    if (this.#reads && !this.#reads.isOutdatedBy(snapshot)) return this.#result;
    const reads = new TrackedReads(snapshot);
    try {
      this.#result = { value: this.query(reads) };
    } catch (failure) {
      if (reads.unavailable.size > 0) {
        // The last result would be shown beside those of newer snapshots.
        [this.#reads, this.#result] = [reads, undefined];
        throw failure;
      }
      if (!reads.inDoubt) throw failure;
    }
    this.#reads = reads;
    return this.#result;
  }
}
