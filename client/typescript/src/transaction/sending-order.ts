import type { Part } from '../wire/attempt.js';
import { entryOf } from '../kernel/maps.js';

/** A call's place among those that have run and are not yet sent. */
export interface SendingPlace {
  /** How many of its keys an earlier call has yet to send. */
  keysAwaited: number;
  readonly ranks: Map<string, Rank>;
  readonly onFirst: () => void;
}

/** Writers of one key that need not wait for each other: either one call, or any that only add. */
interface Rank {
  readonly onlyAdds: boolean;
  readonly places: Set<SendingPlace>;
}

/** Keeps a call from overtaking an earlier one that writes the same key, while that waits for its glimpses. */
export class SendingOrder {
  /** Each line is in the order of arrival. */
  readonly #byKey = new Map<string, Rank[]>();

  get isEmpty(): boolean {
    return this.#byKey.size === 0;
  }

  enter(parts: readonly Part[], onFirst: () => void): SendingPlace {
    const keys = new Map<string, boolean>();
    for (const { share, writes } of parts)
      for (const { kind, key } of writes)
        keys.set(`${share}/${key}`, kind === 'add' && keys.get(`${share}/${key}`) !== false);
    const place: SendingPlace = { keysAwaited: 0, ranks: new Map(), onFirst };
    for (const [key, onlyAdds] of keys) {
      const line = entryOf(this.#byKey, key, () => []);
      if (!onlyAdds || !line.at(-1)?.onlyAdds) line.push({ onlyAdds, places: new Set() });
      const rank = line.at(-1)!;
      rank.places.add(place);
      place.ranks.set(key, rank);
      if (line.length > 1) place.keysAwaited++;
    }
    return place;
  }

  leave(place: SendingPlace): void {
    for (const [key, rank] of place.ranks) {
      rank.places.delete(place);
      if (rank.places.size > 0) continue;
      const line = this.#byKey.get(key)!;
      const index = line.indexOf(rank);
      line.splice(index, 1);
      if (line.length === 0) this.#byKey.delete(key);
      else if (index === 0) for (const next of line[0]!.places) if (--next.keysAwaited === 0) next.onFirst();
    }
  }
}
