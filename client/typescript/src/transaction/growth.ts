import { TUNING } from '../tuning.js';

/** A slow spell has so many periods. */
const PERIODS = 26;
const SURGE_PERIODS = 12;
/** How far ahead the course is drawn. */
const HORIZON_PERIODS = 2 * PERIODS;
/** Callers that try again after a pause show only if the queue takes all for longer than that. So a first cut has to be earned anew. */
const LAPSE_PERIODS = 4 * PERIODS;
/** A busy host withholds its cores for up to a minute. The best rate is remembered for between one and two such spans. */
const USUAL_PERIODS = 10 * PERIODS;
/** Growth that is over so many times that of the time before it is a burst. */
const EVENNESS = 3;
const SURGE_FACTOR = 1.2;
const PICKING_UP_FACTOR = 1.5;
/** An overload is judged by the default deadline, so that hasty calls get no patient ones cut. */
const USUAL_DEADLINE_MS = 10_000;

/** A cut leaves so much of its work in a queue. */
export const PERIOD_MS = TUNING.slowSpellMs / PERIODS;
/** The part of its time that a call may spend in an overloaded queue. The rest is for its own runs and turns. */
export const FOR_WAITING = 2 / 3;

interface Period {
  /** These are as of its start. */
  readonly length: number;
  readonly served: number;
  longest: number;
}

/**
 * Tells an overload from a burst, a stall and callers that try again: only an overload keeps a queue growing. Such a queue is *cut* short at one
 * stroke, and takes every call between the strokes. The rules are those of the Java client's `Growth`.
 */
export class Growth {
  /** Those since the start or the last cut, beginning with the present one. */
  #periods: Period[] = [];
  /** How many it had served at the starts of the latest periods, whether or not it has been cut since. */
  #servedBy = [0];
  #periodStartMs = 0;
  #served = 0;
  #length = 0;
  #overloadedUntilMs = -Infinity;
  #lapsesAtMs = 0;
  #wasSurge = false;
  /** The best rate within the span that has this number, and within the one before. */
  #usual = { span: 0, perMs: 0, perMsBefore: 0 };

  /** Whether it has lately been cut in a surge, so that little growth is enough for the next cut. */
  get isOverloaded(): boolean {
    return performance.now() < this.#overloadedUntilMs;
  }

  onServed(): void {
    this.#served++;
  }

