import { TUNING } from '../tuning.js';
import { Limiter, type Load } from './limiter.js';
import { WaitForecast } from './wait-forecast.js';

/** How a call counts against the limit. One that is `aside` waits for something that costs the cluster nothing. */
export type Standing = keyof Load | 'queued' | 'aside';

/** One call's standing with the admission. */
export interface Pass {
  readonly standing: Standing;
  become(standing: Standing): void;
}

/**
 * Lets calls begin while the limiter has room. The others queue before their bodies run, with no snapshot to go stale, and are
 * refused by the rule of `WaitForecast`. Work that has been let in is finished ahead of new work.
 *
 * While the view stands still, calls that read and write would only lose, ask for turns that they cannot use, and so hold off
 * others. Only a few of them are then in flight, and the rest queue.
 */
export class Admission {
  /** That of all the process's calls, wherever they wait. The lines refuse by it. */
  readonly overall = new WaitForecast(0);
  readonly #forecast = new WaitForecast(0);
  readonly #limiter = new Limiter(this.#forecast);
  readonly #load: Load = { inFlight: 0, awaitingTurns: 0 };
  /** Oldest first, each with what tells it that it has been let in. */
  readonly #queue = new Map<Pass, () => void>();
  #isLettingIn = false;

  constructor(
    readonly viewStandsStill: () => boolean,
    private readonly gatewayIsBehind: () => boolean,
  ) {}

  get retryAfterMs(): number {
    return this.#forecast.retryAfterMs(this.#queue.size);
  }

  /** Whether a new call must wait before its body runs. On a view that stands still it runs all the same, as it may not need a fresh one. */
  get defersBodies(): boolean {
    return !this.#hasRoom || (this.#queue.size > 0 && !this.viewStandsStill());
  }

  /** Brings the forecast up to date, and lets in those for whom there is room. */
  review(inProgress: number): void {
    this.overall.advance(inProgress);
    this.#forecast.advance(this.#queue.size + this.#load.inFlight);
    this.#letIn();
  }

  /** Tells whether a call with such a deadline is refused, and if so counts it. A queue no longer than the minimum keeps the cluster busy. */
  refuses(deadlineMs: number): boolean {
    const waiting = this.#queue.size;
    const hopedPerMs = this.#limiter.ownLimit / TUNING.queueingMs;
    const refuses = waiting > this.#limiter.minimum && this.#forecast.predictedWaitMs(waiting, hopedPerMs) > deadlineMs;
    if (refuses) {
      this.#forecast.onRefused();
      this.overall.onRefused();
    }
    return refuses;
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
    this.#forecast.onServed();
    this.overall.onServed();
    this.#limiter.onBack(sentMs, performance.now(), this.#load);
  }

  onDenied(sentMs: number): void {
    this.#limiter.onDenied(sentMs, performance.now(), this.#load);
  }

  /** The limit hears of a sudden overload only when attempts come back, by when a crowd can have sent seconds' worth. */
  get #hasRoom(): boolean {
    return (
      this.#limiter.hasRoom(this.#load) && !(this.#load.inFlight >= TUNING.leastInFlight && this.gatewayIsBehind())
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
