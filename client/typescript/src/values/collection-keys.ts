import { bytesOfKey, type Key, keyOfBytes, keyOfText, MAX_KEY_BYTES, textOfKey } from '../kernel/keys.js';
import { narrowed, toI64 } from '../kernel/writer.js';
import { Uuid } from './types.js';

/** What the keys of a map, or the elements of a set, can be. `integer` and `bigint` are stored alike. */
export interface KeyTypes {
  string: string;
  integer: number;
  bigint: bigint;
  uuid: string;
}

export interface KeyCodec<K> {
  /** What is added to the kind of a map or a set for keys of this type. */
  readonly variant: number;
  encode(key: K): Key;
  decode(stored: Key): K;
}

export const Kind = { map: 1, set: 4, counter: 7, queue: 8, list: 9 } as const;

/** What follows a list's prefix in the keys of its elements' positions, of its order, and of its values. */
export const ListPart = { elements: 'e', positions: 'p', values: 'v' } as const;

export const KEY_CODECS: { [Type in keyof KeyTypes]: KeyCodec<KeyTypes[Type]> } = {
  string: { variant: 0, encode: encodeString, decode: textOfKey },
  integer: { variant: 1, encode: encodeInteger, decode: (stored) => toSafeNumber(decodeInteger(stored)) },
  bigint: { variant: 1, encode: encodeInteger, decode: decodeInteger },
  uuid: {
    variant: 2,
    encode: (key) => keyOfBytes(new Uuid(key).toBytes()),
    decode: (stored) => Uuid.fromBytes(bytesOfKey(stored)).text,
  },
};

export function prefixOf(name: string, kind: number): Key {
  if (!/^[^\0-\x1f/]{1,100}$/.test(name)) {
    throw new TypeError(
      `'${name}' cannot name a collection: use 1 to 100 characters, with no '/' or control character.`,
    );
  }
  return keyOfText(name) + String.fromCharCode(kind);
}

/** The kinds of map and of set, by the type of their keys. */
const KEYED_KINDS = [Kind.map, Kind.set].map((first) => [first, first + 1, first + 2]);

/** Returns the kinds that differ from this one only in the type of their keys. */
export const withOtherKeys = (kind: number): number[] =>
  KEYED_KINDS.find((kinds) => kinds.includes(kind))?.filter((other) => other !== kind) ?? [];

export const keyTypeOf = (kind: number): string => ['string', 'integer', 'uuid'][(kind - Kind.map) % 3]!;

export function checkedKey(key: Key): Key {
  if (key.length > MAX_KEY_BYTES)
    throw new RangeError(`A key has ${key.length} bytes, and the limit is ${MAX_KEY_BYTES}.`);
  return key;
}

export function toSafeNumber(value: bigint): number {
  const number = narrowed(value);
  if (typeof number === 'bigint') throw new RangeError(`${value} does not fit a number. Read it as a bigint.`);
  return number;
}

/** Names a stored key for people, as `collection/key`. */
export function describeKey(key: Key): string {
  const at = key.search(/[\0-\x1f]/);
  if (at < 0) return textOfKey(key);
  const [name, kind, rest] = [textOfKey(key.slice(0, at)), key.charCodeAt(at), key.slice(at + 1)];
  if (kind === Kind.list && rest.startsWith(ListPart.values)) return `${name}/${textOfKey(rest.slice(1))}`;
  if (kind >= Kind.counter || rest === '') return name;
  const variant = (kind - Kind.map) % 3;
  if (variant === KEY_CODECS.bigint.variant) return `${name}/${decodeInteger(rest)}`;
  const isUuid = variant === KEY_CODECS.uuid.variant && rest.length === 16;
  return `${name}/${isUuid ? KEY_CODECS.uuid.decode(rest) : textOfKey(rest)}`;
}

export function encodeString(key: string): Key {
  if (typeof key !== 'string') throw new TypeError(`The key ${key} is no string.`);
  // The encoder turns half a surrogate pair into a replacement character, which would make two keys one.
  if (/\p{Surrogate}/u.test(key)) throw new TypeError(`The key '${key}' is not well-formed Unicode.`);
  return keyOfText(key);
}

function encodeInteger(key: number | bigint): Key {
  if (typeof key !== 'number' && typeof key !== 'bigint') throw new TypeError(`The key ${key} is no number.`);
  let digits = '';
  let rest = toI64(key);
  for (; rest !== 0n && rest !== -1n; rest >>= 8n) digits = String.fromCharCode(Number(rest & 0xffn)) + digits;
  return String.fromCharCode(rest < 0n ? 0x7f - digits.length : 0x80 + digits.length) + digits;
}

function decodeInteger(stored: Key): bigint {
  const sign = stored.charCodeAt(0) < 0x80 ? -1n : 0n;
  return bytesOfKey(stored.slice(1)).reduce((value, byte) => (value << 8n) | BigInt(byte), sign);
}
