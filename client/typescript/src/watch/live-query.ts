import { TrackedReads } from '../transaction/draft.js';
import type { ShareWriter } from '../transaction/share-writer.js';
import type { Snapshot } from '../view/snapshot.js';
import type { ReadContext } from '../view/read-context.js';

/** A query's value, or else what it threw on meeting a doubt or an unavailable share. Both pass by themselves. */
export type QueryResult<T> = { readonly value: T } | { readonly value?: undefined; readonly obstacle: unknown };

/** The reads of a query. A result that is derived from many shares, such as a table's, is cheaper to compute again than to track. */
class QueryReads extends TrackedReads {
  readonly #checks: ((later: Snapshot) => boolean)[] = [];

  get hasDerived(): boolean {
    return this.#checks.length > 0;
  }

  derive<T>(compute: (context: ReadContext) => T): T {
    let result: T;
    try {
      result = compute(this.snapshot);
    } catch {
      // The obstacle has to be tracked.
      return compute(this);
    }
    this.#checks.push((later) => Object.is(compute(later), result));
    return result;
  }

  override moveTo(later: Snapshot): boolean {
    try {
      if (later.copies !== this.snapshot.copies && !this.#checks.every((holdsIn) => holdsIn(later))) return false;
    } catch {
      return false;
    }
    return super.moveTo(later);
  }
}

/**
 * The result of a query, computed again only when something that it read has changed. It is always what a run on the given snapshot
 * would give. An earlier value would be shown beside those of newer snapshots, and something that has moved could be in both.
 */
export class LiveQuery<T> {
  #last: { reads: QueryReads; result: QueryResult<T> } | undefined;

  constructor(private readonly query: (context: ReadContext) => T) {}

  get lastResult(): QueryResult<T> {
    return this.#last!.result;
  }

  /** Returns what it has read if its result is true of the snapshot, and then keeps no copy alive until it wakes. One with derived results cannot sleep. */
  sleepIn(snapshot: Snapshot): ShareWriter[] | undefined {
    if (this.#last?.reads.hasDerived) return undefined;
    return this.#last?.reads.moveTo(snapshot) ? this.#last.reads.rebase(snapshot.emptied()) : undefined;
  }

  /** Takes a snapshot of which its result is true. */
  wakeIn(snapshot: Snapshot): void {
    this.#last!.reads.rebase(snapshot);
  }

  /** Returns the very same result while it is valid. What the query throws for any other reason is thrown on. */
  resultIn(snapshot: Snapshot): QueryResult<T> {
    if (this.#last?.reads.moveTo(snapshot)) return this.#last.result;
    this.#last = undefined;
    const reads = new QueryReads(snapshot);
    try {
      this.#last = { reads, result: { value: this.query(reads) } };
    } catch (obstacle) {
      if (reads.unavailable.size === 0 && !reads.inDoubt) throw obstacle;
      this.#last = { reads, result: { obstacle } };
    }
    return this.#last.result;
  }
}
