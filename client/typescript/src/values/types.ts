import type { Key } from '../kernel/keys.js';
import { formatDecimal, parseDecimal } from './decimal-text.js';

const NANOS_PER_SECOND = 1_000_000_000n;

/** @internal Java's instants lie from the first of these seconds up to, and not including, the second. */
export const INSTANT_SECONDS = { from: -31_557_014_167_219_200n, to: 31_556_889_864_403_200n } as const;

/** A `java.util.UUID` as a value. As the key of a map or the element of a shared set, a UUID is just its text. */
export class Uuid {
  readonly $hawser = 'Uuid';
  readonly text: string;

  constructor(text: string) {
    if (!/^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/i.test(text)) throw new TypeError(`'${text}' is not a UUID.`);
    this.text = text.toLowerCase();
  }

  /** @internal */
  static fromBytes(bytes: Uint8Array): Uuid {
    const hex = Array.from(bytes, (byte) => byte.toString(16).padStart(2, '0')).join('');
    return new Uuid(hex.replace(/^(.{8})(.{4})(.{4})(.{4})/, '$1-$2-$3-$4-'));
  }

  /** @internal */
  toBytes(): Uint8Array {
    return Uint8Array.from(this.text.match(/[0-9a-f]{2}/g)!, (pair) => parseInt(pair, 16));
  }

  toString(): string {
    return this.text;
  }

  toJSON(): string {
    return this.toString();
  }
}

/** A `java.time.Instant`, which is finer than a `Date`. A `Date` may be written too, and is read back as this. */
export class Instant {
  readonly $hawser = 'Instant';

  constructor(
    readonly seconds: number | bigint,
    readonly nanos = 0,
  ) {
    checkNanos(nanos);
    if (seconds < INSTANT_SECONDS.from || seconds >= INSTANT_SECONDS.to)
      throw new RangeError(`No instant lies ${seconds} s from 1970.`);
  }

  static fromDate(date: Date): Instant {
    const seconds = Math.floor(date.getTime() / 1000);
    return new Instant(seconds, (date.getTime() - seconds * 1000) * 1e6);
  }

  toDate(): Date {
    return new Date(Number(this.seconds) * 1000 + Math.floor(this.nanos / 1e6));
  }

  /** Returns the time in ISO 8601. Beyond the range of a `Date`, it returns the distance from 1970. */
  toString(): string {
    const date = this.toDate();
    if (Number.isNaN(date.getTime())) return `${new Duration(this.seconds, this.nanos)} since 1970`;
    return date.toISOString().replace(/\.\d+/, fractionOf(this.nanos));
  }

  toJSON(): string {
    return this.toString();
  }
}

/** A `java.time.Duration`. */
export class Duration {
  readonly $hawser = 'Duration';

  constructor(
    readonly seconds: number | bigint,
    readonly nanos = 0,
  ) {
    checkNanos(nanos);
  }

  /** Returns the seconds in ISO 8601, such as `PT90.5S`, which Java's `Duration.parse` reads. */
  toString(): string {
    const nanos = BigInt(this.seconds) * NANOS_PER_SECOND + BigInt(this.nanos);
    const [sign, size] = nanos < 0n ? ['-', -nanos] : ['', nanos];
    return `PT${sign}${size / NANOS_PER_SECOND}${fractionOf(Number(size % NANOS_PER_SECOND))}S`;
  }

  toJSON(): string {
    return this.toString();
  }
}

/** A `BigDecimal`, as the text that Java gives it: `0.00000025` becomes `2.5E-7`. */
export class Decimal {
  readonly $hawser = 'Decimal';
  readonly text: string;

  constructor(text: string) {
    this.text = formatDecimal(parseDecimal(text));
  }

  /** Lets a program compute with a field that was a number before it was widened. It throws if no number is the same. */
  valueOf(): number {
    const number = Number(this.text);
    if (Number.isFinite(number) && digitsOf(number.toExponential()) === digitsOf(this.text)) return number;
    throw new RangeError(`The decimal ${this.text} does not fit a number. Compute with its text.`);
  }

  toString(): string {
    return this.text;
  }

  toJSON(): string {
    return this.toString();
  }
}

/** A value of a kind that this version does not know. It is written back as it came. */
export class Opaque {
  readonly $hawser = 'Opaque';

  constructor(readonly bytes: Uint8Array) {
    if (bytes.length === 0) throw new RangeError('A stored value has at least one byte.');
  }
}

/** Points to an entry of a map in any share. `SharedMap.ref` makes one, and `follow` reads its target. */
export class Ref<T = unknown> {
  readonly $hawser = 'Ref';

  /** Never set: it only makes references to different types differ. */
  declare readonly target?: T;

  constructor(
    readonly share: string,
    readonly key: Key,
    /** Tells the share from earlier and later ones of its name. */
    readonly generation = 0,
  ) {}
}

const FIELDS = new Map<unknown, string>([
  ['Uuid', '$hawser,text'],
  ['Instant', '$hawser,nanos,seconds'],
  ['Duration', '$hawser,nanos,seconds'],
  ['Decimal', '$hawser,text'],
  ['Opaque', '$hawser,bytes'],
  ['Ref', '$hawser,generation,key,share'],
]);

/**
 * Returns a value of these classes as an instance again, and any other as it is. A clone has lost its class, as has one that another copy of
 * the library made, but each names it in the field `$hawser`. An object with other fields than the class's is the program's own.
 */
export function revived(value: unknown): unknown {
  const copy = value as Uuid | Instant | Duration | Decimal | Opaque | Ref | null | undefined;
  if (!copy?.$hawser || Object.keys(copy).sort().join() !== FIELDS.get(copy.$hawser)) return value;
  switch (copy.$hawser) {
    case 'Uuid':
      return new Uuid(copy.text);
    case 'Instant':
      return new Instant(copy.seconds, copy.nanos);
    case 'Duration':
      return new Duration(copy.seconds, copy.nanos);
    case 'Decimal':
      return new Decimal(copy.text);
    case 'Opaque':
      // JSON turns bytes into an object with a field for each.
      return new Opaque(Uint8Array.from(Object.values(copy.bytes)));
    case 'Ref':
      return new Ref(copy.share, copy.key, copy.generation);
  }
}

function checkNanos(nanos: number): void {
  if (!Number.isInteger(nanos) || nanos < 0 || nanos >= 1e9)
    throw new RangeError(`${nanos} ns is no part of a second.`);
}

/** Returns the significant digits of a number's text. */
const digitsOf = (text: string): string => text.replace(/e.*|\D/gi, '').replace(/^0+|0+$/g, '');

function fractionOf(nanos: number): string {
  return nanos === 0 ? '' : `.${String(nanos).padStart(9, '0').replace(/0+$/, '')}`;
}
