import { copyBefore } from '../view/changes.js';
import type { ShareCopy } from '../view/share-copy.js';
import type { Changes, Snapshot } from '../view/snapshot.js';
import type { Views } from '../view/views.js';
import { runGuarded } from './listeners.js';

interface News {
  readonly snapshot: Snapshot;
  /** What `Views.catchUps` was at that snapshot. */
  readonly catchUps: number;
}

/** Serves one callback of `Hawser.watch`. client/watcher-cases.txt holds it to what Java's watchers hear. */
export class Watcher {
  #seen: News | undefined;
  /** What it last saw of the shares that are unavailable, so that it hears what has changed when they are back. */
  #lastSeen = new Map<string, ShareCopy>();
  /** The snapshots that must be given before the latest: the first, and the last before each deletion. */
  readonly #kept: News[] = [];

  constructor(
    private readonly views: Views,
    private readonly callback: (snapshot: Snapshot, changes: Changes) => void,
    private readonly isSubscribed: () => boolean,
  ) {
    this.keepLatest();
  }

  /** Sees to it that the latest snapshot is given, whatever comes before the watcher can run. */
  keepLatest(): void {
    this.#kept.push(this.#latest);
  }

  /** Gives all that is waiting. */
  run(): void {
    for (const { snapshot, catchUps } of this.#kept.splice(0))
      this.#tell({ snapshot: snapshot.withoutSharesClosedBy(this.views.latest), catchUps });
    this.#tell(this.#latest);
  }

  get #latest(): News {
    return { snapshot: this.views.latest, catchUps: this.views.catchUps };
  }

  #tell(news: News): void {
    if (!this.isSubscribed()) return;
    const [seen, after] = [this.#seen, news.snapshot];
    const before = seen?.snapshot ?? after.withoutShares();
    const deletedShares = before.sharesDeletedBy(after);
    if (seen && !after.hasChangedSince(before) && deletedShares.length === 0) {
      this.#seen = { snapshot: before, catchUps: news.catchUps };
      return;
    }
    const isCatchUp = seen?.catchUps !== news.catchUps;
    const changes = { before, after, lastSeen: this.#lastSeen, deletedShares, isCatchUp };
    this.#seen = news;
    this.#lastSeen = new Map();
    for (const share of after.unavailableShares) {
      const copy = copyBefore(changes, share);
      if (copy) this.#lastSeen.set(share, copy);
    }
    runGuarded(() => this.callback(after, changes), 'A Hawser watcher failed. It stays subscribed.');
  }
}
