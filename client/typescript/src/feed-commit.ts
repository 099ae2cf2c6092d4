import { countIn } from './kernel/fields.js';
import { bytesOfKey, type Key, textOfKey } from './kernel/keys.js';
import { Reader } from './kernel/reader.js';
import { narrowed } from './kernel/writer.js';
import { objectAfter, readChange } from './kernel/writes.js';
import { KEY_CODECS, keyTypeOf, Kind, LEASE_NOTES, ListPart, splitKey, type Tuple } from './values/collection-keys.js';
import { decodeAt } from './values/objects.js';
import { layoutOf, type Shape } from './values/shape.js';
import { revived, Uuid } from './values/types.js';
import { idOf, readPosition, timeOf } from './wire/history.js';
import { formatId, hex, type TransactionId } from './wire/id.js';

/** All that one transaction did to the shares of a feed, or else the deletion of one of those. */
export interface FeedCommit {
  /** It is all zeros for a deletion. */
  readonly id: TransactionId;
  /** Its cluster time. Commits come in this order, and unrelated ones may share a time. */
  readonly time: number;
  /** By the clock of the server that committed it. It is for people, and may go backwards. */
  readonly timeOfDay: Date;
  /** The subject of its sender's token, which is `anonymous` without access control, and empty for a deletion. */
  readonly identity: string;
  readonly label: string;
  /** The position just after it. */
  readonly position: string;
  /** Each object that it wrote, once. */
  readonly changes: readonly FeedChange[];
  /** Their objects went with them, and are not among the changes. */
  readonly deletedShares: readonly string[];
}

/** What a commit did to one object. */
export interface FeedChange {
  readonly share: string;
  readonly collection: string;
  /**
   * A set's value is `true`. A counter has an empty key, and always a value. A queue's keys sort in its order. A list has two objects
   * under each element's id: its value, and as `listOrder` a bigint by which the elements sort.
   */
  readonly kind: 'map' | 'set' | 'counter' | 'queue' | 'list' | 'listOrder';
  readonly key: string | number | bigint | Tuple;
  /** @internal Compares by text, in which the case of a UUID's letters does not count. */
  hasKey(wanted: FeedChange['key']): boolean;
  /** Decodes the value before the commit, if there was one. Without a shape, the type is the caller's word. */
  before<V = unknown>(shape?: Shape<V>): V | undefined;
  after<V = unknown>(shape?: Shape<V>): V | undefined;
}

/** The maps in which Hawser keeps notes that no application has asked for. */
const NOTES = ['$keys', '$imports', LEASE_NOTES];

/** Among the names of collections, this stands for all but those. */
export const ALL_COLLECTIONS = '*';

interface Objects {
  readonly share: string;
  readonly stored: Key;
  readonly before: Uint8Array | undefined;
  readonly after: Uint8Array | undefined;
}

/** Splits a page. Each reader stands before its record's stamp, which the changes follow. */
export function* readRecords(records: Uint8Array): Generator<{ record: Reader; commit: string }> {
  for (const input = new Reader(records); input.hasMore;) {
    const record = new Reader(input.raw(input.raw(4).reduce((length, byte) => length * 256 + byte)));
    yield { record, commit: readPosition(record).commit };
  }
}

export const readStamp = (record: Reader) => ({
  timeOfDay: new Date(Number(record.signed() / 1000n)),
  identity: record.string(),
  label: record.string(),
});

export function* readChanges(record: Reader) {
  while (record.hasMore) {
    const [id, change, length] = [record.varint(), readChange(record), record.varint() - 1];
    const before = length < 0 ? undefined : record.raw(length).slice();
    yield { id, change, before, deletesShare: change.kind === 'delete' && !before };
  }
}

/** Puts a commit together from its records. */
export class RecordedCommit {
  readonly #objects = new Map<string, Objects>();
  readonly #deletedShares: string[] = [];
  #stamp: Pick<FeedCommit, 'timeOfDay' | 'identity' | 'label'> | undefined;

