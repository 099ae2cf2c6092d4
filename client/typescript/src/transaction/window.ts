/** Just under what a gateway takes from one session by default, so that a burst waits here and is not refused. */
const MAX_SIZE = 8000;
export const MIN_SIZE = 4;
const ROUND_MS = 100;
/** The queueing that is put up with, beyond twice the time that a commit takes on an idle cluster. */
const TARGET_MS = 120;
const DEEPEST_CUT = 0.5;
const LIGHTEST_CUT = 0.85;
const RATE_PERIOD_MS = 1000;
const BEST_RATE_DECAY = 0.95;
const REMEMBERED_RATE_DECAY = 0.99;
/** With less than this part of the rate that it remembers, a process is held back too hard. */
const STARVED = 0.7;
const PERIODS_TO_GIVE_UP = 2;

/** How many calls are under way, by what they wait for. */
export interface Load {
  inFlight: number;
  awaitingTurns: number;
}

const newRound = (startMs: number) => ({ startMs, samples: 0, slowSamples: 0, totalMs: 0, mostRoom: 0 });

/**
 * Decides how many attempts a process may have in flight, from how long they take to come back in its view. The rules are
 * the Java client's, so that both kinds of process get the same share of an overloaded cluster. See journal/overload.md.
 */
export class Window {
  #size = MAX_SIZE;
  #idleMs = 10_000;
  /** Attempts sent before then say nothing new. So a stall makes one slow round, however many it held up. */
  #slowAtMs = -Infinity;
  #round: ReturnType<typeof newRound> | undefined;
  #lastRound = { wasSlow: false, meanMs: 0 };
  #period = { startMs: performance.now(), back: 0, turnsTookRoom: false, anyWasQuick: false };
  #periodsHeldBackInVain = 0;
  #bestPerMs = 0;
  #rememberedPerMs = 0;

  hasRoom(load: Load): boolean {
    return this.#roomOf(load) < this.#size;
  }

  onBack(sentMs: number, nowMs: number, load: Load): void {
    if (nowMs - sentMs <= this.#allowedMs) this.#period.anyWasQuick = true;
    this.#countForRate(nowMs);
    if (sentMs < this.#slowAtMs) return;
    const round = (this.#round ??= newRound(nowMs));
    round.samples++;
    round.totalMs += nowMs - sentMs;
    if (nowMs - sentMs > this.#allowedMs) round.slowSamples++;
    round.mostRoom = Math.max(round.mostRoom, this.#roomOf(load));
    if (nowMs - round.startMs >= ROUND_MS) this.#endRound(round, nowMs, load.awaitingTurns > this.#size / 2);
  }

  get #allowedMs(): number {
    return 2 * this.#idleMs + TARGET_MS;
  }

  /** What carries the best recent rate. Without it, a busy process gives way to the quiet ones until it has nothing. */
  get #leastSize(): number {
    return Math.floor(Math.max(MIN_SIZE, Math.min(MAX_SIZE, this.#bestPerMs * this.#allowedMs)));
  }

  /** A quarter is always left for new work, most of which may have nothing to do with the contended keys. */
  #roomOf({ inFlight, awaitingTurns }: Load): number {
    return inFlight + Math.min(awaitingTurns, this.#size - Math.floor(this.#size / 4));
  }

  #endRound(round: ReturnType<typeof newRound>, nowMs: number, mostAwaitTurns: boolean): void {
    const meanMs = round.totalMs / round.samples;
    const wasSlow = round.slowSamples > round.samples / 2;
    if (!wasSlow && !mostAwaitTurns) {
      this.#size = Math.min(MAX_SIZE, this.#size + 1 + Math.floor(this.#size / 4));
    } else if (mostAwaitTurns || this.#lastRound.wasSlow) {
      const cut = Math.max(DEEPEST_CUT, Math.min(LIGHTEST_CUT, this.#allowedMs / meanMs));
      this.#size = Math.max(this.#leastSize, Math.floor(cut * Math.min(this.#size, round.mostRoom)));
    }
    this.#idleMs = Math.min(this.#idleMs, meanMs);
    if (wasSlow) this.#slowAtMs = nowMs;
    this.#period.turnsTookRoom ||= mostAwaitTurns;
    this.#lastRound = { wasSlow, meanMs };
    this.#round = undefined;
  }

  #countForRate(nowMs: number): void {
    const { startMs, turnsTookRoom, anyWasQuick } = this.#period;
    const back = ++this.#period.back;
    if (nowMs - startMs < RATE_PERIOD_MS) return;
    const perMs = back / (nowMs - startMs);
    const isStarved = this.#size === MIN_SIZE || perMs < STARVED * this.#rememberedPerMs;
    const isInVain = isStarved && this.#lastRound.wasSlow && this.#size <= this.#leastSize && !turnsTookRoom;
    // One quick attempt shows that the way is short, and that the delay is the queue of other processes.
    this.#periodsHeldBackInVain = isInVain && !anyWasQuick ? this.#periodsHeldBackInVain + 1 : 0;
    if (this.#periodsHeldBackInVain >= PERIODS_TO_GIVE_UP) {
      // Holding back has cost throughput and not cured the delay, so the way itself has become longer.
      const toAllowMs = Math.min(1.25 * this.#lastRound.meanMs, 3 * this.#allowedMs);
      this.#idleMs = Math.max(this.#idleMs, (toAllowMs - TARGET_MS) / 2);
      this.#rememberedPerMs = 0;
    }
    this.#rememberedPerMs = Math.max(perMs, REMEMBERED_RATE_DECAY * this.#rememberedPerMs);
    this.#bestPerMs = Math.max(perMs, BEST_RATE_DECAY * this.#bestPerMs);
    this.#period = { startMs: nowMs, back: 0, turnsTookRoom: false, anyWasQuick: false };
  }
}
