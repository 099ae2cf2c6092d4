/**
 * A point in this process's time, on two clocks. The monotonic one may stand still while a laptop sleeps, and the
 * wall clock may be set back. The longer of their two answers is therefore the one that does not understate an age.
 */
export class Moment {
  readonly #monotonicMs = performance.now();
  readonly #wallMs = Date.now();

  elapsedMs(): number {
    return Math.max(performance.now() - this.#monotonicMs, Date.now() - this.#wallMs);
  }

  isAfter(other: Moment): boolean {
    return this.#monotonicMs > other.#monotonicMs;
  }
}
