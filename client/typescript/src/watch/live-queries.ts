import type { Key } from '../kernel/keys.js';
import type { ShareWriter } from '../transaction/share-writer.js';
import type { Snapshot } from '../view/snapshot.js';
import { runGuarded, type Unsubscribe } from './listeners.js';
import type { LiveQuery, QueryResult } from './live-query.js';

type Query = LiveQuery<unknown>;

interface Readers {
  readonly ofKeys: Map<Key, Set<Query>>;
  /** Those that have read ranges, or many keys. */
  readonly others: Map<Query, ShareWriter>;
}

/** A connection's live queries. Each sleeps until a commit touches what it has read, so that other commits cost it nothing. */
export class LiveQueries {
  readonly #listeners = new Map<Query, () => void>();
  readonly #awake = new Set<Query>();
  readonly #asleep = new Map<Query, (() => void)[]>();
  readonly #byShare = new Map<string, Readers>();

  /** The snapshot of which the sleepers' results are known to be true. */
  #seen: Snapshot | undefined;

  constructor(readonly latest: () => Snapshot) {}

  /** Calls the listener whenever the query's result may have changed. */
  add(query: Query, listener: () => void): Unsubscribe {
    this.#listeners.set(query, listener);
    this.#awake.add(query);
    return () => {
      this.#wake(query);
      this.#awake.delete(query);
      this.#listeners.delete(query);
    };
  }

  resultOf<T>(query: LiveQuery<T>): QueryResult<T> {
    const now = this.#catchUp();
    return this.#asleep.has(query) ? query.lastResult : query.resultIn(now);
  }

  tellListeners(): void {
    this.#catchUp();
    for (const query of [...this.#awake]) {
      runGuarded(() => this.#listeners.get(query)?.(), 'A Hawser watcher failed. It stays subscribed.');
      if (this.#awake.has(query)) this.#putToSleep(query);
    }
  }

  #catchUp(): Snapshot {
    const [before, now] = [this.#seen, this.latest()];
    if (before && before.copies !== now.copies && this.#asleep.size > 0) {
      for (const query of [...this.#touched(before, now)]) this.#wake(query);
    }
    return (this.#seen = now);
  }

  *#touched(before: Snapshot, now: Snapshot): Generator<Query> {
    if (before.copies.size !== now.copies.size || String(before.unavailableShares) !== String(now.unavailableShares)) {
      return yield* this.#asleep.keys();
    }
    for (const [share, copy] of now.copies) {
      const [old, readers] = [before.copies.get(share), this.#byShare.get(share)];
      if (old?.id !== copy.id || old.ranges !== copy.ranges) return yield* this.#asleep.keys();
      if (old === copy || !readers) continue;
      // A doubt may be about any key.
      if (old.doubts.length + copy.doubts.length > 0) return yield* this.#asleep.keys();
      const few = copy.fewChangesSince(old);
      for (const [query, reads] of readers.others) if (!few || few.some((key) => reads.hasRead(key))) yield query;
      for (const key of few ?? readers.ofKeys.keys()) yield* readers.ofKeys.get(key) ?? [];
    }
  }

  #putToSleep(query: Query): void {
    const reads = query.sleepIn(this.#catchUp());
    if (!reads) return;
    this.#awake.delete(query);
    this.#asleep.set(
      query,
      reads.map((share) => this.#index(query, share)),
    );
  }

  /** Returns what undoes it. */
  #index(query: Query, reads: ShareWriter): () => void {
    const [share, keys] = [reads.base.name, reads.fewKeysRead()];
    if (keys?.length === 0) return () => {};
    const readers: Readers = this.#byShare.get(share) ?? { ofKeys: new Map(), others: new Map() };
    this.#byShare.set(share, readers);
    if (!keys) readers.others.set(query, reads);
    for (const key of keys ?? []) readers.ofKeys.set(key, (readers.ofKeys.get(key) ?? new Set<Query>()).add(query));
    return () => {
      readers.others.delete(query);
      for (const key of keys ?? []) {
        const ofKey = readers.ofKeys.get(key)!;
        if (ofKey.delete(query) && ofKey.size === 0) readers.ofKeys.delete(key);
      }
      if (readers.others.size + readers.ofKeys.size === 0) this.#byShare.delete(share);
    };
  }

  #wake(query: Query): void {
    const entries = this.#asleep.get(query);
    if (!entries) return;
    entries.forEach((remove) => remove());
    this.#asleep.delete(query);
    this.#awake.add(query);
    query.wakeIn(this.#seen!);
  }
}
