import type { Connection } from '../connection/connection.js';
import { TUNING } from '../tuning.js';

/** Stands for all shares, when the gateways send the process away. No share has this id. */
const ALL_SHARES = 0;

/**
 * Remembers for a few seconds which shares' commits have had to be refused as unavailable.
 *
 * A group that has just come back may be slow, and a hot key has little capacity to spare. What queued for it in those seconds would
 * take five times as long to work off, and every new call would wait behind it. The application has been handling refusals until a
 * moment ago, so the lines of such a share keep their first call, and no other that has to wait for long.
 *
 * That holds only while the leader's queue is seen to be slow. A burst that moves at its usual pace only waits, and the refusals end
 * with the slowness. A process that was only cut off comes back to a cluster that has no backlog, so that is no outage.
 */
export class RecentOutages {
  readonly #byShare = new Map<number, { fromMs: number; untilMs: number; quickSinceMs: number }>();

  /** Tells whether a call that has waited so long for keys of the share is refused, when some request for a turn there is so old. */
  refuses(share: number, waitedMs: number, oldestRequestMs: number): boolean {
    const outage = this.#byShare.get(share) ?? this.#byShare.get(ALL_SHARES);
    if (!outage || waitedMs <= TUNING.queueingMs || oldestRequestMs <= TUNING.slowQueueMs) return false;
    outage.quickSinceMs = performance.now();
    return true;
  }

  /** A process that is idle has not seen that the lines are quick, so that is counted from its first call. */
  onNewCall(): void {
    for (const outage of this.#byShare.values()) outage.quickSinceMs = Math.min(outage.quickSinceMs, performance.now());
  }

  /**
   * Notes the outages that go on, and forgets those that are over. One goes on until the view moves again, and is over once the
   * lines have been quick for a while. At the latest, that is after as long again, or after a slow spell.
   */
  review(connection: Connection, viewStandsStill: boolean): void {
    const nowMs = performance.now();
    if (!connection.takesCommits && connection.wasSentAway) this.#prolong(ALL_SHARES, nowMs);
    for (const share of connection.unavailable) this.#prolong(share, nowMs);
    for (const [share, { fromMs, untilMs, quickSinceMs }] of this.#byShare) {
      const isOver =
        nowMs - quickSinceMs > 2 * TUNING.staleViewMs ||
        nowMs - untilMs > Math.min(untilMs - fromMs, TUNING.slowSpellMs);
      // The view of a process that is cut off stands still too, and that says nothing of the cluster.
      if (viewStandsStill && connection.takesCommits) this.#prolong(share, nowMs);
      else if (isOver) this.#byShare.delete(share);
    }
  }

  #prolong(share: number, nowMs: number): void {
    const fromMs = this.#byShare.get(share)?.fromMs ?? nowMs;
    this.#byShare.set(share, { fromMs, untilMs: nowMs, quickSinceMs: Infinity });
  }
}
