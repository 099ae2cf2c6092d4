import { TUNING } from '../tuning.js';

/** The memory is cut into so many periods. */
const PERIODS = 13;
const PERIOD_MS = TUNING.slowSpellMs / PERIODS;
/** A burst can span two periods. */
const PERIODS_OF_A_TREND = 3;
/** So many fewer calls in hand may be chance, if the period before brought twice as many more. */
const SLIGHT_DIP = 4;
/** In a pause, an overload adds as much to the queue as was being refused. Callers that come and go add less than this part of it. */
const SLIGHT_GROWTH = 0.25;
/** Calls arrive at random, so a change of fewer standard deviations than this may be chance. */
const DEVIATIONS_OF_A_CHANGE = 3;

/**
 * The one rule by which a queue refuses work: **a call is refused if its predicted wait passes its deadline.** The Java client and
 * the gateways have the same rule, in `WaitForecast`, which gives the reasons.
 *
 * The wait is that of the queue and its *excess*, at the queue's *capacity*. The capacity is the best rate of any recent period, so
 * a slow spell is not believed at once. The excess is how much more has arrived than that serves, since the work in hand began to
 * grow. It counts many times over once the growth has outlasted the memory. Nothing is refused while it does not grow.
 * Now and then a long overload pauses its refusals, to find out whether it is only callers that try again. A pause goes on
 * for as long as the growth keeps falling.
 */
export class WaitForecast {
  #servedInPeriods: number[] = [];
  #mostServed = 0;
  #period: { startMs: number; inHand: number; served: number; refused: number };
  #growing = { periods: 0, served: 0, growth: 0 };
  #lastGrowth = 0;
  /** The growth of the last few periods outside pauses. */
  #usualGrowth = 0;
  /** The growing period with which the latest pause began, or 0. */
  #pausedAtPeriod = 0;
  /** The growth when the latest pause began, or began anew. */
  #growthAtPause = 0;
  /** This takes in the present period, as far as it had got at the last advance. */
  #sinceGrowing = { ms: 0, served: 0, growth: 0, inHand: 0 };

  constructor(inHand: number) {
    this.#period = { startMs: performance.now(), inHand, served: 0, refused: 0 };
  }

  onServed(): void {
    this.#period.served++;
  }

  onRefused(): void {
    this.#period.refused++;
  }