  constructor(
    private readonly cluster: string,
    readonly place: string,
  ) {}

  /** Takes a record whose position has been read. */
  add(record: Reader, names: ReadonlyMap<number, string>): void {
    const stamp = readStamp(record);
    this.#stamp ??= stamp;
    for (const { id, change, before, deletesShare } of readChanges(record)) {
      const share = withoutGeneration(names.get(id)!);
      if (deletesShare) {
        this.#deletedShares.push(share);
      } else {
        const first = this.#objects.get(`${id}:${change.key}`) ?? { before };
        const objects = { share, stored: change.key, before: first.before, after: objectAfter(change, before) };
        this.#objects.set(`${id}:${change.key}`, objects);
      }
    }
  }

  finish(collections: readonly string[]): FeedCommit {
    const isShown = ({ collection }: FeedChange) =>
      collections.includes(collection) || (collections.includes(ALL_COLLECTIONS) && !NOTES.includes(collection));
    return {
      id: formatId(idOf(this.place)),
      time: timeOf(this.place),
      ...this.#stamp!,
      position: `${this.cluster}-${this.place}`,
      changes: [...this.#objects.values()].flatMap((objects) => toChange(objects) ?? []).filter(isShown),
      deletedShares: this.#deletedShares,
    };
  }
}

function toChange({ share, stored, before, after }: Objects): FeedChange | undefined {
  const parts = splitKey(stored);
  const entry = parts && entryOf(parts.kind, parts.rest);
  if (!entry || (!before && !after)) return undefined;
  const decode = (object: Uint8Array | undefined, shape: unknown): unknown => {
    if (entry.kind === 'counter') return narrowed(countIn(object));
    if (!object) return undefined;
    if (entry.kind === 'listOrder') return countIn(object);
    return entry.kind === 'set' || decodeAt(share, stored, object, shape === undefined ? undefined : layoutOf(shape));
  };
  return {
    share,
    collection: parts.name,
    ...entry,
    hasKey: (wanted) => isSameKey(entry.key, wanted, keyTypeOf(parts.kind) === 'uuid'),
    before: <V>(shape?: Shape<V>) => decode(before, shape) as V | undefined,
    after: <V>(shape?: Shape<V>) => decode(after, shape) as V | undefined,
  };
}

function isSameKey(key: FeedChange['key'], wanted: FeedChange['key'], isUuid: boolean): boolean {
  const [parts, texts] = [[key].flat(), [wanted].flat().map((part) => String(revived(part)))];
  return (
    parts.length === texts.length &&
    parts.every((part, i) => String(part) === (isUuid || part instanceof Uuid ? texts[i]!.toLowerCase() : texts[i]))
  );
}

/** A list keeps its order twice, of which one side is enough. */
function entryOf(kind: number, rest: Key): Pick<FeedChange, 'kind' | 'key'> | undefined {
  if (kind === Kind.counter) return { kind: 'counter', key: '' };
  if (kind === Kind.queue) return { kind: 'queue', key: inHex(rest) };
  if (kind === Kind.list && !rest.startsWith(ListPart.positions)) {
    return { kind: rest.startsWith(ListPart.values) ? 'list' : 'listOrder', key: textOfKey(rest.slice(1)) };
  }
  const type = keyTypeOf(kind);
  if (!type) return undefined;
  const family = KEY_CODECS[type].kinds.map === kind ? 'map' : 'set';
  try {
    return {
      kind: family,
      key: type === 'integer' ? narrowed(KEY_CODECS.bigint.decode(rest)) : KEY_CODECS[type].decode(rest),
    };
  } catch {
    // A key that another program has made wrongly must not stop every consumer for good.
    return { kind: family, key: inHex(rest) };
  }
}

export const withoutGeneration = (name: string): string => name.split('*')[0]!;

const inHex = (key: Key) => Array.from(bytesOfKey(key), (byte) => hex(byte, 2)).join('');
