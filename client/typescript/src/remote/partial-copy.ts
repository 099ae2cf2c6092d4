import { lastThat } from '../kernel/key-ranges.js';
import { type Key, type KeyRange, successor } from '../kernel/keys.js';
import { Reader } from '../kernel/reader.js';
import type { Selection } from '../kernel/selection.js';
import type { Tree } from '../kernel/tree.js';
import { applyChange, readChange } from '../kernel/writes.js';
import { prefixOf, splitKey } from '../values/collection-keys.js';

/** The ranges of a share that have been fetched, all as of one time. */
export class PartialCopy {
  /** It lacks the objects of the other ranges, which does not mean that there are none. */
  tree: Tree;
  /** By the prefix of a collection in which a read has found nothing, a key that shows which type of key it has. */
  readonly samples = new Map<Key, Key>();
  /** The prefixes of the collections that have been read. */
  readonly #read = new Set<Key>();
  /** In order, and joined where they touch. */
  #ranges: KeyRange[] = [];
  /** The keys that have been fetched by name. */
  readonly #keys = new Set<Key>();

  /** Tells whether a write must first find out which type of key its map or set has. */
  lacksSampleOf(prefix: Key): boolean {
    return !this.#read.has(prefix);
  }

  /** @param keys if given, only these of the range have been fetched */
  add(range: KeyRange, objects: Uint8Array, sample: Key, keys?: readonly Key[]): void {
    const asked = splitKey(range.from);
    if (asked) {
      const prefix = prefixOf(asked.name, asked.kind);
      this.#read.add(prefix);
      if (sample) this.samples.set(prefix, sample);
    }
    for (const key of keys ?? []) this.#keys.add(key);
    // An answer for keys may have other spellings of them too, which need not hold at its times.
    const puts = new Reader(objects).all(readChange).filter(({ key }) => !keys || this.#keys.has(key));
    this.tree = puts.reduce(applyChange, this.tree);
    if (keys) return;
    const before = this.#ranges.filter(({ to }) => to < range.from);
    const after = this.#ranges.filter(({ from }) => from > range.to);
    const touching = [range, ...this.#ranges.slice(before.length, this.#ranges.length - after.length)];
    const ends = touching.flatMap(({ from, to }) => [from, to]).sort();
    this.#ranges = [...before, { from: ends[0]!, to: ends.at(-1)! }, ...after];
  }

  /** Returns the selection's range from the first key that has not been fetched, if there is one. */
  missingOf({ from, to, backwards }: Selection): KeyRange | undefined {
    if (this.#keys.has(from) && to === successor(from)) return undefined;
    const held = lastThat(this.#ranges, (range) => (backwards ? range.from < to : range.from <= from));
    if (held && backwards && held.to >= to) to = held.from;
    if (held && !backwards && held.to > from) from = held.to;
    return from < to ? { from, to } : undefined;
  }
}
