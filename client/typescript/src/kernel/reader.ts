import { fromUtf8, type Key, keyOfBytes } from './keys.js';

/** Bytes break the format. */
export class MalformedError extends Error {
  override name = 'MalformedError';
}

const SHORT_TEXT_BYTES = 48;
const NAMES = new Array<string>(1024).fill('');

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
    return this.text(this.varint());
  }

  /** Reads so many bytes of UTF-8. A short text takes less time by hand than a call of the platform's decoder does. */
  text(length: number): string {
    if (length > SHORT_TEXT_BYTES || length > this.#bytes.length - this.#at) return fromUtf8(this.raw(length));
    const codes = new Array<number>(length);
    for (let i = 0; i < length; i++) {
      if ((codes[i] = this.#bytes[this.#at + i]!) >= 0x80) return fromUtf8(this.raw(length));
    }
    this.#at += length;
    return String.fromCharCode.apply(null, codes);
  }

  /** Reads a string that comes again and again. An engine finds a property far sooner by a string that it has met before. */
  name(): string {
    const length = this.varint();
    const [bytes, at] = [this.#bytes, this.#at];
    const slot =
      (length * 61 + bytes[at]! * 31 + bytes[at + (length >> 1)]! * 7 + bytes[at + length - 1]!) & (NAMES.length - 1);
    const known = NAMES[slot]!;
    let same = 0;
    while (same < length && bytes[at + same]! < 0x80 && bytes[at + same] === known.charCodeAt(same)) same++;
    if (same < length || known.length !== length) return (NAMES[slot] = this.text(length));
    this.#at += length;
    return known;
  }

  /** Returns the next byte, and leaves it to be read. */
  peek(): number | undefined {
    return this.#bytes[this.#at];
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
