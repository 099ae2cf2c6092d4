import { TUNING } from '../tuning.js';
import type { RecentRate } from './recent-rate.js';

/** Below 1, so that some attempts are quick whenever the delay is only a queue. */
const MINIMUM = 0.9;
/** The cost of a wider limit shows a second later, as calls that await turns, so a large step would overshoot. */
const GROWTH_PER_INTERVAL = 1 / 32;
/** Calls that await turns take up no more of the limit. The rest is for new work, which may not need their keys. */
const MOST_FOR_TURNS = 0.75;
/** What a gateway has asked for is doubled whenever it has not asked again for so long. */
const EASE_MS = 500;

/** How many calls are under way, by what they wait for. */
export interface Load {
  inFlight: number;
  awaitingTurns: number;
}

/**
 * Decides how many attempts a process may have in flight, from how long they take to come back in its view. The limit creeps up while
 * most are quick, and after two slow intervals it falls to its minimum. The rules are those of the Java client's `Limiter`.
 */
export class Limiter {
  #limit: number = TUNING.mostInFlight;
  /** The shortest mean of any interval, which is taken for the time that an attempt needs without queues. */
  #idleMs: number | undefined;
  #allSlowSinceMs = Infinity;
  /** Attempts sent before then say nothing new. So a stall makes one slow interval, however many it held up. */
  #slowAtMs = -Infinity;
  #lastIntervalWasSlow = false;
  /** While attempts stay slow: from when a wider limit may be tried, and how long they took before that. */
  #widening: { atMs: number; meanAtMinimumMs: number } | undefined;
  #heldBack = { to: Infinity, atMs: 0 };
  #interval: { startMs: number; samples: number; slowSamples: number; totalMs: number } | undefined;

  /** Whether the process starts far more calls than it has lately got through, so that a delay is its own doing. */
  isSurging = false;

  constructor(private readonly rate: RecentRate) {}

  get limit(): number {
    return Math.min(this.#limit, this.#ceiling);
  }

  /** Tells whether most attempts of the last interval took longer than is allowed, unless that ended long before so many ms ago. */
  wasSlowWithin(ms: number): boolean {
    return this.#lastIntervalWasSlow && performance.now() - this.#slowAtMs < ms + TUNING.slowSpellMs;
  }

  get isHeldBack(): boolean {
    return this.#ceiling < TUNING.mostInFlight;
  }

  get #ceiling(): number {
    return this.#heldBack.to * 2 ** Math.floor((performance.now() - this.#heldBack.atMs) / EASE_MS);
  }

  /** A little less than carries the best recent rate. Without it, a busy process gives way to the quiet ones until it has nothing. */
  get minimum(): number {
    const carried = Math.floor(MINIMUM * this.rate.perMs * this.#allowedMs);
    return Math.max(TUNING.leastInFlight, Math.min(carried, TUNING.mostInFlight));
  }

  hasRoom({ inFlight, awaitingTurns }: Load): boolean {
    const limit = this.limit;
    return inFlight + Math.min(awaitingTurns, Math.floor(MOST_FOR_TURNS * limit)) < limit;
  }

  /** Takes the limit below the minimum if need be. The minimums of a crowd can add up to more than their gateway can serve. */
  holdBack({ inFlight }: Load): void {
    // The delay is a backlog. If that were taken for a longer way, it would stay for good.
    this.#allSlowSinceMs = Infinity;
    this.#heldBack = { to: Math.max(1, Math.floor(Math.min(this.limit, inFlight) / 2)), atMs: performance.now() };
  }

  onBack(sentMs: number, nowMs: number, load: Load): void {
    const isSlow = nowMs - sentMs > this.#allowedMs;
    this.#allSlowSinceMs = isSlow ? Math.min(this.#allSlowSinceMs, nowMs) : Infinity;
    if (sentMs < this.#slowAtMs) {
      // All that the interval has so far has overtaken this attempt, as reruns do, and so says nothing of the queue.
      this.#interval = undefined;
      return;
    }
    const interval = (this.#interval ??= { startMs: nowMs, samples: 0, slowSamples: 0, totalMs: 0 });
    interval.samples++;
    interval.totalMs += nowMs - sentMs;
    if (isSlow) interval.slowSamples++;
    if (nowMs - interval.startMs < TUNING.queueingMs) return;
    this.#interval = undefined;
    this.#endInterval(interval.slowSamples > interval.samples / 2, interval.totalMs / interval.samples, nowMs, load);
  }

  /** Attempts that queue longest lose most, so commits alone would hide a backlog. A quick denial may have gone only part of the way. */
  onDenied(sentMs: number, nowMs: number, load: Load): void {
    if (nowMs - sentMs > this.#allowedMs) this.onBack(sentMs, nowMs, load);
  }

  get #allowedMs(): number {
    return 2 * (this.#idleMs ?? TUNING.slowSpellMs) + TUNING.queueingMs;
  }

  #endInterval(wasSlow: boolean, meanMs: number, nowMs: number, { awaitingTurns }: Load): void {
    // If the minimum has had time to follow any loss of capacity, and still no attempt is quick, the way has become longer.
    const wayIsLonger = nowMs - this.#allSlowSinceMs > TUNING.slowSpellMs + TUNING.staleViewMs;
    this.#idleMs = wayIsLonger ? meanMs : Math.min(this.#idleMs ?? meanMs, meanMs);
    // Each turn holds off younger attempts, which then ask for turns too. New work must not feed such a convoy.
    const isConvoy = awaitingTurns > Math.max(TUNING.hotKeys, this.minimum / 2);
    if (isConvoy || (wasSlow && this.#lastIntervalWasSlow)) {
      this.#limit = this.#limitWhileSlow(meanMs, nowMs, isConvoy || this.isSurging || this.isHeldBack);
    } else if (!wasSlow) {
      this.#widening = undefined;
      const grown = this.#limit + 1 + Math.round(GROWTH_PER_INTERVAL * this.#limit);
      this.#limit = Math.max(this.minimum, Math.min(grown, TUNING.mostInFlight));
    }
    if (wasSlow) this.#slowAtMs = nowMs;
    this.#lastIntervalWasSlow = wasSlow;
  }

  /** A delay that outlasts the fall to the minimum may be no queue. So the limit is widened for as long as the delay does not follow. */
  #limitWhileSlow(meanMs: number, nowMs: number, isOwnDoing: boolean): number {
    const [{ minimum }, widening] = [this, this.#widening];
    const isWaiting = widening !== undefined && nowMs < widening.atMs;
    if (widening && !isWaiting && !isOwnDoing && meanMs <= 1.5 * widening.meanAtMinimumMs) {
      const carried = Math.floor(this.rate.perMs * (meanMs + TUNING.queueingMs));
      const next = this.#limit < 2 * minimum ? Math.min(2 * minimum, carried) : carried;
      return Math.max(minimum, Math.min(next, TUNING.mostInFlight));
    }
    this.#widening = { atMs: isWaiting ? widening.atMs : nowMs + TUNING.staleViewMs, meanAtMinimumMs: meanMs };
    return minimum;
  }
}
