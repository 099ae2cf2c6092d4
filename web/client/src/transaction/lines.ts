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
  readonly #byKey = new Map<string, Set<() => void>>();

  join(share: number, key: string, onFirst: () => void): Ticket {
    const name = `${share}:${key}`;
    const line = this.#byKey.get(name) ?? new Set();
    this.#byKey.set(name, line);
    const promote = () => {
      ticket.isFirst = true;
      onFirst();
    };
    const ticket = {
      isFirst: line.size === 0,
      leave: () => {
        line.delete(promote);
        if (line.size === 0) this.#byKey.delete(name);
        else if (ticket.isFirst) line.values().next().value!();
      },
    };
    line.add(promote);
    return ticket;
  }
}
