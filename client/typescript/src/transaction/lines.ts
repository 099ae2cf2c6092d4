import { Backlog, type Traffic } from './backlog.js';

/** A shorter line is never full. */
const LEAST_LIMIT = 4;
/** A key's rate falls steeply in a failover, and what piles up then is soon worked off. */
const TOLERATED_MS = 4000;

/** A place in a line. */
export interface Ticket {
  readonly isFirst: boolean;
  leave(): void;
}

/**
 * Lines up the transactions of this process that lost on the same key, so that only one at a time queues at the
 * leader. A transaction stands in at most one line, so lines cannot deadlock.
 */
export class Lines {
  readonly #byKey = new Map<string, { line: Set<() => void>; backlog: Backlog }>();

  constructor(private readonly traffic: Traffic) {}

  /** Returns nothing if the line grows faster than it moves. */
  join(share: number, key: string, onFirst: () => void): Ticket | undefined {
    const name = `${share}:${key}`;
    const { line, backlog } = this.#byKey.get(name) ?? {
      line: new Set<() => void>(),
      backlog: new Backlog(LEAST_LIMIT, this.traffic, TOLERATED_MS),
    };
    if (backlog.isFull) return undefined;
    this.#byKey.set(name, { line, backlog });
    const leaveBacklog = backlog.join();
    const promote = () => {
      ticket.isFirst = true;
      onFirst();
    };
    const ticket = {
      isFirst: line.size === 0,
      leave: () => {
        line.delete(promote);
        leaveBacklog();
        if (line.size === 0) this.#byKey.delete(name);
        else if (ticket.isFirst) line.values().next().value!();
      },
    };
    line.add(promote);
    return ticket;
  }
}
