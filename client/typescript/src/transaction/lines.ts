import { TUNING } from '../tuning.js';
import type { RecentOutages } from './recent-outages.js';
import type { WaitForecast } from './wait-forecast.js';

/** One successor is enough to keep the process in a key's queue, and each further call would wait a whole round longer. */
const KEPT_BEHIND_HOLDER = 1;

/** A call that has been trying to get its keys since then. */
interface Member {
  readonly firstLossMs: number;
}

/** A place in a line. */
export interface Ticket {
  readonly isFirst: boolean;
  /** Returns after how long to try again, if the line refuses a call with such a deadline. */
  retryAfterMsIfRefused(deadlineMs: number): number | undefined;
  leave(): void;
}

/** A call's part in the count of those that await turns in one share. */
export interface TurnWait {
  retryAfterMsIfRefused(deadlineMs: number): number | undefined;
  end(): void;
}

/**
 * Lines up the transactions of this process that lost on the same key, so that only one at a time queues at the
 * leader. A transaction stands in at most one line, so lines cannot deadlock.
 *
 * While the process is overloaded, a line that has become slow refuses its youngest calls. So an object that is wanted faster than
 * it can be had costs only its own transactions a refusal. The oldest are never refused, so the process keeps its part of every key.
 */
export class Lines {
  /** Those who wait behind each key's holder, each with what tells it that it holds the key now. */
  readonly #byKey = new Map<string, Map<Member, () => void>>();
  /** Those who await turns in each share, each with when it asked. */
  readonly #awaitingTurns = new Map<number, Map<Member, number>>();

  constructor(
    private readonly forecast: WaitForecast,
    private readonly outages: RecentOutages,
  ) {}

  join(share: number, key: string, firstLossMs: number, onFirst: () => void): Ticket {
    const name = `${share}:${key}`;
    const member = { firstLossMs };
    const waiting = this.#byKey.get(name) ?? new Map<Member, () => void>();
    const ticket = {
      isFirst: !this.#byKey.has(name),
      retryAfterMsIfRefused: (deadlineMs: number): number | undefined =>
        ticket.isFirst
          ? undefined
          : this.#retryAfterMsIfRefused(share, waiting, KEPT_BEHIND_HOLDER, member, deadlineMs),
      leave: () => {
        waiting.delete(member);
        if (!ticket.isFirst) return;
        const [promoteNext] = waiting.values();
        if (promoteNext) promoteNext();
        else this.#byKey.delete(name);
      },
    };
    this.#byKey.set(name, waiting);
    if (!ticket.isFirst) {
      waiting.set(member, () => {
        waiting.delete(member);
        ticket.isFirst = true;
        onFirst();
      });
    }
    return ticket;
  }

  /** The calls that await turns in one share count as a line too, since each holds off other processes for as long as it waits. */
  awaitTurn(share: number, firstLossMs: number): TurnWait {
    const member = { firstLossMs };
    const waiting = this.#awaitingTurns.get(share) ?? new Map<Member, number>();
    this.#awaitingTurns.set(share, waiting.set(member, performance.now()));
    return {
      retryAfterMsIfRefused: (deadlineMs) =>
        this.#retryAfterMsIfRefused(share, waiting, TUNING.leastInFlight, member, deadlineMs),
      end: () => {
        waiting.delete(member);
        if (waiting.size === 0) this.#awaitingTurns.delete(share);
      },
    };
  }

  /** Judges a line that is kept elsewhere by the same rule. */
  retryAfterMsBehindHolder(line: ReadonlyMap<Member, unknown>, member: Member, deadlineMs: number): number | undefined {
    return this.#retryAfterMsIfRefused(0, line, KEPT_BEHIND_HOLDER, member, deadlineMs);
  }

  awaitingTurnsIn(share: number): number {
    return this.#awaitingTurns.get(share)?.size ?? 0;
  }

  #retryAfterMsIfRefused(
    share: number,
    line: ReadonlyMap<Member, unknown>,
    keptIfSlow: number,
    member: Member,
    deadlineMs: number,
  ): number | undefined {
    const [first = member] = line.keys();
    const nowMs = performance.now();
    const firstWaitedMs = nowMs - first.firstLossMs;
    // Calls with tiny deadlines can fake a trend, so a few calls in a line that moves are never refused.
    const kept = firstWaitedMs > TUNING.slowQueueMs ? keptIfSlow : TUNING.leastInFlight;
    const refuses =
      this.#isBacklog(share, member, nowMs) ||
      (first !== member && line.size > kept && this.forecast.predictedWaitBehindMs(firstWaitedMs) > deadlineMs);
    if (!refuses) return undefined;
    this.forecast.onRefused();
    return this.forecast.retryAfterBehindMs(firstWaitedMs);
  }

  /** The call that has awaited a turn in the share for longest is never backlog. It shows how slow the leader's queues are. */
  #isBacklog(share: number, member: Member, nowMs: number): boolean {
    const [[oldest, askedAtMs] = [member, nowMs]] = this.#awaitingTurns.get(share) ?? [];
    return oldest !== member && this.outages.refuses(share, nowMs - member.firstLossMs, nowMs - askedAtMs);
  }
}
