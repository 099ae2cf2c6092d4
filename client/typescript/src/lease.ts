import { SharedMap } from './collections/map.js';
import type { Engine } from './engine.js';
import { LeaseLostError } from './errors.js';
import { Handle } from './handle.js';
import type { KeptLease, LeaseKeeper, LeaseNote } from './lease-keeper.js';
import { Draft } from './transaction/draft.js';
import type { ShareWriter } from './transaction/share-writer.js';
import type { Transaction } from './transaction/transaction.js';
import { describeKey, KEY_CODECS, LEASE_NOTES, noteKeyOf } from './values/collection-keys.js';
import { encodeObject } from './values/objects.js';
import { ANY } from './values/shape.js';
import { ShareIdentity } from './view/share-identity.js';
import type { ReadContext } from './view/read-context.js';

const MIN_TTL_MS = 2000;
const MAX_TTL_MS = 86_400_000;
const MAX_KEY_BYTES = 500;

/**
 * A claim on one key of a map, whose entry ends with this process. While the lease is open the connection keeps it alive, which takes no
 * commit. The cluster deletes the entry when the lease or its connection is closed, or has not been heard of for its time to live.
 *
 * A process can be frozen for longer than that without knowing. So whatever only the holder may do must `require` the lease.
 */
export class Lease<V> extends Handle {
  readonly #map: SharedMap<unknown, V>;
  readonly #key: unknown;
  readonly #notes: SharedMap<string, LeaseNote>;
  readonly #noteKey: string;
  readonly #token = crypto.getRandomValues(new BigInt64Array(1))[0]!;
  readonly #keeper: LeaseKeeper;
  readonly #kept: KeptLease;
  readonly #shownTo = new WeakSet<object>();

  /** @internal */
  constructor(
    engine: Engine,
    map: SharedMap<unknown, V>,
    key: unknown,
    readonly ttlMs: number,
  ) {
    super();
    const entry = map.ref(key);
    if (!Number.isInteger(ttlMs) || ttlMs < MIN_TTL_MS || ttlMs > MAX_TTL_MS) {
      throw new RangeError(`A lease's time to live is a whole number from ${MIN_TTL_MS} ms to a day, not ${ttlMs}.`);
    }
    if (entry.key.length > MAX_KEY_BYTES)
      throw new RangeError(`A lease's key takes at most ${MAX_KEY_BYTES} bytes with its map's name.`);
    [this.#map, this.#key, this.#noteKey] = [map, key, noteKeyOf(entry.key)];
    const share = new ShareIdentity(entry.share, entry.generation, true);
    this.#notes = new SharedMap(share, LEASE_NOTES, KEY_CODECS.string, ANY);
    this.#keeper = engine.leases;
    this.#kept = { share, note: this.#notes.ref(this.#noteKey).key, token: this.#token, ttlMs };
    this.#keeper.keep(this.#kept);
  }

  /** Puts the value, unless the key has an entry that is not this lease's, and tells whether it has. A lease that was lost can be acquired again. */
  tryAcquire(tx: Transaction, value: V): boolean {
    return this.tryAcquireBy(tx, value, 'put');
  }

  /** @internal The entry is absent or this lease's own, so `overwrite` drops nothing, and only says that the value is new at every depth. */
  tryAcquireBy(tx: Transaction, value: V, write: 'put' | 'overwrite'): boolean {
    if (!this.#keeper.isOpen(this.#kept)) throw new TypeError('The lease has been closed.');
    if (!this.isHeld(tx)) {
      if (this.#map.has(tx, this.#key)) return false;
      this.#notes.overwrite(tx, this.#noteKey, { token: this.#token, ttlMs: this.ttlMs });
    }
    this.#map[write](tx, this.#key, value);
    return true;
  }

  /** Does the same, but waits until the key is free, as `awaitChange` does. */
  acquire(tx: Transaction, value: V): void {
    if (!this.tryAcquire(tx, value)) tx.awaitChange();
  }

  isHeld(context: ReadContext): boolean {
    const note = this.#map.has(context, this.#key) ? this.#notes.get(context, this.#noteKey) : undefined;
    const isOwn = note !== undefined && BigInt(note.token) === this.#token;
    if (!isOwn || !(context instanceof Draft)) return isOwn;
    const writer = context.writer(this.#kept.share.name, this.#kept.share);
    if (writer.endsLease(this.#map.ref(this.#key).key, this.#kept.note)) return false;
    this.#showToken(writer);
    return true;
  }

  /** The leader ends the lease with any write of its entry that comes without the token. */
  #showToken(writer: ShareWriter): void {
    const { note } = this.#kept;
    if (this.#shownTo.has(writer) || writer.writesTo(note).length > 0) return;
    this.#shownTo.add(writer);
    writer.guard({ kind: 'matches', key: note, fields: encodeObject({ token: this.#token }) });
  }

  /** Lets the transaction commit only while this lease is held, and otherwise throws a `LeaseLostError`. */
  require(tx: Transaction): void {
    if (!this.#keeper.isOpen(this.#kept) || !this.isHeld(tx))
      throw new LeaseLostError(this.#map.share, describeKey(this.#map.ref(this.#key).key));
  }

  /** Gives the lease up for good. Its entry is deleted a moment later. */
  close(): void {
    this.#keeper.close(this.#kept);
  }
}
