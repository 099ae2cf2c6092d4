import { entryOf } from '../kernel/maps.js';
import type { Part } from '../wire/attempt.js';
import { TUNING } from '../tuning.js';
import type { Waiter } from './waiter.js';

interface Sleepers {
  readonly label: string;
  readonly waiters: Set<Waiter>;
  first?: { readonly waiter: Waiter; readonly untilMs: number };
}

/**
 * Wakes the calls that wait for a change to the same reads one at a time. If the first then writes what they have read, as a taker does, the
 * others would only lose to it. So they sleep on until it has ended, by when there may be nothing left to wake for.
 */
export class Wakeups {
  readonly #byReads = new Map<string, Sleepers>();
  readonly #byWaiter = new Map<Waiter, Sleepers>();

  /** Returns the condition on which the call wakes. */
  enter(waiter: Waiter, parts: readonly Part[], hasChanged: () => boolean): () => boolean {
    this.leave(waiter);
    const label = JSON.stringify(parts.map(({ share, reads }) => [share, reads]));
    const sleepers = entryOf<string, Sleepers>(this.#byReads, label, () => ({ label, waiters: new Set() }));
    sleepers.waiters.add(waiter);
    this.#byWaiter.set(waiter, sleepers);
    return () => {
      if ((sleepers.first && performance.now() < sleepers.first.untilMs) || !hasChanged()) return false;
      sleepers.first = { waiter, untilMs: performance.now() + TUNING.slowRunMs };
      return true;
    };
  }

  /** Lets the next call wake, unless this one's run has written some of what it has read. */
  onRun(waiter: Waiter, writesItsReads: () => boolean): void {
    if (this.#byWaiter.has(waiter) && !writesItsReads()) this.leave(waiter);
  }

  leave(waiter: Waiter): void {
    const sleepers = this.#byWaiter.get(waiter);
    if (!sleepers) return;
    this.#byWaiter.delete(waiter);
    sleepers.waiters.delete(waiter);
    if (sleepers.waiters.size === 0) this.#byReads.delete(sleepers.label);
    if (sleepers.first?.waiter !== waiter) return;
    sleepers.first = undefined;
    for (const next of sleepers.waiters) {
      next.check();
      if (sleepers.first) return;
    }
  }
}
