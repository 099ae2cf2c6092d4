/** A body that picks at random sometimes picks the same key again, which must not undo what has been learned. */
const MEMORY = 4;

/**
 * Learns whether the process's reruns need the keys on which they have lost.
 *
 * A turn is for the keys of the run that lost. A body that picks any free slot has no use for them, and while it queues for them it
 * holds off others, who lose and queue too. A first loss cannot show which kind a body is, so it is taken to be like the last few.
 */
export class Reruns {
  #withOtherKeys = 0;

  onRerun(usesLostKey: boolean): void {
    this.#withOtherKeys = Math.max(0, Math.min(MEMORY, this.#withOtherKeys + (usesLostKey ? -1 : 1)));
  }

  get pickOtherKeys(): boolean {
    return this.#withOtherKeys > 0;
  }
}
