import { type Key, successor } from '../kernel/keys.js';
import { Reader } from '../kernel/reader.js';
import { MAX_KEYS } from '../kernel/selection.js';
import type { Entry } from '../kernel/tree.js';
import { readChange } from '../kernel/writes.js';
import { entryOf } from '../kernel/maps.js';
import { splitKey } from '../values/collection-keys.js';
import { type Fetcher, isOutage, type Need } from './extracts.js';

const BATCHES_PER_SPLIT = 32;
const MAX_BATCH_BYTES = 32 << 10;
const WEIGHT_AT_ONCE = 256;
/** A gateway sets so much more memory aside for a range than for one key. */
const WEIGHT_OF_A_RANGE = 8;
const TRIES_FOR_A_SAMPLE = 4;

/** Gives all the entries of the selection that come before `end`. */
type Look = (need: Need, latest?: boolean) => Promise<{ entries: Entry[]; end: Key }>;

const keyOf = ({ selection }: Need): Key => selection.from;
const isSample = ({ selection }: Need): boolean => selection.to !== successor(selection.from);

const labelOf = ({ share, selection }: Need): string =>
  JSON.stringify([share.name, share.generation, selection.from, selection.to]);

/**
 * The objects that a call has fetched only to see how they are stored, as it would have looked into the copy of an open share. A glimpse
 * is no read. So a write that needs one stays blind, and does not lose on a busy object.
 *
 * They serve one snapshot, and none is older than that, because the leader watches only over what is written after the snapshot.
 */
export class Glimpses {
  readonly #found = new Map<string, Entry[]>();

  constructor(private readonly snapshotTime: number) {}

  get isEmpty(): boolean {
    return this.#found.size === 0;
  }

  /** Returns nothing if the need has not been fetched. */
  of(need: Need): Entry[] | undefined {
    return this.#found.get(labelOf(need));
  }

  /** One fetch names a batch of keys, and those that its answer has not reached are split into smaller batches. */
  async fetch(fetcher: Fetcher, needs: readonly Need[], untilMs: number): Promise<void> {
    const look: Look = (need, latest = true) => lookAt(fetcher, need, latest ? this.snapshotTime : 0, latest, untilMs);
    const unsent = [
      ...needs.filter(isSample).map((need) => [need]),
      ...byCollection(needs).flatMap((sorted) => split(sorted, MAX_KEYS)),
    ];
    for (let next = 0; next < unsent.length;) {
      const round: Need[][] = [];
      for (let weight = 0; next < unsent.length && weight < WEIGHT_AT_ONCE; next++) {
        round.push(unsent[next]!);
        weight += unsent[next]!.length === 1 ? 1 : WEIGHT_OF_A_RANGE;
      }
      await Promise.all(
        round.map(async (batch) => {
          if (isSample(batch[0]!)) return void this.#found.set(labelOf(batch[0]!), await sampleFor(batch[0]!, look));
          const rest = await this.#fetchKeys(batch, look);
          unsent.push(...split(rest, batch.length - rest.length));
        }),
      );
    }
  }

  /** Returns the needs that the answer has not reached. */
  async #fetchKeys(batch: Need[], look: Look): Promise<Need[]> {
    const { share, selection } = batch[0]!;
    const named = batch.length > 1 && { keys: batch.map(keyOf) };
    const { entries, end } = await look({
      share,
      selection: { ...selection, to: batch.at(-1)!.selection.to, limit: batch.length, ...named },
    });
    const byKey = new Map(entries.map((entry) => [entry.key, [entry]]));
    for (const need of batch) if (keyOf(need) < end) this.#found.set(labelOf(need), byKey.get(keyOf(need)) ?? []);
    return batch.filter((need) => keyOf(need) >= end);
  }
}

async function lookAt(fetcher: Fetcher, need: Need, time: number, latest: boolean, untilMs: number): ReturnType<Look> {
  try {
    const { objects, range } = (await fetcher.fetch(need, time, latest, untilMs - performance.now())).extract;
    return { entries: new Reader(objects).all(readChange).filter((change) => change.kind === 'put'), end: range.to };
  } catch (failure) {
    if (isOutage(failure)) throw failure;
    return { entries: [], end: need.selection.to }; // The share is deleted or forbidden, which the attempt finds out.
  }
}

/** An answer that ends early and empty has stopped at a key in doubt. Any other entry serves as well, or else what was there before the doubt. */
async function sampleFor({ share, selection }: Need, look: Look): Promise<Entry[]> {
  let firstDoubt: Key | undefined;
  for (let tries = 0, { from } = selection; tries < TRIES_FOR_A_SAMPLE && from < selection.to; tries++) {
    const { entries, end } = await look({ share, selection: { ...selection, from } });
    if (entries.length > 0) return entries;
    if (end < selection.to) firstDoubt ??= end;
    from = successor(end);
  }
  return firstDoubt ? (await look({ share, selection: { ...selection, from: firstDoubt } }, false)).entries : [];
}

/** Sorts the needs of single keys. */
function byCollection(needs: readonly Need[]): Need[][] {
  const groups = new Map<string, Map<Key, Need>>();
  for (const need of needs.filter((need) => !isSample(need))) {
    const label = JSON.stringify([need.share.name, need.share.generation, splitKey(keyOf(need))?.name]);
    entryOf(groups, label, () => new Map()).set(keyOf(need), need);
  }
  return [...groups.values()].map((byKey) => [...byKey.keys()].sort().map((key) => byKey.get(key)!));
}

/** Takes how many keys an answer is likely to reach. */
function split(sorted: Need[], reach: number): Need[][] {
  const longest = sorted.reduce((most, need) => Math.max(most, keyOf(need).length), 1);
  const wanted = Math.max(Math.ceil(sorted.length / BATCHES_PER_SPLIT), reach);
  const [size, batches] = [Math.min(wanted, MAX_KEYS, Math.floor(MAX_BATCH_BYTES / longest)), [] as Need[][]];
  for (let from = 0; from < sorted.length; from += size) batches.push(sorted.slice(from, from + size));
  return batches;
}
