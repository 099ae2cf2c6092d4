import type { Transaction } from '../transaction/draft.js';
import { Kind } from '../values/collection-keys.js';
import { encodeObject } from '../values/objects.js';
import type { ReadContext } from '../view/snapshot.js';
import { SharedCollection } from './collection.js';
import type { ShareIdentity } from '../view/share-identity.js';

/** A queue in the order of commits. Appending reads nothing. */
export class SharedQueue<V> extends SharedCollection {
  /** @internal */
  constructor(share: ShareIdentity, name: string) {
    super(share, name, Kind.queue);
  }

  append(tx: Transaction, value: V): void {
    this.writer(tx).write({ kind: 'append', key: this.prefix, object: encodeObject(value) });
  }

  peek(context: ReadContext): V | undefined {
    const [head] = this.stored(context, this.range, 1);
    return head && this.decode<V>(head);
  }

  /** Removes and returns the first value, if there is one. */
  poll(tx: Transaction): V | undefined {
    const [head] = this.stored(tx, this.range, 1);
    if (!head) return undefined;
    const value = this.decode<V>(head);
    this.writer(tx).write({ kind: 'delete', key: head.key });
    return value;
  }

  /** Removes the first value without decoding it, to get past one that cannot be read. Returns false if there is none. */
  discard(tx: Transaction): boolean {
    const [head] = this.stored(tx, this.range, 1);
    if (head) this.writer(tx).write({ kind: 'delete', key: head.key });
    return head !== undefined;
  }

  /** Removes and returns the first value. If there is none, the transaction waits for one, until its deadline. */
  take(tx: Transaction): V {
    return this.poll(tx) ?? tx.awaitChange();
  }

  values(context: ReadContext): V[] {
    return this.stored(context).map((entry) => this.decode(entry));
  }

  size(context: ReadContext): number {
    return this.stored(context).length;
  }
}
