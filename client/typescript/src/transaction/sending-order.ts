import { KeyRanges } from '../kernel/key-ranges.js';
import type { Key } from '../kernel/keys.js';
import type { Write } from '../kernel/writes.js';
import { TUNING } from '../tuning.js';
import type { Guard, Part } from '../wire/attempt.js';
import type { TransactionId } from '../wire/id.js';

/** How a call writes a key. Calls that both build on the stored value lose nothing in either order. */
type Manner = 'overwrites' | 'arranges' | 'buildsOn';

interface Use {
  readonly share: number;
  readonly key: Key;
  readonly manner: Manner;
}

/** Writers of one key that need not wait for each other. */
interface Rank extends Use {
  readonly places: Set<SendingPlace>;
  before: Rank | undefined;
  after: Rank | undefined;
}

/** Stands for one attempt that is under way. */
interface Sent {
  readonly id: TransactionId;
}

/** For each key, the last rank of the calls that write it and have not committed. */
export type SendingOrder = Map<string, Rank>;

/**
 * Keeps a call from overtaking an earlier one that writes the same key. A call is sent only when the one before it has been, and names that
 * one in a guard. The leader denies it unless that has committed. So the order holds whatever is lost, denied or sent again, and no call
 * waits for an answer while nothing goes wrong.
 */
export class SendingPlace {
  readonly #ranks = new Map<string, Rank>();
  /** If it has come too early behind one of these, it would do so again. */
  readonly #followed = new Set<Sent>();
  #sent: Sent | undefined;
  #misses = 0;

  constructor(
    private readonly order: SendingOrder,
    parts: readonly Part[],
    private readonly onChange: () => void,
  ) {
    for (const [name, use] of usesIn(parts)) {
      const last = order.get(name);
      const joins = last?.manner === 'buildsOn' && use.manner === 'buildsOn';
      const rank: Rank = joins ? last : { ...use, places: new Set(), before: last, after: undefined };
      if (last && !joins) last.after = rank;
      rank.places.add(this);
      order.set(name, rank);
      this.#ranks.set(name, rank);
    }
  }

  get isEmpty(): boolean {
    return this.#ranks.size === 0;
  }

  get mustWait(): boolean {
    for (const { before } of this.#ranks.values()) {
      if (!before) continue;
      const sent = SendingPlace.#onlyAttemptOf(before);
      if (!sent || this.#followed.has(sent) || this.#misses >= TUNING.fewTries) return true;
    }
    return false;
  }

  /** Adds the guards by which the part follows the calls before it. It must not have to wait. */
  guarded(part: Part): Part {
    const earlier = new Set<Sent>();
    for (const { key } of part.writes) {
      const before = this.#ranks.get(nameOf(part.share, key))?.before;
      if (before) earlier.add(SendingPlace.#onlyAttemptOf(before)!);
    }
    if (earlier.size === 0) return part;
    for (const sent of earlier) this.#followed.add(sent);
    const guards = Array.from(earlier, ({ id }): Guard => ({ kind: 'follows', key: '', earlier: id }));
    return { ...part, guards: [...part.guards, ...guards] };
  }

  /** Appends and places in a list name no object, so they are only sent in order. */
  onSent(id: TransactionId): void {
    this.#sent = { id };
    this.keepOnly(({ manner }) => manner !== 'arranges');
    SendingPlace.#tellThoseBehind(this.#ranks.values());
  }

  onAnswered(): void {
    this.#sent = undefined;
  }

  onTooEarly(): void {
    this.#misses++;
  }

  /** A later run may write less, and is then no link between the other writers of those keys. */
  onRerun(parts: readonly Part[]): void {
    const uses = usesIn(parts);
    this.keepOnly(({ share, key }) => uses.has(nameOf(share, key)));
  }

  /** Lets later calls pass on all other keys. */
  keepOnly(isKept: (use: Use) => boolean): void {
    const left: Rank[] = [];
    for (const [name, rank] of this.#ranks) {
      if (isKept(rank)) continue;
      this.#ranks.delete(name);
      const { places, before, after } = rank;
      places.delete(this);
      if (places.size === 0) {
        if (before) before.after = after;
        if (after) after.before = before;
        else if (before) this.order.set(name, before);
        else this.order.delete(name);
      }
      left.push(rank);
    }
    SendingPlace.#tellThoseBehind(left);
  }

  static #onlyAttemptOf({ places }: Rank): Sent | undefined {
    const [only] = places;
    return places.size === 1 ? only!.#sent : undefined;
  }

  static #tellThoseBehind(ranks: Iterable<Rank>): void {
    const behind = new Set<SendingPlace>();
    for (const { places, after } of ranks) if (places.size <= 1) after?.places.forEach((place) => behind.add(place));
    for (const place of behind) place.onChange();
  }
}

const nameOf = (share: number, key: Key) => `${share}/${key}`;

function usesIn(parts: readonly Part[]): Map<string, Use> {
  const uses = new Map<string, Use>();
  for (const { share, reads, writes } of parts) {
    const [keysRead, rangesRead] = [new Set(reads), new KeyRanges(reads.filter((span) => typeof span !== 'string'))];
    for (const write of writes) {
      const { key } = write;
      const manner = mannerOf(write, keysRead.has(key) || rangesRead.has(key));
      const isMixed = (uses.get(nameOf(share, key))?.manner ?? manner) !== manner;
      uses.set(nameOf(share, key), { share, key, manner: isMixed ? 'overwrites' : manner });
    }
  }
  return uses;
}

function mannerOf(write: Write, isRead: boolean): Manner {
  if (write.kind === 'append' || write.kind === 'place' || write.kind === 'unplace') return 'arranges';
  const onlyComputes = write.kind === 'add' || (write.kind === 'compute' && write.object.length === 0);
  return isRead || onlyComputes ? 'buildsOn' : 'overwrites';
}
