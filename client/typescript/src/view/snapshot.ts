import type { Moment } from '../connection/moment.js';
import { ShareNotOpenError, ShareUnavailableError } from '../errors.js';
import { Handle } from '../handle.js';
import { Share } from '../share.js';
import { requireOutsideBody } from '../transaction/running-body.js';
import type { TransactionId } from '../wire/id.js';
import type { SnapshotPair } from './changes.js';
import type { ReadContext } from './read-context.js';
import type { ShareCopy } from './share-copy.js';
import type { ShareIdentity } from './share-identity.js';

/** The step from one snapshot to a later one. Ask a collection what changed in it. */
export interface Changes extends SnapshotPair {
  readonly before: Snapshot;
  readonly after: Snapshot;
  /** The names of the shares that `before` has, if only as unavailable, and that have been deleted since. A watcher is given this. */
  readonly deletedShares?: readonly string[];
  /**
   * Whether some of the way came only as a net change: in the first call, when a share was opened or is back, after the process fell behind,
   * and when a deleted share's last commits may be missing. A watcher is given this.
   */
  readonly isCatchUp?: boolean;
}

/** All open shares at one moment. It never changes, and reading it needs no server. */
export class Snapshot extends Handle implements ReadContext {
  /** @internal */
  readonly copies: ReadonlyMap<string, ShareCopy>;
  /** @internal */
  readonly freshAt: Moment;
  /** @internal All snapshots of one connection have it in common, and no others. */
  readonly origin: symbol;
  readonly time: number;
  /** The names of the shares that are open, but that it does not hold, because their group is down or cannot be reached. */
  readonly unavailableShares: readonly string[];
  readonly #unavailable: readonly ShareIdentity[];
  #emptied: Snapshot | undefined;

  /** @internal */
  constructor(
    origin: symbol,
    time: number,
    copies: ReadonlyMap<string, ShareCopy>,
    freshAt: Moment,
    unavailable: readonly ShareIdentity[] = [],
  ) {
    super();
    this.origin = origin;
    this.#unavailable = unavailable;
    this.unavailableShares = unavailable.map(({ name }) => name);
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
    return new Share(this.copyOf(name).identity);
  }

  /**
   * Lets a transaction's body read this snapshot, which otherwise throws. The commit is not checked against such reads, so a write that
   * rests on them can undo another's. Use it for what never changes, or to compare with what a user has seen.
   */
  unchecked(): ReadContext {
    return { time: this.time, reader: (share) => this.copyOf(share) };
  }

  /** @internal */
  reader(share: string): ShareCopy {
    requireOutsideBody(
      'A body cannot read a snapshot, as its commit would not be checked against that. Read from the transaction, or from snapshot.unchecked() if you mean it.',
    );
    return this.copyOf(share);
  }

  /** @internal */
  copyOf(share: string): ShareCopy {
    const copy = this.copies.get(share);
    if (copy) return copy;
    throw this.unavailableShares.includes(share) ? new ShareUnavailableError(share) : new ShareNotOpenError(share);
  }

  /** @internal Returns the same shares without their objects. */
  emptied(): Snapshot {
    this.#emptied ??= new Snapshot(
      this.origin,
      this.time,
      new Map(Array.from(this.copies, ([name, copy]) => [name, copy.emptied()])),
      this.freshAt,
    );
    return this.#emptied;
  }

  /** @internal Takes other copies of its shares, which were made from those of this or an earlier snapshot. */
  withCopies(copies: ReadonlyMap<string, ShareCopy>, { time, freshAt }: Snapshot): Snapshot {
    return new Snapshot(this.origin, time, copies, freshAt, this.#unavailable);
  }

  /** @internal */
  withoutShares(): Snapshot {
    return new Snapshot(this.origin, this.time, new Map(), this.freshAt);
  }

  /** @internal */
  without(share: string): Snapshot {
    const copies = new Map([...this.copies].filter(([name]) => name !== share));
    const unavailable = this.#unavailable.filter(({ name }) => name !== share);
    return new Snapshot(this.origin, this.time, copies, this.freshAt, unavailable);
  }

  /** @internal Returns the names of its shares, the unavailable ones included, that a later snapshot lacks because they were deleted. */
  sharesDeletedBy(later: Snapshot): string[] {
    const deleted = this.#identities().filter(({ isDeleted }) => isDeleted);
    const kept = new Set(deleted.length > 0 ? later.#identities() : []);
    return deleted.filter((identity) => !kept.has(identity)).map(({ name }) => name);
  }

  /** @internal It keeps deleted shares, whose last commits a watcher may not have had. */
  withoutSharesClosedBy(later: Snapshot): Snapshot {
    const kept = new Set(later.#identities());
    const closed = this.#identities().filter((identity) => !identity.isDeleted && !kept.has(identity));
    return closed.reduce<Snapshot>((snapshot, { name }) => snapshot.without(name), this);
  }

  #identities(): ShareIdentity[] {
    return [...Array.from(this.copies.values(), ({ identity }) => identity), ...this.#unavailable];
  }

  /** @internal A share that has been closed since is no change. */
  hasChangedSince({ copies, unavailableShares }: Snapshot): boolean {
    if (this.copies === copies) return false;
    if (String(this.unavailableShares) !== String(unavailableShares)) return true;
    return [...this.copies].some(([name, copy]) => copy !== copies.get(name));
  }

  /** @internal */
  isInDoubt(id: TransactionId): boolean {
    return [...this.copies.values()].some((copy) => copy.doubts.some((doubt) => doubt.id === id));
  }
}
