import { type Selection, through } from '../kernel/selection.js';
import { InDoubtError, RangeNotOpenError } from '../errors.js';
import { Handle } from '../handle.js';
import { readFields } from '../kernel/fields.js';
import { KeyRanges } from '../kernel/key-ranges.js';
import { contains, firstInBoth, type Key, type KeyRange, type Span, withPrefix } from '../kernel/keys.js';
import { MalformedError, Reader } from '../kernel/reader.js';
import { diff, type Entry, get, remove, scan, scanBackwards, type Tree } from '../kernel/tree.js';
import type { Write } from '../kernel/writes.js';
import { describeKey } from '../values/collection-keys.js';
import { readSpan } from '../wire/attempt.js';
import { readId, type TransactionId } from '../wire/id.js';
import type { ShareIdentity } from './share-identity.js';

/** A pending view has an empty object under this and each key that a pending transaction writes. No collection's name has that byte. */
export const PENDING_MARK: Key = '\xfe';

const ALL_KEYS: KeyRange = { from: '', to: '\u0100' };
const FEW_KEYS = 16;
const DOUBT_KEYS: KeyRange = { from: '\xff\0', to: '\xff\x01' };

/** Says that some keys cannot be read, because a commit that writes them has long been undecided. */
export interface Doubt {
  /** Where it is stored. Each attempt of a transaction has its own key. */
  readonly key: Key;
  readonly id: TransactionId;
  readonly spans: readonly Span[];
  /** The shares in other groups that the commit writes, and may reach before this one. */
  readonly otherShares: readonly number[];
}

/** The list of a wide commit has only a 0, and then the lowest and the highest of the shares. */
export function mayAlsoWrite({ otherShares }: Doubt, share: number): boolean {
  const [first, lowest = 0, highest = 0] = otherShares;
  return first === 0 ? lowest <= share && share <= highest : otherShares.includes(share);
}

/** One share, as a snapshot or a transaction sees it. */
export abstract class ShareReader extends Handle {
  /** The copy that is read, without any writes of a transaction. */
  abstract readonly base: ShareCopy;
  /** All objects. Whoever learns something from them must say so to `dependOn`. */
  abstract readonly tree: Tree;
  /** Those of a `PartialCopy`, if the share is not open. */
  declare samples?: ReadonlyMap<Key, Key>;

  /** Notes that the reader's result rests on these keys, and throws if one is in doubt. */
  abstract dependOn(span: Span): void;

  /** Ends the run unless the tree has the selected objects, as it always does if the share is open. */
  load?(selection: Selection): void;

  /** Does the same for some keys of one collection. */
  loadAll?(keys: readonly Key[]): void;

  /** Returns the reader's own writes so far that name the key. */
  abstract writesTo(key: Key): readonly Write[];

  get(key: Key): Uint8Array | undefined {
    this.dependOn(key);
    return get(this.tree, key);
  }

  /** A scan that reaches its limit does not depend on what lies past its last entry. */
  scan(range: KeyRange, limit = Infinity, backwards = false): Entry[] {
    if (limit <= 0 || range.from >= range.to) return [];
    const selection = { ...range, limit, backwards };
    this.load?.(selection);
    const entries = (backwards ? scanBackwards : scan)(this.tree, range, limit);
    this.dependOn(entries.length < limit ? range : through(selection, entries.at(-1)!.key));
    return entries;
  }
}

/** One share at one time. It never changes. */
export class ShareCopy extends ShareReader {
  readonly doubts: readonly Doubt[];
  #doubtful: { keys: Set<Key>; ranges: KeyRange[] } | undefined;
  /** Stands for this copy in a later one, which must not keep it alive. */
  readonly #mark = {};
  #lastChanges: { since: object; keys: Key[] | undefined } | undefined;

  constructor(
    readonly id: number,
    readonly identity: ShareIdentity,
    readonly tree: Tree,
    readonly ranges = KeyRanges.ALL,
    /** The parts of the ranges that were opened only after its time. They count as in doubt. */
    readonly unknown: readonly KeyRange[] = [],
  ) {
    super();
    const stored = scan(tree, DOUBT_KEYS).map((entry) => readDoubt(entry, ranges));
    this.doubts = unknown.length === 0 ? stored : [...stored, { key: '', id: '', spans: unknown, otherShares: [] }];
  }

  get name(): string {
    return this.identity.name;
  }

  get base(): ShareCopy {
    return this;
  }

  emptied(): ShareCopy {
    return new ShareCopy(this.id, this.identity, undefined, this.ranges);
  }

  narrowedTo(ranges: KeyRanges): ShareCopy {
    const dropped = this.ranges.without(ranges).flatMap((range) => scan(this.tree, range));
    const tree = dropped.reduce((rest, { key }) => remove(rest, key), this.tree);
    return new ShareCopy(this.id, this.identity, tree, ranges);
  }

