import { TUNING } from '../tuning.js';
import { RecentRate } from './recent-rate.js';

/** The part of its time that a call may spend in a queue. The rest is for its own runs and turns. */
const FOR_WAITING = 2 / 3;
const ALWAYS_KEPT = 4;
const LEAST_RETRY_MS = 500;

/** What a sweep tells a queue of one of its calls. */
export interface Waiting {
  /** Differs from one sweep to the next. */
  readonly sweep: number;
  readonly deadlineMs: number;
  readonly leftMs: number;
  /** A backlog stands in a queue before this one. Every attempt is then slow, and this queue cannot show what it serves. */
  readonly isBehindBacklog?: boolean;
}

/**
 * The one rule by which a queue refuses calls: a call is refused if those ahead of it would take over two thirds of the time that it has left.
 * The wait is that of the present queue at its best recent rate, so refusals end as soon as the queue is short enough, whatever came before.
 *
 * The rule applies only once the queue has stood for two thirds of the call's deadline. Until then it may not have shown what it can serve, so
 * a burst or a stall only costs time. Nor does it apply to the first few calls, which keep their process's place wherever it competes.
 */
export class WaitForecast {
  /** The backlog of a slow spell is largest at its end, when the rate from before it must still be known. */
  readonly #rate = new RecentRate(2 * TUNING.slowSpellMs);
  #standsSinceMs = performance.now();
  #sweep = NaN;
  /** How many calls the latest sweep has kept so far. */
  #kept = 0;

  /** For how long the queue has not been empty. */
  get stoodMs(): number {
    return performance.now() - this.#standsSinceMs;
  }

  onServed(): void {
    this.#rate.onServed();
  }

  /** Brings it up to date. The owner of a queue that can be empty calls this often. */
  advance(isEmpty: boolean): void {
    this.#rate.advance();
    if (isEmpty) this.#standsSinceMs = performance.now();
  }

  refuses(ahead: number, deadlineMs: number, leftMs = deadlineMs): boolean {
    return (
      ahead >= ALWAYS_KEPT &&
      this.stoodMs > FOR_WAITING * deadlineMs &&
      this.#rate.msToServe(ahead) > FOR_WAITING * leftMs
    );
  }

  /** Judges a call that waits. A sweep asks this for all in the queue, oldest first, and so tells each one's place. */
  retryAfterMsIfRefused({ sweep, deadlineMs, leftMs, isBehindBacklog = false }: Waiting): number | undefined {
    if (sweep !== this.#sweep) {
      this.#sweep = sweep;
      this.#kept = 0;
      this.advance(isBehindBacklog);
    }
    if (this.refuses(this.#kept, deadlineMs, leftMs)) return this.retryAfterMs(this.#kept);
    this.#kept++;
    return undefined;
  }

  /** Returns when a call that is refused behind so many others should be tried again: once a third of them have been served. */
  retryAfterMs(ahead: number): number {
    return Math.max(LEAST_RETRY_MS, Math.min(Math.round(this.#rate.msToServe(ahead / 3)), TUNING.slowSpellMs));
  }
}
