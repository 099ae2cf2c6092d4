import type { ClusterTime } from '../connection/connection.js';
import { RefusedError } from '../errors.js';
import { refused } from '../outcomes.js';
import { formatId, parseId, type TransactionId } from '../wire/id.js';
import { type Minted, Acknowledgements } from './acknowledgements.js';

const MAX_UNUSED = 250_000;
const MAX_REMEMBERED = 10_000;
const FAR_AHEAD_MICROS = 30 * 60e6;
const ORIGIN_GAP_MS = 10_000;
/** Outcomes are kept by their ids' births, and a few minutes longer than is promised. An id may use up this much of those. */
const USABLE_MS = 4 * 60_000;

/**
 * Mints ids, and says how far their outcomes have been heard.
 *
 * The library's own ids have an origin of their own, whose `Acknowledgements` let groups forget each outcome once it has been delivered.
 *
 * The application's ids are kept by time, and a commit for longer if its sender may not have heard of it. They are used in any order, or
 * never, so their origin acknowledges with one time. After an unknown outcome that must never rise again, and the process takes a new
 * origin. Gateways ration those, so it does that only now and then, and acknowledges nothing meanwhile.
 */
export class Ids {
  readonly #ownOrigins = new Set<bigint>();
  readonly #unused = new Set<TransactionId>();
  readonly #usedForOthers = new Set<TransactionId>();
  #owner = -1n;
  #origin = 0n;
  #acknowledgements = new Acknowledgements(-1n, 0n);
  /** Whether an outcome of that origin is unknown. */
  #isSpoilt = false;
  #nextOriginAtMs = -Infinity;
  #lastBirth = 0;
  #loggedTime = 0;

  onWelcome(owner: bigint): void {
    if (owner === this.#owner) return;
    this.#owner = owner;
    this.#takeOrigin();
    // It is as random as the other, and no origin of the application's ids is even.
    this.#acknowledgements = new Acknowledgements(owner, this.#origin ^ 1n);
  }

  /** Notes a time that some group has logged. */
  onLoggedTime(time: number): void {
    this.#loggedTime = Math.max(this.#loggedTime, time);
  }

  onUnknown(id: TransactionId): void {
    if (this.mayAcknowledge(id)) this.#isSpoilt = true;
  }

  lastAcknowledgement(): ReturnType<Acknowledgements['last']> {
    return this.#acknowledgements.last();
  }

  /** Mints an id for a call that has brought none. */
  mintForCall(): Minted {
    return this.#acknowledgements.mint(this.#loggedTime);
  }

  /** Mints an id that no acknowledgement will name as delivered. */
  mint(): TransactionId {
    if (this.#isSpoilt && performance.now() >= this.#nextOriginAtMs) {
      this.#nextOriginAtMs = performance.now() + ORIGIN_GAP_MS;
      this.#takeOrigin();
    }
    this.#lastBirth = Math.max(this.#lastBirth + 1, this.#loggedTime);
    return formatId({ owner: this.#owner, origin: this.#origin, birth: this.#lastBirth });
  }

  /**
   * Mints an id for the application to bring back with a transaction. Its birth is never estimated: this process's clocks may jump, and
   * the cluster's time stands still while all its servers are down.
   */
  mintForLater(heard: ClusterTime): TransactionId {
    if (heard.askedAt.elapsedMs() > USABLE_MS) {
      const why =
        "No id can be made, as this process has not heard the cluster's time for four minutes, by its own clocks.";
      throw new RefusedError(refused('unavailable', why));
    }
    const id = this.mint();
    remember(this.#unused, id, MAX_UNUSED);
    return id;
  }

  /** Spends an id that the application brought. Groups would take a second call's attempts for copies of the first's. */
  spend(id: TransactionId): boolean {
    return this.isOwn(id) ? this.#unused.delete(id) : !this.liesFarAhead(id) && remember(this.#usedForOthers, id);
  }

  /** A gateway ends the session that sends an id from the far future, as a mistyped one may be. */
  liesFarAhead(id: TransactionId): boolean {
    return parseId(id).birth - this.#loggedTime > FAR_AHEAD_MICROS;
  }

  /** Returns how far the id's birth lies behind the cluster's time. */
  ageMsOf(id: TransactionId): number {
    return (this.#loggedTime - parseId(id).birth) / 1000;
  }

  /** Tells whether this process minted the id. No other can use that without adopting it. */
  isOwn(id: TransactionId): boolean {
    return this.#ownOrigins.has(parseId(id).origin | 1n);
  }

  mayAcknowledge(id: TransactionId): boolean {
    return !this.#isSpoilt && parseId(id).origin === this.#origin;
  }

  #takeOrigin(): void {
    this.#origin = this.#drawOrigin();
    this.#isSpoilt = false;
  }

  #drawOrigin(): bigint {
    const origin = crypto.getRandomValues(new BigUint64Array(1))[0]! | 1n;
    remember(this.#ownOrigins, origin);
    return origin;
  }
}

function remember<T>(set: Set<T>, element: T, limit = MAX_REMEMBERED): boolean {
  if (set.has(element)) return false;
  set.add(element);
  if (set.size > limit) set.delete(set.values().next().value!);
  return true;
}