  /** Returns its ranges as they were when the share had another copy, or none. */
  rewoundTo(earlier: ShareCopy | undefined): ShareCopy {
    if (earlier?.id !== this.id) return new ShareCopy(this.id, this.identity, undefined, this.ranges, this.ranges.list);
    if (earlier.ranges === this.ranges) return earlier;
    const known = new KeyRanges([...earlier.ranges.list, withPrefix(PENDING_MARK)]);
    return new ShareCopy(this.id, this.identity, earlier.tree, this.ranges, this.ranges.without(known));
  }

  firstInDoubt(span: Span): Key | undefined {
    for (const doubt of this.doubts) {
      for (const doubtful of doubt.spans) {
        const key = firstInBoth(doubtful, span);
        if (key !== undefined) return key;
      }
    }
    return undefined;
  }

  /** Is quick even if a commit in doubt writes very many keys. */
  isInDoubt(key: Key): boolean {
    if (this.doubts.length === 0) return false;
    if (!this.#doubtful) {
      const spans = this.doubts.flatMap((doubt) => doubt.spans);
      const keys = new Set(spans.filter((span) => typeof span === 'string'));
      this.#doubtful = { keys, ranges: spans.filter((span) => typeof span !== 'string') };
    }
    return this.#doubtful.keys.has(key) || this.#doubtful.ranges.some((range) => contains(range, key));
  }

  /** Returns the spans that touch the range, of the doubts that have begun or ended since an earlier copy. */
  spansDoubtedDifferently(earlier: ShareCopy | undefined, range: KeyRange): Span[] {
    const only = (these: readonly Doubt[], others: readonly Doubt[]) =>
      these.filter(({ key }) => earlier?.ranges !== this.ranges || !others.some((other) => other.key === key));
    const old = earlier?.doubts ?? [];
    return [...only(old, this.doubts), ...only(this.doubts, old)]
      .flatMap((doubt) => doubt.spans)
      .filter((span) => firstInBoth(span, range) !== undefined);
  }

  /** Returns, in order, the keys of the range that differ from an earlier copy, if only in being in doubt. */
  keysChangedSince(earlier: ShareCopy | undefined, range: KeyRange): Iterable<Key> {
    const changed = this.#keysDifferingFrom(earlier, range);
    // A key that has left the open ranges has not been deleted.
    return this.ranges.isAll ? changed : [...changed].filter((key) => this.ranges.has(key));
  }

  #keysDifferingFrom(earlier: ShareCopy | undefined, range: KeyRange): Iterable<Key> {
    const written = diff(earlier?.tree, this.tree, range);
    const spans = this.spansDoubtedDifferently(earlier, range);
    if (spans.length === 0) return written;
    const doubted = spans
      .flatMap((span) => (typeof span === 'string' ? [span] : scan(this.tree, span).map(({ key }) => key)))
      .filter((key) => contains(range, key) && this.isInDoubt(key) !== (earlier?.isInDoubt(key) ?? false));
    return [...new Set([...written, ...doubted])].sort();
  }

  /** Returns the keys that differ from an earlier copy, unless they are many. All live queries ask this, so the answer is kept. */
  fewChangesSince(earlier: ShareCopy): readonly Key[] | undefined {
    if (this.#lastChanges?.since !== earlier.#mark) {
      const keys: Key[] = [];
      for (const key of diff(earlier.tree, this.tree, ALL_KEYS)) if (keys.push(key) > FEW_KEYS) break;
      this.#lastChanges = { since: earlier.#mark, keys: keys.length > FEW_KEYS ? undefined : keys };
    }
    return this.#lastChanges.keys;
  }

  writesTo(): readonly Write[] {
    return [];
  }

  requireOpen(span: Span): void {
    if (this.ranges.isAll) return;
    const isMark = typeof span === 'string' && span.startsWith(PENDING_MARK);
    const outside = this.ranges.firstOutside(isMark ? span.slice(PENDING_MARK.length) : span);
    if (outside !== undefined) throw new RangeNotOpenError(this.name, describeKey(outside));
  }

  dependOn(span: Span): void {
    this.requireOpen(span);
    const doubtful = this.firstInDoubt(span);
    if (doubtful !== undefined) throw new InDoubtError(this.name, describeKey(doubtful));
  }
}

/** Leaves out what is not open, so that a watcher hears of a key's doubt when a range brings that key. */
function readDoubt({ key, object }: Entry, open: KeyRanges): Doubt {
  const field = readFields(object).get('doubt');
  if (!field) throw new MalformedError('a doubt lacks its field');
  const input = new Reader(field);
  const isOpen = (span: Span) => open.list.some((range) => firstInBoth(range, span) !== undefined);
  return {
    key,
    id: readId(input),
    spans: input.list(readSpan).filter(isOpen),
    otherShares: input.list((share) => share.varint()),
  };
}
