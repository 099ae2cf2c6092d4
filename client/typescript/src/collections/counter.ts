import { counterHolding, countIn } from '../kernel/fields.js';
import { MAX_I64, MIN_I64, toI64 } from '../kernel/writer.js';
import type { Transaction } from '../transaction/transaction.js';
import type { ShareWriter } from '../transaction/share-writer.js';
import { Kind, toSafeNumber } from '../values/collection-keys.js';
import type { ReadContext } from '../view/read-context.js';
import { SharedCollection } from './collection.js';
import type { ShareIdentity } from '../view/share-identity.js';

/** A whole number of 64 bits that starts at 0. Adds read nothing, and so never conflict with each other. */
export class SharedCounter extends SharedCollection {
  readonly #min: bigint;
  readonly #max: bigint;

  /** @internal */
  constructor(share: ShareIdentity, name: string, min = MIN_I64, max = MAX_I64) {
    super(share, name, Kind.counter);
    if (min > max) throw new RangeError(`A counter's minimum ${min} is above its maximum ${max}.`);
    this.#min = min;
    this.#max = max;
  }

  /** Throws if the count is beyond the safe integers. */
  get(context: ReadContext): number {
    return toSafeNumber(this.getBigInt(context));
  }

  getBigInt(context: ReadContext): bigint {
    return countIn(this.reader(context).get(this.prefix));
  }

  add(tx: Transaction, amount: number | bigint): void {
    const [writer, delta] = [this.writer(tx), toI64(amount)];
    if (this.#min !== MIN_I64 || this.#max !== MAX_I64) this.#guardAdd(writer, delta);
    writer.write({ kind: 'add', key: this.prefix, delta });
  }

  set(tx: Transaction, value: number | bigint): void {
    const [writer, count] = [this.writer(tx), toI64(value)];
    this.#requireWithinBounds(writer, count);
    writer.write({ kind: 'put', key: this.prefix, object: counterHolding(count) });
  }

  /** Returns the same counter, with writes that abort their transaction if they would leave the bounds. */
  bounded(min: number | bigint, max: number | bigint): SharedCounter {
    return new SharedCounter(this.identity, this.name, toI64(min), toI64(max));
  }

  /** The leader checks a guard before any of the transaction's writes, so the bounds are shifted by all of them. */
  #guardAdd(writer: ShareWriter, delta: bigint): void {
    let total = delta;
    for (const earlier of [...writer.writesTo(this.prefix)].reverse()) {
      if (earlier.kind === 'put') return this.#requireWithinBounds(writer, countIn(earlier.object) + total);
      if (earlier.kind === 'add') total += earlier.delta;
    }
    const min = this.#min - total < MIN_I64 ? MIN_I64 : this.#min - total;
    const max = this.#max - total > MAX_I64 ? MAX_I64 : this.#max - total;
    if (min > max) this.#guardImpossibly(writer);
    else writer.guard({ kind: 'between', key: this.prefix, min, max });
  }

  #requireWithinBounds(writer: ShareWriter, count: bigint): void {
    if (count < this.#min || count > this.#max) this.#guardImpossibly(writer);
  }

  #guardImpossibly(writer: ShareWriter): void {
    writer.guard({ kind: 'between', key: this.prefix, min: 1n, max: 0n });
  }
}
