import { TUNING } from '../tuning.js';
import { Cuts } from './cuts.js';
import { Limiter, type Load } from './limiter.js';
import { RecentRate } from './recent-rate.js';
import { type Waiting, WaitForecast } from './wait-forecast.js';

const RUNS_REMEMBERED = 64;
/** Further runs would only pile up, and keep the process from the frames that move its view. */
const MOST_RUNS_ON_A_STANDING_VIEW = 1024;

/** How a call counts against the limit. One that is `aside` waits for something that costs the cluster nothing. */
export type Standing = keyof Load | 'queued' | 'aside';

/** One call's standing with the admission. */
export interface Pass {
  readonly standing: Standing;
  become(standing: Standing): void;
}

/**
 * Lets calls begin while the limiter has room. The others queue before their bodies run, with no snapshot to go stale, and are
 * refused by its `Cuts` and its `WaitForecast`. Work that has been let in is finished ahead of new work.
 *
 * While the view stands still, calls that read and write would only lose, ask for turns that they cannot use, and so hold off
 * others. Only a few of them are then in flight, and the rest queue.
 */
export class Admission {
  readonly cuts = new Cuts();
  readonly #forecast = new WaitForecast();
  /** How fast attempts come back as commits. */
  readonly #commits = new RecentRate(TUNING.slowSpellMs);
  readonly #limiter = new Limiter(this.#commits);
  readonly #load: Load = { inFlight: 0, awaitingTurns: 0 };
  /** Oldest first, each with what tells it that it has been let in. */
  readonly #queue = new Map<Pass, () => void>();
  /** How many calls only wait for one share's hot keys. Holding back the others would not bring their turns nearer. */
  #awaitingHotKeys = 0;
  #isLettingIn = false;
  /** About the longest that a recent run has taken. */
  runMs = 0;

  constructor(
    readonly viewStandsStill: () => boolean,
    private readonly gatewayIsBehind: () => boolean,
  ) {}

  get retryAfterMs(): number {
    return this.#forecast.retryAfterMs(this.#queue.size);
  }

  get hasBacklog(): boolean {
    return this.#forecast.stoodMs > TUNING.staleViewMs;
  }

  /** Tells whether all the process's calls have been slow in about the last so many ms, whichever keys they use. */
  wasCongestedWithin(ms: number): boolean {
    return this.hasBacklog || this.#limiter.isHeldBack || this.#limiter.wasSlowWithin(ms);
  }

  /** Whether a new call must wait before its body runs. On a view that stands still it runs all the same, as it may not need a fresh one. */
  get defersBodies(): boolean {
    return !this.#hasRoom || this.#queue.size > (this.viewStandsStill() ? MOST_RUNS_ON_A_STANDING_VIEW : 0);
  }

  /** Brings the forecast up to date, and lets in those for whom there is room. */
  review(): void {
    this.#commits.advance();
    this.#forecast.advance(this.#queue.size === 0);
    this.#letIn();
  }

  reviewGrowth(): void {
    this.cuts.review(this.#queue.size + this.#load.inFlight);
  }

  beginSweep(): void {
    this.#limiter.isSurging = this.cuts.isSurge(this.#forecast.perMs);
    this.cuts.beginSweep(this.#limiter.isSurging, this.#queue.size > 0);
  }

  /** Hears how many calls await turns in the share in which most do. */
  onMostAwaitingTurns(calls: number): void {
    this.#awaitingHotKeys = Math.min(calls, TUNING.hotKeys);
  }

  /** Tells whether a new call with such a deadline is refused. */
  refusesNew(deadlineMs: number): boolean {
    return this.defersBodies && this.#forecast.refuses(this.#queue.size, deadlineMs);
  }

  /** Judges a call that waits here. A sweep asks this for each in turn. */
  refuses(call: Waiting): boolean {
    return this.#forecast.retryAfterMsIfRefused(call) !== undefined;
  }

  onRun(tookMs: number): void {
    this.runMs = Math.max(tookMs, this.runMs - this.runMs / RUNS_REMEMBERED);
  }

  /** Notes that a call has ended otherwise than by a refusal. */
  onServed(): void {
    this.#forecast.onServed();
  }

  /** Tells whether calls that need a fresh view must wait, with so many of the calls in flight left out of the count. */
  holdsBackForView(leftOut: number): boolean {
    return this.#load.inFlight - leftOut >= TUNING.leastInFlight && this.viewStandsStill();
  }

  /** Lets a call in or queues it. It is called back whenever it is let in from the queue. */
  enter(onLetIn: () => void): Pass {
    const pass = {
      standing: 'aside' as Standing,
      become: (standing: Standing) => {
        this.#queue.delete(pass);
        this.#count(pass.standing, -1);
        this.#count((pass.standing = standing), 1);
        if (standing === 'queued') this.#queue.set(pass, onLetIn);
        this.#letIn();
      },
    };
    pass.become(this.defersBodies ? 'queued' : 'inFlight');
    return pass;
  }

  /** Whether the gateway has lately asked the process to hold back. */
  get isHeldBack(): boolean {
    return this.#limiter.isHeldBack;
  }

  /** Takes the gateway's word that it lacks the time for all its work. */
  holdBack(): void {
    this.#limiter.holdBack(this.#load);
  }

  /** Notes that an attempt which was sent then has committed and come back in the view. */
  onBack(sentMs: number): void {
    this.#commits.onServed();
    this.#limiter.onBack(sentMs, performance.now(), this.#load);
  }

  onDenied(sentMs: number): void {
    this.#limiter.onDenied(sentMs, performance.now(), this.#load);
  }

  /** The limit hears of a sudden overload only when attempts come back, by when a crowd can have sent seconds' worth. */
  get #hasRoom(): boolean {
    const { inFlight } = this.#load;
    const awaitingTurns = Math.max(0, this.#load.awaitingTurns - this.#awaitingHotKeys);
    return (
      this.#limiter.hasRoom({ inFlight, awaitingTurns }) &&
      !(inFlight >= TUNING.leastInFlight && this.gatewayIsBehind())
    );
  }

  #count(standing: Standing, by: number): void {
    if (standing === 'inFlight' || standing === 'awaitingTurns') this.#load[standing] += by;
  }

  #letIn(): void {
    if (this.#isLettingIn) return;
    this.#isLettingIn = true;
    for (const [pass, onLetIn] of this.#queue) {
      if (!this.#hasRoom || this.holdsBackForView(0)) break;
      pass.become('inFlight');
      onLetIn();
    }
    this.#isLettingIn = false;
  }
}