  /** Takes the queue's length. Its owner calls this about once in a period, or more often. */
  advance(length: number): void {
    const nowMs = performance.now();
    if (this.#periods.length === 0 || nowMs - this.#periodStartMs > PERIODS * PERIOD_MS)
      [this.#periods, this.#periodStartMs] = [[], nowMs - PERIOD_MS];
    for (let ended = Math.floor((nowMs - this.#periodStartMs) / PERIOD_MS + 1e-6); ended > 0; ended--) {
      this.#periodStartMs += PERIOD_MS;
      this.#periods.unshift({ length: ended === 1 ? length : this.#length, served: this.#served, longest: 0 });
      this.#periods.splice(PERIODS + 1);
      this.#servedBy = [this.#served, ...this.#servedBy.slice(0, SURGE_PERIODS)];
    }
    this.#length = length;
    this.#periods[0]!.longest = Math.max(this.#periods[0]!.longest, length);
  }

  /** Tells whether calls have for three seconds been coming clearly faster than any rate that it has lately been given here. */
  outruns(perMs: number): boolean {
    const span = Math.floor(this.#periodStartMs / (USUAL_PERIODS * PERIOD_MS));
    if (span !== this.#usual.span)
      this.#usual = { span, perMs: 0, perMsBefore: span === this.#usual.span + 1 ? this.#usual.perMs : 0 };
    this.#usual.perMs = Math.max(this.#usual.perMs, perMs);
    if (this.#periods.length <= SURGE_PERIODS) return false;
    const came = Math.max(0, this.#grew(SURGE_PERIODS, 0) + this.#servedIn(SURGE_PERIODS, 0));
    const bestPerMs = Math.max(this.#usual.perMs, this.#usual.perMsBefore);
    return came - 2 * Math.sqrt(came) > SURGE_FACTOR * bestPerMs * SURGE_PERIODS * PERIOD_MS;
  }

  /** Returns the wait for which the queue is on course if it is to be cut now, and else 0. Calls that can wait for so long should stay. */
  waitMsIfToBeCut(isSurge: boolean): number {
    const hasBeenAsLong = ({ longest }: Period, back: number) => longest > this.#length - (back > 1 ? 1 : 0);
    if (this.#periods.slice(0, SURGE_PERIODS + 1).some(hasBeenAsLong)) return 0;
    this.#wasSurge = isSurge;
    let waitMs = 0;
    if (this.isOverloaded) {
      for (let span = 2; span < this.#periods.length; span += 2)
        if (this.#isGrowing(span)) waitMs = Math.max(waitMs, this.#courseMs(span) / FOR_WAITING);
    } else if (isSurge) {
      waitMs = Math.max(
        this.#courseMsIfThroughout(SURGE_PERIODS, 2, HORIZON_PERIODS),
        this.#courseMsIfThroughout(PERIODS, 3, HORIZON_PERIODS),
      );
    } else {
      waitMs = this.#courseMsIfThroughout(PERIODS, 3, 0);
    }
    return waitMs > USUAL_DEADLINE_MS ? waitMs : 0;
  }

  onCut(): void {
    const nowMs = performance.now();
    this.#periods = [];
    if (!this.#wasSurge && !this.isOverloaded) return;
    if (!this.isOverloaded) this.#lapsesAtMs = nowMs + LAPSE_PERIODS * PERIOD_MS;
    this.#overloadedUntilMs = Math.min(this.#lapsesAtMs, nowMs + PERIODS * PERIOD_MS);
  }

  /** Shorter trouble leaves one end of so many periods calm. So both ends must have grown, and the course goes by the better one. */
  #courseMsIfThroughout(span: number, deviations: number, horizonPeriods: number): number {
    const [half, end] = [span / 2, Math.floor(span / 5)];
    const grewThroughout =
      this.#periods.length > span &&
      2 * span * this.#grew(span, span - 1) >= this.#grew(span, 0) &&
      this.#isBeyondChance(span, 0, 4) &&
      this.#isBeyondChance(span, span - end, deviations) &&
      this.#isBeyondChance(end, 0, deviations) &&
      Math.min(this.#grew(span, half), this.#grew(half, 0)) > 0 &&
      this.#servedIn(half, 0) > 0 &&
      this.#servedIn(half, 0) <= PICKING_UP_FACTOR * this.#servedIn(span, half);
    if (!grewThroughout) return 0;
    const toCome = (Math.min(this.#grew(span, span - end), this.#grew(end, 0)) * horizonPeriods) / end;
    const servedAtAnEnd = Math.max(1, this.#servedIn(span, span - end), this.#servedIn(end, 0));
    return Math.min(this.#courseMs(span), ((this.#length + toCome) * end * PERIOD_MS) / servedAtAnEnd);
  }

  #isGrowing(span: number): boolean {
    const half = span / 2;
    return (
      this.#isBeyondChance(span, 0, 2) &&
      this.#isBeyondChance(span, half, 1) &&
      this.#isBeyondChance(half, 0, 1) &&
      EVENNESS * this.#grew(span, half) >= this.#grew(half, 0) &&
      this.#servedIn(span, 0) > 0
    );
  }

  /** Growth that has faded from one half of the periods to the other is taken to go on fading. */
  #courseMs(span: number): number {
    const half = span / 2;
    const fading = Math.min(1, this.#grew(half, 0) / this.#grew(span, half));
    let toCome = 0;
    for (let ahead = half; ahead <= HORIZON_PERIODS; ahead += half) toCome = fading * (this.#grew(half, 0) + toCome);
    return ((this.#length + toCome) * span * PERIOD_MS) / this.#servedIn(span, 0);
  }

  /** Tells whether it has grown by so many standard deviations of its comings and goings, between two times that count periods back. */
  #isBeyondChance(from: number, to: number, deviations: number): boolean {
    const grew = this.#grew(from, to);
    // Keys that are served in step leave gaps, in which any queue grows.
    const usual = ((this.#servedBy[0]! - this.#servedBy.at(-1)!) * (from - to)) / SURGE_PERIODS;
    return grew > 0 && grew > deviations * Math.sqrt(grew + 2 * Math.max(usual, this.#servedIn(from, to)));
  }

  #grew(from: number, to: number): number {
    return this.#periods[to]!.length - this.#periods[from]!.length;
  }

  #servedIn(from: number, to: number): number {
    return this.#periods[to]!.served - this.#periods[from]!.served;
  }
}
