import { entryOf } from '../kernel/maps.js';
import { TUNING } from '../tuning.js';
import { Growth } from './growth.js';

/** Some of the calls in progress. */
export class Crowd {
  readonly growth = new Growth();
  calls = 0;
  usedAtMs = performance.now();
  /** In this sweep, the calls with a shorter deadline are cut. */
  cutBelowMs = 0;
}

/**
 * Decides in which sweeps an overload's queues are cut short. It watches the `Growth` of all the process's work, which cuts every queue if the
 * process's own is among them, and that of the calls which have had to wait for each share's keys, which cuts that share's lines. One line has too
 * few calls to tell an overload from chance.
 */
export class Cuts {
  readonly #all = new Crowd();
  readonly #byShare = new Map<string, Crowd>();

  /** Takes how many calls are queued or in flight. Those that await a change or a lost group may grow in number for ever, and are no work. */
  review(calls: number): void {
    let work = calls;
    for (const crowd of this.#byShare.values()) work += crowd.calls;
    this.#all.growth.advance(work);
  }

  /** Tells whether the process starts far more calls than so many, which it has lately got through. */
  isSurge(perMs: number): boolean {
    return this.#all.growth.isOverloaded || this.#all.growth.outruns(perMs);
  }

  beginSweep(isSurge: boolean, hasQueue: boolean): void {
    // Without a queue the growth is that of some share's lines, which must not cost another share's calls anything.
    this.#all.cutBelowMs = hasQueue ? this.#all.growth.waitMsIfToBeCut(isSurge) : 0;
    for (const [share, crowd] of this.#byShare) {
      if (crowd.calls > 0) crowd.usedAtMs = performance.now();
      else if (performance.now() - crowd.usedAtMs > TUNING.slowSpellMs) this.#byShare.delete(share);
      crowd.growth.advance(crowd.calls);
      crowd.cutBelowMs = crowd.growth.waitMsIfToBeCut(isSurge);
    }
  }

  /** Tells whether this sweep cuts the queue in which a call waits, for a call with its deadline. */
  cut(deadlineMs: number, crowd: Crowd | undefined): boolean {
    return deadlineMs < Math.max(this.#all.cutBelowMs, crowd?.cutBelowMs ?? 0);
  }

  /** Counts a call among those of a share, until it ends. */
  join(share: string): Crowd {
    const crowd = entryOf(this.#byShare, share, () => new Crowd());
    crowd.calls++;
    return crowd;
  }

  /** Hears that this sweep has refused a call. */
  onRefused(crowd: Crowd | undefined): void {
    if (this.#all.cutBelowMs > 0) this.#all.growth.onCut();
    if (crowd && crowd.cutBelowMs > 0) crowd.growth.onCut();
  }

  onEnded(crowd: Crowd | undefined, isServed: boolean): void {
    if (crowd) crowd.calls--;
    if (!isServed) return;
    this.#all.growth.onServed();
    crowd?.growth.onServed();
  }
}
