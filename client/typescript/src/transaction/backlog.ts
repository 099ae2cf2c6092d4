const LONG_WAIT_MS = 1000;

/** What a queue needs to know of all the process's calls. */
export interface Traffic {
  callsInProgress(): number;
  /** Whether all work is held up, but not yet for longer than a cluster is slow in passing. */
  mayBeInSlowSpell(): boolean;
}

/**
 * Decides when a queue of calls takes no more.
 *
 * Once a call leaves after a long wait, the number of calls in progress is noted. If that goes on growing, the application
 * starts work faster than it ends, and the queue is cut to what it serves in a second. So a fixed number in progress, a
 * single burst, or what piles up during a stall or a slow spell is refused nothing.
 */
export class Backlog {
  #length = 0;
  #maxCalls = Infinity;
  #maxLength = Infinity;
  #countedSinceMs = 0;
  #leftSince = 0;

  /** A queue is never full while it is shorter than the least limit, nor before it holds more work than is tolerated. */
  constructor(
    private readonly leastLimit: number,
    private readonly traffic: Traffic,
    private readonly toleratedMs = 0,
  ) {}

  get isFull(): boolean {
    return this.#length >= this.#maxLength;
  }

  /** Counts a call in, and returns what counts it out. */
  join(): () => void {
    const joinedMs = performance.now();
    this.#length++;
    return () => this.#onLeft(joinedMs, performance.now());
  }

  #onLeft(joinedMs: number, nowMs: number): void {
    this.#leftSince++;
    if (--this.#length === 0) {
      this.#maxCalls = this.#maxLength = Infinity;
    } else if (this.#maxCalls !== Infinity) {
      if (nowMs - this.#countedSinceMs >= LONG_WAIT_MS / 2) this.#review(nowMs);
    } else if (nowMs - joinedMs >= LONG_WAIT_MS) {
      this.#noteCalls();
      this.#startCounting(nowMs);
    }
  }

  #review(nowMs: number): void {
    const served = (this.#leftSince * LONG_WAIT_MS) / (nowMs - this.#countedSinceMs);
    const isOverlong = this.#length * LONG_WAIT_MS > served * this.toleratedMs;
    if (this.#length < served / 2) {
      this.#maxCalls = this.#maxLength = Infinity;
    } else if (this.#maxLength === Infinity && this.traffic.mayBeInSlowSpell()) {
      this.#noteCalls();
    } else if (this.#maxLength !== Infinity || (isOverlong && this.traffic.callsInProgress() > this.#maxCalls)) {
      this.#maxLength = Math.max(this.leastLimit, served);
    }
    this.#startCounting(nowMs);
  }

  #noteCalls(): void {
    // Even a steady load comes unevenly.
    this.#maxCalls = (17 / 16) * this.traffic.callsInProgress() + 2;
  }

  #startCounting(nowMs: number): void {
    this.#countedSinceMs = nowMs;
    this.#leftSince = 0;
  }
}
