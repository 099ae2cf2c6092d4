import { KeyRanges } from './kernel/key-ranges.js';
import { type Key, type KeyRange, withPrefix } from './kernel/keys.js';
import {
  checkedKey,
  KEY_CODECS,
  type KeyCodec,
  type KeyTypes,
  LEASE_NOTES,
  prefixOf,
} from './values/collection-keys.js';

const MAX_RANGES = 1000;

/** A part of a share that can be opened by itself: a collection of any kind, or the keys of a map or set that a scan would go through. */
export interface Range {
  readonly collection: string;
  /** The first key. */
  readonly from?: KeyTypes[keyof KeyTypes];
  /** The first key beyond it. */
  readonly to?: KeyTypes[keyof KeyTypes];
  /** The type of the keys. The bounds show it, unless it is `uuid`. */
  readonly keys?: keyof KeyTypes;
}

/** @internal The notes of leases always come too, so that a lease works on any entry that is open. */
export function keysOf(ranges: readonly Range[] | undefined): KeyRanges {
  if (!ranges) return KeyRanges.ALL;
  if (ranges.length === 0 || ranges.length > MAX_RANGES)
    throw new RangeError(`Name 1 to ${MAX_RANGES} ranges, not ${ranges.length}.`);
  return new KeyRanges([...ranges, { collection: LEASE_NOTES }].flatMap(partsOf));
}

/**
 * Whatever else has the name stays in, and is usually nothing. So bounds of the wrong type bring the keys that show the mistake, and the
 * collection does not look empty.
 */
function partsOf({ collection, from, to, keys }: Range): KeyRange[] {
  const bounds: Key[] = [prefixOf(collection, 0)];
  const bound = from ?? to;
  if (bound !== undefined) {
    const codec: KeyCodec<unknown> = KEY_CODECS[keys ?? typeOf(bound)];
    for (const kind of [codec.kinds.map, codec.kinds.set]) {
      const all = withPrefix(prefixOf(collection, kind));
      const stored = (key: unknown, otherwise: Key) =>
        key === undefined ? otherwise : checkedKey(all.from + codec.encode(key));
      const [start, end] = [stored(from, all.from), stored(to, all.to)];
      if (start > end)
        throw new RangeError(`The range of '${collection}' from ${from} to ${to} ends before it starts.`);
      bounds.push(all.from, start, end, all.to);
    }
  }
  bounds.push(prefixOf(collection, ' '.charCodeAt(0)));
  return bounds.flatMap((start, i) =>
    i % 2 === 0 && start < bounds[i + 1]! ? { from: start, to: bounds[i + 1]! } : [],
  );
}

function typeOf(key: KeyTypes[keyof KeyTypes]): keyof KeyTypes {
  return typeof key === 'string' ? 'string' : typeof key === 'object' ? 'tuple' : 'integer';
}
