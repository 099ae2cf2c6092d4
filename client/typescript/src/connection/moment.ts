let momentsTaken = 0;

/**
 * A point in this process's time, on two clocks. The monotonic one may stand still while a laptop sleeps, and the
 * wall clock may be set back. The longer of their two answers is therefore the one that does not understate an age.
 */
export class Moment {
  /** A browser's clocks are too coarse to order two moments. */
  readonly #serial = ++momentsTaken;
  readonly #monotonicMs = performance.now();
  readonly #wallMs = Date.now();

  elapsedMs(): number {
    return Math.max(performance.now() - this.#monotonicMs, Date.now() - this.#wallMs);
  }

  isAfter(other: Moment): boolean {
    return this.#serial > other.#serial;
  }
}

/** Is `setTimeout` for a delay of any length. That fires at once if the delay does not fit 31 bits. */
export const after = (delayMs: number, callback: () => void) => setTimeout(callback, Math.min(delayMs, 0x7fffffff));
