import { NO_BYTES } from '../kernel/fields.js';
import type { Key } from '../kernel/keys.js';
import type { Transaction } from '../transaction/transaction.js';
import { checkedKey, type KeyCodec } from '../values/collection-keys.js';
import type { ReadContext } from '../view/read-context.js';
import { SharedCollection } from './collection.js';
import type { ShareIdentity } from '../view/share-identity.js';

/** An ordered set. Adding and deleting read nothing, and so never conflict. */
export class SharedSet<E> extends SharedCollection {
  readonly #codec: KeyCodec<E>;

  /** @internal */
  constructor(share: ShareIdentity, name: string, codec: KeyCodec<E>) {
    super(share, name, codec.kinds.set);
    this.#codec = codec;
  }

  has(context: ReadContext, element: E): boolean {
    return this.reader(context).get(this.#encode(element)) !== undefined;
  }

  add(tx: Transaction, element: E): void {
    const key = this.#encode(element);
    this.writer(tx, key).write({ kind: 'put', key, object: NO_BYTES });
  }

  delete(tx: Transaction, element: E): void {
    const key = this.#encode(element);
    this.writer(tx, key).write({ kind: 'delete', key });
  }

  values(context: ReadContext): E[] {
    return this.stored(context).map(({ key }) => this.#codec.decode(key.slice(this.prefix.length)));
  }

  size(context: ReadContext): number {
    return this.count(context);
  }

  #encode(element: E): Key {
    return checkedKey(this.prefix + this.#codec.encode(element));
  }
}
