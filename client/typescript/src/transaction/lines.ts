import { TUNING } from '../tuning.js';
import type { RecentOutages } from './recent-outages.js';
import { type Waiting, WaitForecast } from './wait-forecast.js';

/** A call that has been trying to get its keys since then. */
interface Member {
  readonly firstLossMs: number;
}

/** Those who wait in one line, each with what the line keeps for it. */
class Line<T> extends Map<Member, T> {
  /** Few lines last until a sweep, which makes it. */
  forecast?: WaitForecast;
}

/** A place in a line. */
export interface Ticket {
  readonly isFirst: boolean;
  /** Returns after how long to try again, if the line refuses the call. */
  retryAfterMsIfRefused(call: Waiting): number | undefined;
  leave(): void;
}

/** A call's part in the count of those that await turns in one share. */
export interface TurnWait {
  retryAfterMsIfRefused(call: Waiting): number | undefined;
  onServed(): void;
  end(): void;
}

/**
 * Lines up the transactions of this process that lost on the same key, so that only one at a time queues at the
 * leader. A transaction stands in at most one line, so lines cannot deadlock.
 *
 * Each line refuses its youngest calls by the rule of `WaitForecast`. So an object that is wanted faster than it can be had costs only its own
 * transactions a refusal.
 */
export class Lines {
  /** Those who wait behind each key's holder, each with what tells it that it holds the key now. */
  readonly #byKey = new Map<string, Line<() => void>>();
  /** Those who await turns in each share, each with when it asked. */
  readonly #awaitingTurns = new Map<number, Line<number>>();

  constructor(private readonly outages: RecentOutages) {}

  join(share: number, key: string, firstLossMs: number, onFirst: () => void): Ticket {
    const name = `${share}:${key}`;
    const member = { firstLossMs };
    const waiting = this.#byKey.get(name) ?? new Line<() => void>();
    const ticket = {
      isFirst: !this.#byKey.has(name),
      retryAfterMsIfRefused: (call: Waiting): number | undefined =>
        ticket.isFirst ? undefined : this.#retryAfterMsIfRefused(share, waiting, member, call),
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
        waiting.forecast?.onServed();
        ticket.isFirst = true;
        onFirst();
      });
    }
    return ticket;
  }

  /** The calls that await turns in one share count as a line too, since each holds off other processes for as long as it waits. */
  awaitTurn(share: number, firstLossMs: number): TurnWait {
    const member = { firstLossMs };
    const waiting = this.#awaitingTurns.get(share) ?? new Line<number>();
    this.#awaitingTurns.set(share, waiting.set(member, performance.now()));
    return {
      retryAfterMsIfRefused: (call) => this.#retryAfterMsIfRefused(share, waiting, member, call),
      onServed: () => waiting.forecast?.onServed(),
      end: () => {
        waiting.delete(member);
        if (waiting.size === 0) this.#awaitingTurns.delete(share);
      },
    };
  }

  /** How many calls await turns in the share in which most do. */
  get mostAwaitingTurns(): number {
    return [...this.#awaitingTurns.values()].reduce((most, { size }) => Math.max(most, size), 0);
  }

  awaitingTurnsIn(share: number): number {
    return this.#awaitingTurns.get(share)?.size ?? 0;
  }

  #retryAfterMsIfRefused(share: number, line: Line<unknown>, member: Member, call: Waiting): number | undefined {
    if (this.#isBacklog(share, member, performance.now())) return TUNING.slowQueueMs;
    return (line.forecast ??= new WaitForecast(line === this.#awaitingTurns.get(share) ? 0 : 1)).retryAfterMsIfRefused(
      call,
    );
  }

  /** The call that has awaited a turn in the share for longest is never backlog. It shows how slow the leader's queues are. */
  #isBacklog(share: number, member: Member, nowMs: number): boolean {
    const [[oldest, askedAtMs] = [member, nowMs]] = this.#awaitingTurns.get(share) ?? [];
    return oldest !== member && this.outages.refuses(share, nowMs - member.firstLossMs, nowMs - askedAtMs);
  }
}
