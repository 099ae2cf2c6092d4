import type { ShareCopy } from './share-copy.js';

/** What a collection needs of a snapshot to tell its changes. */
interface Copies {
  readonly shares: readonly string[];
  /** @internal */
  readonly copies: ReadonlyMap<string, ShareCopy>;
}

/** A snapshot and a later one, such as the `Changes` that a watcher is given. */
export interface SnapshotPair {
  readonly before: Copies;
  readonly after: Copies;
  /** @internal What the watcher last saw of the shares that were unavailable before. */
  readonly lastSeen?: ReadonlyMap<string, ShareCopy>;
}

/**
 * @internal Returns the copy from which a share's changes are counted. For one that is back, that is the last one seen.
 * One that was closed and opened again has a new identity, and so none.
 */
export function copyBefore({ before, after, lastSeen }: SnapshotPair, share: string): ShareCopy | undefined {
  const [copy, now] = [before.copies.get(share) ?? lastSeen?.get(share), after.copies.get(share)];
  return now && now.identity !== copy?.identity ? undefined : copy;
}
