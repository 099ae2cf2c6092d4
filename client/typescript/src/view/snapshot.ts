import type { Moment } from '../connection/moment.js';
import { ShareNotOpenError } from '../errors.js';
import { Share } from '../share.js';
import type { TransactionId } from '../wire/id.js';
import type { ShareCopy, ShareReader } from './share-copy.js';

/** What collections are read in: a snapshot, a transaction or a live query. */
export interface ReadContext {
  /** The cluster's time of the state that is read. It is no date, and only its order matters. */
  readonly time: number;
  /** @internal */
  reader(share: string): ShareReader;
}

/** All open shares at one moment. It never changes, and reading it needs no server. */
export class Snapshot implements ReadContext {
  /** @internal */
  readonly copies: ReadonlyMap<string, ShareCopy>;
  /** @internal */
  readonly freshAt: Moment;
  readonly time: number;

  /** @internal */
  constructor(time: number, copies: ReadonlyMap<string, ShareCopy>, freshAt: Moment) {
    this.time = time;
    this.copies = copies;
    this.freshAt = freshAt;
  }

  /** The snapshot holds every commit that was confirmed more than this long ago. It grows while you keep the snapshot. */
  get ageMs(): number {
    return this.freshAt.elapsedMs();
  }

  /** The names of the shares that it holds. */
  get shares(): string[] {
    return [...this.copies.keys()];
  }

  /** Returns one of its shares, from which to get collections. This is no handle, and does not keep the share open. */
  share(name: string): Share {
    return new Share(this.reader(name).name);
  }

  /** @internal */
  reader(share: string): ShareCopy {
    const copy = this.copies.get(share);
    if (!copy) throw new ShareNotOpenError(share);
    return copy;
  }

  /** @internal A share that has been closed since is no change. */
  hasChangedSince({ copies }: Snapshot): boolean {
    return this.copies !== copies && [...this.copies].some(([name, copy]) => copy !== copies.get(name));
  }

  /** @internal */
  isInDoubt(id: TransactionId): boolean {
    return [...this.copies.values()].some((copy) => copy.doubts.some((doubt) => doubt.id === id));
  }
}

/** The step from one snapshot to a later one. Ask a collection what changed in it. */
export interface Changes {
  readonly before: Snapshot;
  readonly after: Snapshot;
}
