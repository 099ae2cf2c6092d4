import { type Births, MAX_RANGES } from '../wire/attempt.js';
import { formatId, type TransactionId } from '../wire/id.js';

/** A shorter range that follows a call in progress is not named, as it will mostly have joined the one below in a moment. */
const CALLS_WORTH_A_RANGE = 64;
/** A range that has not grown during so many deliveries has reached the groups in use, and is named no longer. */
const DELIVERIES_WORTH_REPEATING = 1_024;

/** An id that the library has made for a call. */
export interface Minted {
  readonly id: TransactionId;
  /** Returns the ranges of births for the acknowledgement of its next attempt. */
  delivered(): Births[];
  /** Hears, once, that the caller has been told. */
  onTold(isKnown: boolean): void;
}

/** An id whose outcome has not been delivered, and the range of delivered births that follows it. */
interface Gap {
  readonly birth: number;
  /** It is undefined once the gap can never close, so that nothing keeps the gaps below it in memory. */
  below: Gap | undefined;
  above: Gap | undefined;
  rangeEnd: number;
  callsInRange: number;
  grownAtDelivery: number;
}

/**
 * Mints the library's ids of one origin, and makes the acknowledgements by which groups forget their outcomes.
 *
 * Each id whose outcome has not been delivered is a gap between two ranges of delivered births, and delivering it joins the two. An
 * unknown stays a gap for ever. An acknowledgement names the ranges that have grown most recently, as TCP's selective acknowledgements do, so no
 * unknown or long call holds back the outcomes after it.
 */
export class Acknowledgements {
  /** The gaps whose ranges the next acknowledgement names, the one that has grown last at the end. */
  readonly #named = new Set<Gap>();
  #highest = gapAt(-1, undefined);
  #deliveries = 0;

  constructor(
    private readonly owner: bigint,
    private readonly origin: bigint,
  ) {}

  /** Mints an id that is born at the time, or just after the last. */
  mint(earliestBirth: number): Minted {
    const gap = gapAt(Math.max(this.#highest.rangeEnd, earliestBirth), this.#highest);
    this.#highest.rangeEnd = gap.birth;
    this.#highest.above = gap;
    this.#highest = gap;
    return {
      id: formatId({ owner: this.owner, origin: this.origin, birth: gap.birth }),
      delivered: () => this.#delivered(),
      onTold: (isKnown) => this.#end(gap, isKnown),
    };
  }

  /** Returns what a connection that closes should say, as no attempt will acknowledge its last outcomes. */
  last(): { id: TransactionId; delivered: Births[] } | undefined {
    if (this.#named.size === 0) return undefined;
    return { id: formatId({ owner: this.owner, origin: this.origin, birth: 0 }), delivered: this.#delivered() };
  }

  #delivered(): Births[] {
    return [...this.#named].map(({ birth, rangeEnd }) => ({ from: birth + 1, to: rangeEnd }));
  }

  #end(gap: Gap, isKnown: boolean): void {
    const { below, above } = gap;
    if (!below) return;
    gap.below = undefined;
    if (!isKnown) return this.#name(gap);
    this.#deliveries++;
    this.#named.delete(gap);
    below.rangeEnd = gap.rangeEnd;
    below.callsInRange += gap.callsInRange + 1;
    below.above = above;
    if (!above) this.#highest = below;
    else if (above.below) above.below = below;
    if (!below.below || below.callsInRange >= CALLS_WORTH_A_RANGE) this.#name(below);
  }

  #name(gap: Gap): void {
    if (gap.callsInRange === 0) return;
    gap.grownAtDelivery = this.#deliveries;
    this.#named.delete(gap);
    this.#named.add(gap);
    for (const oldest of this.#named) {
      const isStale = this.#deliveries - oldest.grownAtDelivery > DELIVERIES_WORTH_REPEATING;
      if (!isStale && this.#named.size <= MAX_RANGES) break;
      this.#named.delete(oldest);
    }
  }
}

function gapAt(birth: number, below: Gap | undefined): Gap {
  return { birth, below, above: undefined, rangeEnd: birth + 1, callsInRange: 0, grownAtDelivery: 0 };
}
