import { bytesOfKey, type Key, utf8 } from './keys.js';

export const MIN_I64 = -(2n ** 63n);
export const MAX_I64 = 2n ** 63n - 1n;

/** Takes a whole number that fits 64 bits, and throws for any other. */
export function toI64(value: number | bigint): bigint {
  const fits = typeof value === 'bigint' ? MIN_I64 <= value && value <= MAX_I64 : Number.isSafeInteger(value);
  if (!fits) throw new RangeError(`${value} is neither a safe integer nor a bigint of 64 bits.`);
  return BigInt(value);
}

/** Throws for an option that is NaN, or would become that, as every comparison with it would be false. */
export function requireNumbers(options: Readonly<Record<string, number>>): void {
  for (const [name, value] of Object.entries(options))
    if (Number.isNaN(Number(value))) throw new RangeError(`The option '${name}' must be a number, not ${value}.`);
}

/** Returns a number if that loses nothing. */
export function narrowed(value: bigint): number | bigint {
  return Number.isSafeInteger(Number(value)) ? Number(value) : value;
}

/** Writes the primitives of docs/wire-format.md. */
export class Writer {
  #bytes = new Uint8Array(64);
  #size = 0;

  get size(): number {
    return this.#size;
  }

  byte(value: number): this {
    this.#reserve(1);
    this.#bytes[this.#size++] = value;
    return this;
  }

  bool(value: boolean): this {
    return this.byte(value ? 1 : 0);
  }

  i64(value: bigint): this {
    this.#eightBytes().setBigInt64(0, value);
    return this;
  }

  float(value: number): this {
    this.#eightBytes().setFloat64(0, value);
    return this;
  }

  /** A gateway ends the session of a process that sends it what it cannot decode, so that must fail here. */
  varint(value: number): this {
    if (!Number.isSafeInteger(value) || value < 0) throw new RangeError(`${value} is no whole number from 0 to 2^53.`);
    for (; value >= 0x80; value = Math.floor(value / 0x80)) this.byte((value % 0x80) | 0x80);
    return this.byte(value);
  }

  bigVarint(value: bigint): this {
    for (; value >= 0x80n; value >>= 7n) this.byte(Number(value & 0x7fn) | 0x80);
    return this.byte(Number(value));
  }

  signed(value: bigint): this {
    return this.bigVarint(BigInt.asUintN(64, (value << 1n) ^ (value >> 63n)));
  }

  raw(bytes: Uint8Array): this {
    this.#reserve(bytes.length);
    this.#bytes.set(bytes, this.#size);
    this.#size += bytes.length;
    return this;
  }

  bytes(bytes: Uint8Array): this {
    return this.varint(bytes.length).raw(bytes);
  }

  key(key: Key): this {
    return this.bytes(bytesOfKey(key));
  }

  string(text: string): this {
    return this.bytes(utf8(text));
  }

  list<T>(items: readonly T[], writeItem: (out: Writer, item: T) => unknown): this {
    this.varint(items.length);
    for (const item of items) writeItem(this, item);
    return this;
  }

  finish(): Uint8Array<ArrayBuffer> {
    return this.#bytes.slice(0, this.#size);
  }

  #eightBytes(): DataView {
    this.#reserve(8);
    this.#size += 8;
    return new DataView(this.#bytes.buffer, this.#size - 8, 8);
  }

  #reserve(more: number): void {
    if (this.#size + more <= this.#bytes.length) return;
    const grown = new Uint8Array(Math.max(2 * this.#bytes.length, this.#size + more));
    grown.set(this.#bytes);
    this.#bytes = grown;
  }
}
