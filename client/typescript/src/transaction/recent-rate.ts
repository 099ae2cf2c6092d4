/** The memory is cut into so many periods. */
const PERIODS = 13;
/** Fewer calls say little about a rate, so a period with fewer counts together with those before it. */
const ENOUGH_CALLS = 8;

/**
 * Measures how fast a queue can be served: its best rate within a memory of some seconds. A stall or a slow spell, as under a new leader, is
 * therefore believed only once it has outlasted that memory.
 */
export class RecentRate {
  readonly #periodMs: number;
  /** The latest is first. */
  #servedInPeriods: number[] = [];
  #mostInAPeriod = 0;
  #periodStartMs = performance.now();
  #served = 0;

  constructor(memoryMs: number) {
    this.#periodMs = memoryMs / PERIODS;
  }

  get perMs(): number {
    return Math.max(this.#mostInAPeriod, this.#served >= ENOUGH_CALLS ? this.#served : 0) / this.#periodMs;
  }

  onServed(): void {
    this.#served++;
  }

  /** A queue that has served none is taken to serve one in each memory. */
  msToServe(calls: number): number {
    return calls / Math.max(this.perMs, 1 / (PERIODS * this.#periodMs));
  }

  /** Brings it up to date. Its owner calls this several times a period while there is work, and before work resumes. */
  advance(): void {
    const periods = Math.floor((performance.now() - this.#periodStartMs) / this.#periodMs);
    if (periods < 1) return;
    const ended = Array<number>(Math.min(periods, PERIODS)).fill(this.#served / periods);
    this.#servedInPeriods = [...ended, ...this.#servedInPeriods].slice(0, PERIODS);
    this.#periodStartMs += periods * this.#periodMs;
    this.#served = 0;

    this.#mostInAPeriod = 0;
    for (const latest of this.#servedInPeriods.keys()) {
      let [calls, end] = [0, latest];
      while (end < this.#servedInPeriods.length && calls < ENOUGH_CALLS) calls += this.#servedInPeriods[end++]!;
      if (latest === 0 || calls >= ENOUGH_CALLS)
        this.#mostInAPeriod = Math.max(this.#mostInAPeriod, calls / (end - latest));
    }
  }
}
