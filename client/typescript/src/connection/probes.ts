import { Moment } from './moment.js';

const REMEMBERED = 256;
const STEADY_FACTOR = 1.5;

/** Remembers when recent probes were sent, which gives snapshots their age and turns their lease. */
export class Probes {
  /** The recent time to the gateway and back. */
  roundTripMs = 0;
  /** The round trip to the gateway that the process has moved to, until a probe is answered there. */
  expectedMs = 0;

  readonly #sentAt = new Map<number, Moment>();
  #latest = 0;
  #lastRoundTripsMs: number[] = [];
  #latestAnswered = 0;
  /** The quickest round trip of this session. */
  #quickestMs = Infinity;

  /** The least of the last few round trips, which a stall does not change. */
  get leastRoundTripMs(): number {
    return this.#lastRoundTripsMs.length === 0 ? 0 : Math.min(...this.#lastRoundTripsMs);
  }

  /** The round trip without a slow spell. The last few show the distance if they agree, and else the session's quickest does. */
  get bestRoundTripMs(): number {
    const leastMs = this.leastRoundTripMs;
    const agree = this.#lastRoundTripsMs.every((ms) => ms <= STEADY_FACTOR * leastMs);
    return agree ? leastMs : Math.min(this.#quickestMs, leastMs);
  }

  /** The round trip of what is sent next, which just after a move may be longer than the last few. */
  get nextRoundTripMs(): number {
    return Math.max(this.leastRoundTripMs, this.expectedMs);
  }

  get msSinceLatest(): number {
    return this.sentAt(this.#latest)?.elapsedMs() ?? Infinity;
  }

  /** How much longer than the session's quickest the oldest unanswered probe has taken so far, or 0 before any answer. */
  get overdueMs(): number {
    const oldest = this.sentAt(Math.max(this.#latestAnswered, this.#latest - REMEMBERED) + 1);
    return oldest ? Math.max(0, oldest.elapsedMs() - this.#quickestMs) : 0;
  }

  onWelcome(): void {
    this.#quickestMs = Infinity;
  }

  /** Numbers a probe that is about to be sent. Numbers keep rising from one session to the next. */
  next(): number {
    this.#sentAt.set(++this.#latest, new Moment());
    this.#sentAt.delete(this.#latest - REMEMBERED);
    return this.#latest;
  }

  sentAt(probe: number): Moment | undefined {
    return this.#sentAt.get(probe);
  }

  onAnswered(probe: number, heldMs: number): void {
    const elapsedMs = this.sentAt(probe)?.elapsedMs();
    if (elapsedMs === undefined) return;
    const sampleMs = Math.max(0, elapsedMs - heldMs);
    this.expectedMs = 0;
    this.#latestAnswered = Math.max(this.#latestAnswered, probe);
    this.#quickestMs = Math.min(this.#quickestMs, sampleMs);
    this.#lastRoundTripsMs = [...this.#lastRoundTripsMs.slice(-2), sampleMs];
    this.roundTripMs = this.roundTripMs === 0 ? sampleMs : (3 * this.roundTripMs + sampleMs) / 4;
  }
}
