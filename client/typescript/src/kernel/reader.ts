import { fromUtf8, type Key, keyOfBytes } from './keys.js';

/** Bytes break the format. */
export class MalformedError extends Error {
  override name = 'MalformedError';
}

/** Reads the primitives of docs/wire-format.md. */
export class Reader {
  readonly #bytes: Uint8Array;
  #at = 0;

  constructor(bytes: Uint8Array) {
    this.#bytes = bytes;
  }

  get hasMore(): boolean {
    return this.#at < this.#bytes.length;
  }

  /** How many bytes have been read. */
  get position(): number {
    return this.#at;
  }

  byte(): number {
    const byte = this.#bytes[this.#at++];
    if (byte === undefined) throw new MalformedError('the bytes end early');
    return byte;
  }

  oneOf<T>(choices: readonly T[]): T {
    const choice = choices[this.byte()];
    if (choice === undefined) throw new MalformedError('a choice is unknown');
    return choice;
  }

  i64(): bigint {
    return this.#view(8).getBigInt64(0);
  }

  float(): number {
    return this.#view(8).getFloat64(0);
  }

  /** Reads a count or a time. Cluster time starts near 0, and takes 285 years to outgrow a number. */
  varint(): number {
    let value = 0;
    for (let weight = 1; weight <= 2 ** 49; weight *= 128) {
      const byte = this.byte();
      value += (byte & 0x7f) * weight;
      if (byte < 0x80 && Number.isSafeInteger(value)) return value;
    }
    throw new MalformedError('a number is too large');
  }

  bigVarint(): bigint {
    let value = 0n;
    for (let shift = 0n; shift < 70n; shift += 7n) {
      const byte = this.byte();
      value |= BigInt(byte & 0x7f) << shift;
      if (byte < 0x80) return BigInt.asUintN(64, value);
    }
    throw new MalformedError('a number is too large');
  }

  signed(): bigint {
    const zigzag = this.bigVarint();
    return (zigzag >> 1n) ^ -(zigzag & 1n);
  }

  /** Returns a view, which keeps all of the input from being collected. */
  bytes(): Uint8Array {
    return this.raw(this.varint());
  }

  raw(length: number): Uint8Array {
    if (length > this.#bytes.length - this.#at) throw new MalformedError('the bytes end early');
    return this.#bytes.subarray(this.#at, (this.#at += length));
  }

  rest(): Uint8Array {
    return this.raw(this.#bytes.length - this.#at);
  }

  key(): Key {
    return keyOfBytes(this.bytes());
  }

  string(): string {
    return fromUtf8(this.bytes());
  }

  list<T>(readItem: (input: Reader) => T): T[] {
    const items = [];
    for (let left = this.varint(); left > 0; left--) items.push(readItem(this));
    return items;
  }

  /** Reads items that lie back to back, up to the end. */
  all<T>(readItem: (input: Reader) => T): T[] {
    const items = [];
    while (this.hasMore) items.push(readItem(this));
    return items;
  }

  #view(length: number): DataView {
    const bytes = this.raw(length);
    return new DataView(bytes.buffer, bytes.byteOffset, length);
  }
}
