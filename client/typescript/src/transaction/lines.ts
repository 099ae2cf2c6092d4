import { TUNING } from '../tuning.js';
import type { Admission } from './admission.js';
import { WaitForecast } from './wait-forecast.js';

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
  end(wasGranted: boolean): void;
}

/**
 * Lines up the transactions of this process that lost on the same key, so that only one at a time queues at the
 * leader. A transaction stands in at most one line, so lines cannot deadlock. Each line refuses for itself, so an object that is
 * wanted faster than it can be had costs only its own transactions a refusal.
 */
export class Lines {
  readonly #byKey = new Map<string, { members: Set<() => void>; forecast: WaitForecast }>();
  readonly #awaitingTurns = new Map<number, { count: number; forecast: WaitForecast }>();

  constructor(private readonly admission: Admission) {}

  join(share: number, key: string, onFirst: () => void): Ticket {
    const name = `${share}:${key}`;
    const line = this.#byKey.get(name) ?? { members: new Set<() => void>(), forecast: new WaitForecast(0) };
    const { members, forecast } = line;
    this.#byKey.set(name, line);
    const promote = () => {
      ticket.isFirst = true;
      forecast.onServed();
      onFirst();
    };
    const ticket: Ticket & { isFirst: boolean } = {
      isFirst: members.size === 0,
      retryAfterMsIfRefused: (deadlineMs: number) =>
        ticket.isFirst ? undefined : this.#retryAfterMsIfRefused(forecast, members.size - 1, deadlineMs),
      leave: () => {
        members.delete(promote);
        if (members.size === 0) this.#byKey.delete(name);
        else if (ticket.isFirst) members.values().next().value!();
      },
    };
    members.add(promote);
    return ticket;
  }

  /** The calls that await turns in one share count as a line too, since each holds off other processes for as long as it waits. */
  awaitTurn(share: number): TurnWait {
    const line = this.#awaitingTurns.get(share) ?? { count: 0, forecast: new WaitForecast(0) };
    this.#awaitingTurns.set(share, line);
    line.count++;
    return {
      retryAfterMsIfRefused: (deadlineMs) => this.#retryAfterMsIfRefused(line.forecast, line.count, deadlineMs),
      end: (wasGranted) => {
        if (wasGranted) line.forecast.onServed();
        if (--line.count === 0) this.#awaitingTurns.delete(share);
      },
    };
  }

  #retryAfterMsIfRefused(forecast: WaitForecast, waiting: number, deadlineMs: number): number | undefined {
    forecast.advance(waiting);
    if (waiting <= TUNING.leastInFlight) return undefined;
    // A line moves by one call with each commit, which is slow for as long as the whole process is held up.
    if (forecast.predictedWaitMs(waiting, 1 / this.admission.idleMs) <= deadlineMs) return undefined;
    forecast.onRefused();
    return forecast.retryAfterMs(waiting);
  }
}
