import type { Part } from '../wire/attempt.js';
import { entryOf } from './lost-fields.js';

/** A call's place among those that have run and are not yet sent. */
export interface SendingPlace {
  /** How many of its keys an earlier call has yet to send. */
  keysAwaited: number;
  readonly keys: ReadonlySet<string>;
  readonly onFirst: () => void;
}

/**
 * Keeps a call from overtaking an earlier one that writes the same key, while that waits for its glimpses. An add holds nobody up, and only
 * waits its turn.
 */
export class SendingOrder {
  /** Each set is in the order of arrival. */
  readonly #byKey = new Map<string, Set<SendingPlace>>();

  get isEmpty(): boolean {
    return this.#byKey.size === 0;
  }

  enter(parts: readonly Part[], onFirst: () => void): SendingPlace {
    const keys = new Set<string>();
    for (const { share, writes } of parts)
      for (const { kind, key } of writes)
        if (kind !== 'add' || this.#byKey.has(`${share}/${key}`)) keys.add(`${share}/${key}`);
    const place = { keysAwaited: 0, keys, onFirst };
    for (const key of keys) if (entryOf(this.#byKey, key, () => new Set()).add(place).size > 1) place.keysAwaited++;
    return place;
  }

  leave(place: SendingPlace): void {
    for (const key of place.keys) {
      const places = this.#byKey.get(key)!;
      const [first, second] = places;
      places.delete(place);
      if (!second) this.#byKey.delete(key);
      else if (first === place && --second.keysAwaited === 0) second.onFirst();
    }
  }
}
