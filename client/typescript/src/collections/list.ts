import type { UpdateResult } from '../compute/results.js';
import type { Update } from '../compute/update.js';
import { KeyOccupiedError } from '../errors.js';
import { type Key, type KeyRange, successor, textOfKey, withPrefix } from '../kernel/keys.js';
import { entryAt } from '../kernel/tree.js';
import type { Where, Write } from '../kernel/writes.js';
import type { Transaction } from '../transaction/transaction.js';
import { checkedKey, describeKey, encodeString, Kind, ListPart } from '../values/collection-keys.js';
import { type AnyShape, type Layout, layoutOf, type Shape, type ValueOf } from '../values/shape.js';
import type { ReadContext } from '../view/read-context.js';
import { requireSlice, SharedCollection } from './collection.js';
import { elementsAfter, positionsOf } from './list-order.js';
import type { ShareIdentity } from '../view/share-identity.js';

/**
 * A list whose elements have ids. Inserts, moves and removals name their neighbours, and do not read the order. An insert reads its own
 * id, and throws a `KeyOccupiedError` if the list has that.
 */
export class SharedList<V> extends SharedCollection {
  /** @internal */
  constructor(share: ShareIdentity, name: string, layout?: Layout) {
    super(share, name, Kind.list, layout);
  }

  /** Returns the same list, with its values' type declared at run time, as for a map. */
  withShape<const S extends AnyShape>(shape: unknown extends V ? S : Shape<V>): SharedList<ValueOf<V, S>> {
    return new SharedList(this.identity, this.name, layoutOf(shape));
  }

  append(tx: Transaction, id: string, value: V): void {
    this.#insert(tx, id, value, 'last', '');
  }

  /** If the anchor is gone by the commit, the element goes last. */
  insertBefore(tx: Transaction, anchor: string, id: string, value: V): void {
    this.#insert(tx, id, value, 'before', anchor);
  }

  insertAfter(tx: Transaction, anchor: string, id: string, value: V): void {
    this.#insert(tx, id, value, 'after', anchor);
  }

  /** If the element or the anchor is gone by the commit, nothing happens. */
  moveBefore(tx: Transaction, id: string, anchor: string): void {
    this.writer(tx).write(this.#placing(id, 'before', anchor, true));
  }

  moveAfter(tx: Transaction, id: string, anchor: string): void {
    this.writer(tx).write(this.#placing(id, 'after', anchor, true));
  }

  remove(tx: Transaction, id: string): void {
    this.writeAt(tx, this.#valueKey(id)).delete();
    this.writer(tx).write({ kind: 'unplace', key: this.prefix, element: this.#element(id) });
  }

  /** Removes an element, even if it cannot be read or has fields that the shape lacks. */
  discard(tx: Transaction, id: string): void {
    this.writeAt(tx, this.#valueKey(id)).discard();
    this.writer(tx).write({ kind: 'unplace', key: this.prefix, element: this.#element(id) });
  }

  get(context: ReadContext, id: string): V | undefined {
    return this.getObject(context, this.#valueKey(id));
  }

  /** Puts a new value under an id that is in the list, and returns false if it is not. */
  replace(tx: Transaction, id: string, value: V): boolean {
    if (!this.reader(tx).get(this.#valueKey(id))) return false;
    this.writeAt(tx, this.#valueKey(id)).put(value);
    return true;
  }

  /** Is like `replace`, for a value that is another thing than the old one, as `SharedMap.overwrite` is. */
  overwrite(tx: Transaction, id: string, value: V): boolean {
    if (!this.reader(tx).get(this.#valueKey(id))) return false;
    this.writeAt(tx, this.#valueKey(id)).overwrite(value);
    return true;
  }

  update<R extends keyof V = never>(tx: Transaction, id: string, update: Update<V, R>): UpdateResult<Pick<V, R>> {
    return this.writeAt(tx, this.#valueKey(id)).update(update);
  }

  ids(context: ReadContext): string[] {
    const positions = this.stored(context, positionsOf(this.prefix));
    const reader = this.reader(context);
    return elementsAfter(reader.tree, this.prefix, positions, reader.writesTo(this.prefix)).map(textOfKey);
  }

  /** Returns the values by id, in the list's order. */
  entries(context: ReadContext): Map<string, V> {
    const objects = new Map(this.stored(context, this.valueRange).map(({ key, object }) => [key, object]));
    const entries = this.ids(context).flatMap((id) => {
      const key = this.#valueKey(id);
      return objects.has(key) ? { id, key, object: objects.get(key)! } : [];
    });
    return new Map(this.readAll<V>(context, entries).map((value, i) => [entries[i]!.id, value]));
  }

  /** Returns up to `count` elements from an index on, as `entries` would. It reads their values, and the order up to the last of them. */
  slice(context: ReadContext, from: number, count: number): Map<string, V> {
    requireSlice(from, count);
    const ids = this.#idsFrom(context, from, count);
    return this.getObjects(context, new Map(ids.map((id) => [id, this.#valueKey(id)])));
  }

  #idsFrom(context: ReadContext, from: number, count: number): string[] {
    const [reader, positions] = [this.reader(context), positionsOf(this.prefix)];
    if (count === 0) return [];
    if (reader.writesTo(this.prefix).length > 0) return this.ids(context).slice(from, from + count);
    reader.load?.({ ...positions, limit: from + count < 2 ** 31 ? from + count : Infinity, backwards: false });
    const start = entryAt(reader.tree, positions, from)?.key;
    reader.dependOn(start === undefined ? positions : { ...positions, to: successor(start) });
    const part = start === undefined ? [] : reader.scan({ ...positions, from: start }, count);
    return elementsAfter(reader.tree, this.prefix, part, []).map(textOfKey);
  }

  size(context: ReadContext): number {
    if (this.reader(context).writesTo(this.prefix).length > 0) return this.ids(context).length;
    return this.count(context, positionsOf(this.prefix));
  }

  protected override get valueRange(): KeyRange {
    return withPrefix(this.prefix + ListPart.values);
  }

  #insert(tx: Transaction, id: string, value: V, where: Where, anchor: string): void {
    const place = this.#placing(id, where, anchor, false);
    const key = this.#valueKey(id);
    if (this.writer(tx).getUnlessWritten(key)) throw new KeyOccupiedError(this.share, describeKey(key));
    this.writeAt(tx, key).put(value);
    this.writer(tx).write(place);
  }

  #placing(id: string, where: Where, anchor: string, moveOnly: boolean): Write {
    return {
      kind: 'place',
      key: this.prefix,
      element: this.#element(id),
      where,
      anchor: this.#element(anchor),
      moveOnly,
    };
  }

  #valueKey(id: string): Key {
    return checkedKey(this.prefix + ListPart.values + encodeString(id));
  }

  #element(id: string): Key {
    return this.#valueKey(id).slice(this.prefix.length + 1);
  }
}