  /** Brings the forecast up to date. Its owner calls this in each period while there is work, and before work resumes. */
  advance(inHand: number): void {
    const nowMs = performance.now();
    const periods = Math.floor((nowMs - this.#period.startMs) / PERIOD_MS);
    if (periods > 0) this.#endPeriods(periods, inHand);
    this.#sinceGrowing = {
      ms: this.#growing.periods * PERIOD_MS + nowMs - this.#period.startMs,
      served: this.#growing.served + this.#period.served,
      growth: this.#growing.growth + this.#growthTo(inHand),
      inHand,
    };
  }

  get capacityPerMs(): number {
    return Math.max(this.#mostServed, this.#period.served) / PERIOD_MS;
  }

  /**
   * Returns the wait that is predicted behind so many calls, or 0 if the queue is not overloaded. The hoped rate is assumed at
   * least, until the queue has grown for as long as the memory reaches.
   */
  predictedWaitMs(waiting: number, hopedPerMs: number): number {
    if (!this.#mayRefuse) return 0;
    const isLasting = this.#growing.periods >= PERIODS;
    const perMs = Math.max(this.capacityPerMs, isLasting ? 0 : hopedPerMs);
    return (waiting + this.#excessOver(perMs) * (isLasting ? PERIODS : 1)) / perMs;
  }

  /**
   * Returns the wait that is predicted in one of several lines among which the work in hand is spread, or 0 if they are not
   * overloaded. It is how long the line's first call has waited, times the periods since the growth became a trend, as far as the work
   * in hand is excess.
   */
  predictedWaitBehindMs(firstWaitedMs: number): number {
    const { periods } = this.#growing;
    const isLasting = periods >= PERIODS;
    if (!this.#mayRefuse || (this.#mostServed === 0 && !isLasting)) return 0;
    const excess = isLasting ? this.#sinceGrowing.growth : this.#excessOver(this.capacityPerMs);
    return (
      firstWaitedMs *
      Math.min(periods - PERIODS_OF_A_TREND, PERIODS) *
      Math.min(1, excess / Math.max(1, this.#sinceGrowing.inHand))
    );
  }

  /** Returns when a call that is refused from such a line should be tried again. */
  retryAfterBehindMs(firstWaitedMs: number): number {
    return Math.round(Math.max(PERIOD_MS, Math.min(firstWaitedMs, TUNING.slowSpellMs)));
  }

  /** Returns when a call that is refused now should be tried again: once those that wait are served, and the forecast is new. */
  retryAfterMs(waiting: number): number {
    return this.retryAfterBehindMs(waiting && waiting / this.capacityPerMs);
  }

  get #mayRefuse(): boolean {
    return this.#growing.periods >= PERIODS_OF_A_TREND && !this.#pausesRefusals;
  }

  get #pausesRefusals(): boolean {
    return this.#pausedAtPeriod > 0 && this.#growing.periods - this.#pausedAtPeriod < PERIODS_OF_A_TREND;
  }

  /** A sudden change of the growth brings a pause forward. A queue that serves nothing would learn nothing by one. */
  #pauseIfDue(growth: number): void {
    const usual = this.#usualGrowth;
    const hasChanged = (growth > 2 * usual || 2 * growth < usual) && this.#isBeyondChance(growth, usual);
    this.#usualGrowth += (growth - usual) / PERIODS_OF_A_TREND;
    const dueAtPeriod = hasChanged
      ? Math.max(PERIODS, this.#pausedAtPeriod + 2 * PERIODS_OF_A_TREND)
      : Math.max(PERIODS - PERIODS_OF_A_TREND, this.#pausedAtPeriod) + PERIODS;
    if (this.#growing.periods >= dueAtPeriod && this.#mostServed > 0) this.#pause(this.#usualGrowth);
  }

  #pause(atGrowth: number): void {
    this.#pausedAtPeriod = this.#growing.periods;
    this.#growthAtPause = atGrowth;
  }

  #isBeyondChance(growth: number, expected: number): boolean {
    return Math.abs(growth - expected) > DEVIATIONS_OF_A_CHANGE * Math.sqrt(this.#period.served + expected);
  }

  #excessOver(perMs: number): number {
    const { ms, served, growth } = this.#sinceGrowing;
    return Math.max(0, served + growth - perMs * ms);
  }

  #growthTo(inHand: number): number {
    return inHand - this.#period.inHand + this.#period.refused;
  }

  #endPeriods(periods: number, inHand: number): void {
    const { startMs, served } = this.#period;
    const ended = Array<number>(Math.min(periods, PERIODS)).fill(served / periods);
    this.#servedInPeriods = [...this.#servedInPeriods, ...ended].slice(-PERIODS);
    this.#mostServed = Math.max(...this.#servedInPeriods);
    const growth = this.#growthTo(inHand);
    const hasShrunk = -growth > Math.min(SLIGHT_DIP, Math.max(0, this.#lastGrowth / 2));
    this.#lastGrowth = growth;
    const wasPaused = this.#pausesRefusals;
    if (growth > (wasPaused ? SLIGHT_GROWTH * this.#usualGrowth : 0)) {
      // Several periods end at once only if the owner was idle or paused, and a trend takes more than one look.
      this.#growing.periods++;
      if (!wasPaused) this.#pauseIfDue(growth);
      else if (growth < this.#growthAtPause && this.#isBeyondChance(growth, this.#growthAtPause)) this.#pause(growth);
      this.#growing.served += served;
      this.#growing.growth += growth;
    } else if (hasShrunk || inHand === 0 || wasPaused) {
      this.#growing = { periods: 0, served: 0, growth: 0 };
      this.#pausedAtPeriod = 0;
    }
    this.#period = { startMs: startMs + periods * PERIOD_MS, inHand, served: 0, refused: 0 };
  }
}
