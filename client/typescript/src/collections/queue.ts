import type { Transaction } from '../transaction/transaction.js';
import { Kind } from '../values/collection-keys.js';
import { type AnyShape, type Layout, layoutOf, type Shape, type ValueOf } from '../values/shape.js';
import type { ReadContext } from '../view/read-context.js';
import { SharedCollection } from './collection.js';
import type { ShareIdentity } from '../view/share-identity.js';

/** A queue in the order of commits. Appending reads nothing. */
export class SharedQueue<V> extends SharedCollection {
  /** @internal */
  constructor(share: ShareIdentity, name: string, layout?: Layout) {
    super(share, name, Kind.queue, layout);
  }

  /** Returns the same queue, with its values' type declared at run time, as for a map. */
  withShape<const S extends AnyShape>(shape: unknown extends V ? S : Shape<V>): SharedQueue<ValueOf<V, S>> {
    return new SharedQueue(this.identity, this.name, layoutOf(shape));
  }

  append(tx: Transaction, value: V): void {
    this.writeAt(tx, this.prefix).append(value);
  }

  peek(context: ReadContext): V | undefined {
    const [head] = this.stored(context, this.range, 1);
    return head && this.read<V>(context, head);
  }

  /** Removes and returns the first value, if there is one. As for `SharedMap.delete`, one with unknown fields must be stored again. */
  poll(tx: Transaction): V | undefined {
    const [head] = this.stored(tx, this.range, 1);
    if (!head) return undefined;
    const value = this.decode<V>(head);
    this.writeAt(tx, head.key).delete();
    return value;
  }

  /** Removes the first value, even if it cannot be read or has fields that the shape lacks. Returns false if there is none. */
  discard(tx: Transaction): boolean {
    const [head] = this.stored(tx, this.range, 1);
    if (head) this.writeAt(tx, head.key).discard();
    return head !== undefined;
  }

  /** Removes and returns the first value. If there is none, the transaction waits for one, until its deadline. */
  take(tx: Transaction): V {
    const value = this.poll(tx);
    // Release 0.4.0 let HTTP append a null.
    return value === undefined ? tx.awaitChange() : value;
  }

  values(context: ReadContext): V[] {
    return this.readAll(context, this.stored(context));
  }

  size(context: ReadContext): number {
    return this.count(context);
  }
}
