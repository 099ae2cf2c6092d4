import { contains, rangeOf } from '../kernel/keys.js';
import type { Outcome } from '../outcomes.js';
import type { ShareKey } from '../shortcut/hot-keys.js';
import type { Attempt } from '../wire/attempt.js';
import { claimsOf } from './claims.js';

/** Beyond so many, the place that has been left for longest is lost. */
const MAX_PLACES = 1024;

/** A place in the leaders' queues. */
export interface QueuePlace {
  /** Names what the call queues for. */
  readonly queue: string;
  readonly rank: bigint;
  /** Whether an earlier call has had a turn in this place, and made no commit of it. */
  readonly hasWastedTurn: boolean;
}

/**
 * Keeps the places of calls that ended while they queued for a turn, each for the next call that wants the same. When one
 * round of a queue outlasts the deadline, a process that began at the back each time would never reach the front.
 */
export class KeptPlaces {
  readonly #byQueue = new Map<string, QueuePlace>();

  /** Returns the place that was kept for such a loser, or else a new one at its own rank, which is 0 if it has none yet. */
  take(lost: Attempt, lostOn: ShareKey, rank: bigint): QueuePlace {
    const queue = queueNameOf(lost, lostOn);
    const kept = this.#byQueue.get(queue);
    this.#byQueue.delete(queue);
    return kept && (rank === 0n || kept.rank < rank) ? kept : { queue, rank, hasWastedTurn: false };
  }

  /** Keeps the place of a call that has ended, unless it has been served. */
  onEnded(place: QueuePlace, outcome: Outcome<unknown>, hadTurn: boolean): void {
    const isServed = outcome.status === 'committed' || (outcome.status === 'aborted' && outcome.reason !== 'conflict');
    // A turn can come too late to be used, so one is forgiven. A body that is too slow for its deadline would else
    // stay at the front, and waste every turn there is.
    if (isServed || (hadTurn && place.hasWastedTurn)) return;
    const other = this.#byQueue.get(place.queue);
    if (other && other.rank <= place.rank) return;
    this.#byQueue.set(place.queue, { ...place, hasWastedTurn: hadTurn || place.hasWastedTurn });
    if (this.#byQueue.size > MAX_PLACES) this.#byQueue.delete(this.#byQueue.keys().next().value!);
  }
}

/**
 * The mode keeps readers from using up the places of writers. A range is named by its end, since that of an append starts
 * at each call's own snapshot.
 */
function queueNameOf(lost: Attempt, { share, key }: ShareKey): string {
  const onKey = claimsOf(lost).filter((claim) => claim.share === share && contains(claim.span, key));
  const main = onKey.find(({ mode }) => mode !== 'read') ?? onKey[0];
  return `${share}:${main?.mode ?? 'read'}:${rangeOf(main?.span ?? key).to}`;
}
