import { InDoubtError } from '../errors.js';
import { readFields } from '../kernel/fields.js';
import { firstInBoth, type Key, type KeyRange, type Span, successor } from '../kernel/keys.js';
import { MalformedError, Reader } from '../kernel/reader.js';
import { type Entry, get, scan, type Tree } from '../kernel/tree.js';
import type { Write } from '../kernel/writes.js';
import { describeKey } from '../values/collection-keys.js';
import { readSpan } from '../wire/attempt.js';
import { readId, type TransactionId } from '../wire/id.js';
import type { ShareIdentity } from './share-identity.js';

const DOUBT_KEYS: KeyRange = { from: '\xff\0', to: '\xff\x01' };

/** Says that some keys cannot be read, because a commit that writes them has long been undecided. */
interface Doubt {
  readonly id: TransactionId;
  readonly spans: readonly Span[];
  /** The shares in other groups that the commit writes, and may reach before this one. */
  readonly otherShares: readonly number[];
}

/** One share, as a snapshot or a transaction sees it. */
export abstract class ShareReader {
  /** The copy that is read, without any writes of a transaction. */
  abstract readonly base: ShareCopy;
  /** All objects. Whoever learns something from them must say so to `dependOn`. */
  abstract readonly tree: Tree;

  /** Notes that the reader's result rests on these keys, and throws if one is in doubt. */
  abstract dependOn(span: Span): void;

  /** Returns the reader's own writes so far that name the key. */
  abstract writesTo(key: Key): readonly Write[];

  get(key: Key): Uint8Array | undefined {
    this.dependOn(key);
    return get(this.tree, key);
  }

  /** A scan that reaches its limit does not depend on what lies past its last entry. */
  scan(range: KeyRange, limit = Infinity): Entry[] {
    if (limit <= 0 || range.from >= range.to) return [];
    const entries = scan(this.tree, range, limit);
    this.dependOn(entries.length < limit ? range : { from: range.from, to: successor(entries.at(-1)!.key) });
    return entries;
  }
}

/** One share at one time. It never changes. */
export class ShareCopy extends ShareReader {
  readonly doubts: readonly Doubt[];

  constructor(
    readonly id: number,
    readonly identity: ShareIdentity,
    readonly tree: Tree,
  ) {
    super();
    this.doubts = scan(tree, DOUBT_KEYS).map(readDoubt);
  }

  get name(): string {
    return this.identity.name;
  }

  get base(): ShareCopy {
    return this;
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

  writesTo(): readonly Write[] {
    return [];
  }

  dependOn(span: Span): void {
    const doubtful = this.firstInDoubt(span);
    if (doubtful !== undefined) throw new InDoubtError(this.name, describeKey(doubtful));
  }
}

function readDoubt({ object }: Entry): Doubt {
  const field = readFields(object).get('doubt');
  if (!field) throw new MalformedError('a doubt lacks its field');
  const input = new Reader(field);
  return { id: readId(input), spans: input.list(readSpan), otherShares: input.list((share) => share.varint()) };
}
