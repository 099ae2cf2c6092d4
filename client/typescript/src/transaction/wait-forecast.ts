import { TUNING } from '../tuning.js';
import { FOR_WAITING, PERIOD_MS } from './growth.js';
import { RecentRate } from './recent-rate.js';

const ALWAYS_KEPT = 4;
const SPEED_UP_OF_A_YOUNG_LINE = 3;
const LEAST_RETRY_MS = 500;

/** What a sweep tells a queue of one of its calls. */
export interface Waiting {
  /** Differs from one sweep to the next. */
  readonly sweep: number;
  readonly deadlineMs: number;
  readonly leftMs: number;
  /** Whether the `Growth` of its process or its share has the queue cut for it. */
  readonly isCut: boolean;
  /** A backlog stands in a queue before this one. Every attempt is then slow, and this queue cannot show what it serves. */
  readonly isBehindBacklog?: boolean;
}

/**
 * How a queue refuses calls that its `Growth` has not cut: a call is refused if it cannot get through in the time that it has left. The wait is that of the
 * present queue at its best recent rate. So a burst or a stall that is worked off in time only delays calls, and refusals end as soon as the
 * queue is short enough.
 *
 * A queue that has had to refuse is overloaded, for calls with that deadline or a shorter one. It then allows a wait of two thirds of the time
 * that is left, until it is empty or has refused nothing for a slow spell.
 *
 * The rule applies only once the queue has stood for two thirds of the call's deadline, as it may not have shown before what it can serve. Nor
 * does it apply to the first few calls, which keep their process's place wherever it competes.
 */
export class WaitForecast {
  /** The backlog of a slow spell is largest at its end, when the rate from before it must still be known. */
  readonly #rate = new RecentRate(2 * TUNING.slowSpellMs);
  readonly #startMs = performance.now();
  #standsSinceMs = performance.now();
  /** The longest deadline for which it is overloaded, or 0. */
  #overloadedUpToMs = 0;
  #refusedAtMs = 0;
  #sweep = NaN;
  /** How many calls the latest sweep has kept so far. */
  #kept = 0;

  /** A line behind the holder of a key has one. That keeps the process's place, so a cut may leave nobody else. */
  constructor(private readonly holders = 0) {}

  /** For how long the queue has not been empty. */
  get stoodMs(): number {
    return performance.now() - this.#standsSinceMs;
  }

  /** Its best recent rate. */
  get perMs(): number {
    return this.#rate.perMs;
  }

  onServed(): void {
    this.#rate.onServed();
  }

  /** Brings it up to date. The owner of a queue that can be empty calls this often. */
  advance(isEmpty: boolean): void {
    this.#rate.advance();
    const nowMs = performance.now();
    if (isEmpty) this.#standsSinceMs = nowMs;
    if (isEmpty || nowMs - this.#refusedAtMs > TUNING.slowSpellMs) this.#overloadedUpToMs = 0;
  }

  /** Judges a call behind so many others, which must be refused if it says so. */
  refuses(ahead: number, deadlineMs: number, leftMs = deadlineMs): boolean {
    if (ahead < ALWAYS_KEPT || this.stoodMs <= FOR_WAITING * deadlineMs) return false;
    // A few calls may by chance be served much sooner than the rate says, unless that has been measured for a whole deadline.
    const byChance = this.stoodMs > deadlineMs ? 0 : Math.floor(2 * Math.sqrt(ahead));
    // A key's line may also have formed in a slow spell, and never have seen its usual rate.
    const speedUp = this.stoodMs > deadlineMs || this.holders === 0 ? 1 : SPEED_UP_OF_A_YOUNG_LINE;
    const refuses =
      deadlineMs <= this.#overloadedUpToMs
        ? this.#rate.msToServe(ahead) > FOR_WAITING * leftMs
        : this.#rate.msToServe(ahead - byChance) > speedUp * leftMs;
    // Hasty calls prolong no overload for patient ones.
    if (refuses && deadlineMs >= this.#overloadedUpToMs / 2) {
      this.#overloadedUpToMs = Math.max(this.#overloadedUpToMs, deadlineMs);
      this.#refusedAtMs = performance.now();
    }
    return refuses;
  }

  /** Judges a call that waits. A sweep asks this for all in the queue, oldest first, and so tells each one's place. */
  retryAfterMsIfRefused({ sweep, deadlineMs, leftMs, isCut, isBehindBacklog = false }: Waiting): number | undefined {
    if (sweep !== this.#sweep) {
      this.#sweep = sweep;
      this.#kept = 0;
      this.advance(isBehindBacklog);
    }
    // A line on a quiet key is new, and has had no time to show that it moves.
    const isTooLong =
      isCut &&
      performance.now() - this.#startMs > TUNING.queueingMs &&
      this.#rate.msToServe(this.#kept + this.holders) > PERIOD_MS;
    if (isTooLong || this.refuses(this.#kept, deadlineMs, leftMs)) return this.retryAfterMs(this.#kept);
    this.#kept++;
    return undefined;
  }

  /** Returns when a call that is refused behind so many others should be tried again: once a third of them have been served. */
  retryAfterMs(ahead: number): number {
    return Math.max(LEAST_RETRY_MS, Math.min(Math.round(this.#rate.msToServe(ahead / 3)), TUNING.slowSpellMs));
  }
}
