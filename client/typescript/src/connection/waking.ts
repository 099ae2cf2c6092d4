import { Moment } from './moment.js';

/** A hidden page ticks once a second, and that is no pause. */
const PAUSE_MS = 1500;

/**
 * Tells whether the process has just woken from a pause. What it knows of the gateways is then from before the pause, and
 * no reason to refuse a commit.
 */
export class Waking {
  #tickedAt = new Moment();
  #ticksLeft = 0;

  /** After a pause, the process has so many ticks to find out how things stand. */
  constructor(private readonly graceTicks: number) {}

  /** A call can come ahead of the first tick, so an overdue tick counts too. */
  get isRecent(): boolean {
    return this.#ticksLeft > 0 || this.#tickedAt.elapsedMs() > PAUSE_MS;
  }

  /** Counts a tick, and tells whether it is the first after a pause. */
  tickAndWasPaused(): boolean {
    const wasPaused = this.#tickedAt.elapsedMs() > PAUSE_MS;
    this.#ticksLeft = wasPaused ? this.graceTicks : Math.max(0, this.#ticksLeft - 1);
    this.#tickedAt = new Moment();
    return wasPaused;
  }
}
