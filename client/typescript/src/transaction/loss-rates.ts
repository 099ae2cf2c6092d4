const MAX_SHARES = 64;
const SMOOTHING = 1 / 32;
/** It takes six losses close together to reach this. */
const USUAL = 0.15;
const NEGLIGIBLE = 0.01;

/**
 * For each share, the part of the process's latest first attempts that were denied there and then took a turn. Asking for the turn along
 * with the attempt saves a loser a round trip, but makes the attempt dearer for the leader. So it is done only where losing is usual.
 */
export class LossRates {
  readonly #rates = new Map<number, number>();

  /** Counts a first attempt, and tells whether losing is usual in one of its shares. */
  onAttempt(shares: readonly number[]): boolean {
    let isUsual = false;
    for (const share of shares) {
      const rate = (this.#rates.get(share) ?? 0) * (1 - SMOOTHING);
      if (rate < NEGLIGIBLE) this.#rates.delete(share);
      else this.#rates.set(share, rate);
      isUsual ||= rate > USUAL;
    }
    return isUsual;
  }

  onLoss(share: number): void {
    this.#rates.set(share, (this.#rates.get(share) ?? 0) + SMOOTHING);
    const [oldest = share] = this.#rates.keys();
    if (this.#rates.size > MAX_SHARES) this.#rates.delete(oldest);
  }
}
