import { TrackedReads } from '../transaction/draft.js';
import type { ReadContext, Snapshot } from '../view/snapshot.js';

/** A query's value, or else what it threw on meeting a doubt or an unavailable share. Both pass by themselves. */
export type QueryResult<T> = { readonly value: T } | { readonly value?: undefined; readonly obstacle: unknown };

/**
 * The result of a query, computed again only when something that it read has changed. It is always what a run on the given snapshot
 * would give. An earlier value would be shown beside those of newer snapshots, and something that has moved could be in both.
 */
export class LiveQuery<T> {
  #last: { reads: TrackedReads; result: QueryResult<T> } | undefined;

  constructor(private readonly query: (context: ReadContext) => T) {}

  /** Returns the very same result while it is valid. What the query throws for any other reason is thrown on. */
  resultIn(snapshot: Snapshot): QueryResult<T> {
    if (this.#last?.reads.moveTo(snapshot)) return this.#last.result;
    this.#last = undefined;
    const reads = new TrackedReads(snapshot);
    try {
      this.#last = { reads, result: { value: this.query(reads) } };
    } catch (obstacle) {
      if (reads.unavailable.size === 0 && !reads.inDoubt) throw obstacle;
      this.#last = { reads, result: { obstacle } };
    }
    return this.#last.result;
  }
}
