import { MappingError } from '../errors.js';
import type { Key, KeyRange } from '../kernel/keys.js';
import { allOf } from '../kernel/selection.js';
import { diff, type Entry, get, type Tree } from '../kernel/tree.js';
import { isExecuting } from '../transaction/running-body.js';
import { describeKey } from '../values/collection-keys.js';
import type { ReadContext } from '../view/read-context.js';
import type { ShareReader } from '../view/share-copy.js';

/** What a projection needs of its map. */
export interface Source<K, V> {
  readonly share: string;
  readonly range: KeyRange;
  reader(context: ReadContext): ShareReader;
  decode(entry: Entry): V;
  read(context: ReadContext, entry: Entry): V;
  keyAt(stored: Key): K;
}

/** Where a projection keeps its rows. */
interface Rows<Row> {
  add(row: Row): void;
  remove(row: Row): void;
}

/**
 * Keeps a row for some entries of a map, as indexes, filters and tables do.
 *
 * It describes one version of its share at a time, and moves to the one that it is asked about by the difference between
 * the two. So it costs nothing while unused, and agrees with any snapshot and with a transaction's own writes.
 */
export class Projection<K, V, Row> {
  readonly #byKey = new Map<Key, Row>();
  readonly #leftOut = new Map<Key, MappingError>();
  #version: Tree;
  /** The copy in a snapshot that the rows are of, if all of the map could be read there. */
  #readable: ShareReader | undefined;

  /** @param rowOf runs the application's code, once for each version of an entry */
  constructor(
    readonly source: Source<K, V>,
    private readonly rowOf: (entry: Entry, value: V) => Row | undefined,
    private readonly rows: Rows<Row>,
  ) {}

  /** Makes the rows those of the context, without counting anything as read. */
  moveTo(context: ReadContext): ShareReader {
    const { range } = this.source;
    const reader = this.source.reader(context);
    reader.base.requireOpen(range);
    reader.load?.(allOf(range));
    if (this.#version === reader.tree) return reader;
    this.#readable = undefined;
    for (const key of diff(this.#version, reader.tree, range)) this.#replace(key, get(reader.tree, key));
    this.#version = reader.tree;
    return reader;
  }

  /** Also reads the whole map, since any entry could become a row. So could one that is unreadable. */
  readAll(context: ReadContext, skipsUnreadable: boolean): void {
    const copy = context.copies?.get(this.source.share);
    if (!copy || copy !== this.#readable || isExecuting()) this.moveTo(context).dependOn(this.source.range);
    this.#readable = copy;
    if (this.#leftOut.size === 0 || skipsUnreadable) return;
    const { share, key, cause } = this.#leftOut.values().next().value!;
    const advice =
      'An index, a filter or a table cannot tell whether that entry matches. Repair it, or use skippingUnreadable().';
    throw new MappingError(share, key, `${cause instanceof Error ? cause.message : cause} ${advice}`);
  }

  unreadable(context: ReadContext): Map<K, MappingError> {
    this.readAll(context, true);
    return new Map([...this.#leftOut.keys()].sort().map((key) => [this.source.keyAt(key), this.#leftOut.get(key)!]));
  }

  #replace(key: Key, object: Uint8Array | undefined): void {
    const old = this.#byKey.get(key);
    if (old) this.rows.remove(old);
    this.#leftOut.delete(key);
    const row = object && this.#rowAt({ key, object });
    if (!row) return void this.#byKey.delete(key);
    this.#byKey.set(key, row);
    this.rows.add(row);
  }

  #rowAt(entry: Entry): Row | undefined {
    try {
      return this.rowOf(entry, this.source.decode(entry));
    } catch (cause) {
      const failure =
        cause instanceof MappingError ? cause : new MappingError(this.source.share, describeKey(entry.key), cause);
      this.#leftOut.set(entry.key, failure);
      return undefined;
    }
  }
}
