/* eslint-disable no-control-regex -- Stored keys use control characters as separators. */
import { bytesToHex } from '@noble/hashes/utils.js';
import { bytesOfKey, type Key, keyOfBytes, keyOfText, MAX_KEY_BYTES, textOfKey } from '../kernel/keys.js';
import { narrowed, toI64 } from '../kernel/writer.js';
import { revived, Uuid } from './types.js';

/** A key of several parts, as a Java record is. It sorts by its first part, then by its second, and so on. */
export type Tuple = readonly (string | number | bigint | Uuid)[];

/** What the keys of a map, or the elements of a set, can be. `integer` and `bigint` are stored alike. */
export interface KeyTypes {
  string: string;
  integer: number;
  bigint: bigint;
  uuid: string;
  tuple: Tuple;
}

export interface KeyCodec<K> {
  /** The kinds of the map and of the set that have keys of this type. */
  readonly kinds: { readonly map: number; readonly set: number };
  encode(key: K): Key;
  decode(stored: Key): K;
}

/** The map in which a share has the notes of its leases. */
export const LEASE_NOTES = '$leases';

/** Returns the key under which that map has the note of an entry. */
export const noteKeyOf = (entry: Key): string => bytesToHex(bytesOfKey(entry));

export const Kind = { counter: 7, queue: 8, list: 9 } as const;

/** What follows a list's prefix in the keys of its elements' positions, of its order, and of its values. */
export const ListPart = { elements: 'e', positions: 'p', values: 'v' } as const;

export const KEY_CODECS: { [Type in keyof KeyTypes]: KeyCodec<KeyTypes[Type]> } = {
  string: { kinds: { map: 1, set: 4 }, encode: encodeString, decode: textOfKey },
  integer: {
    kinds: { map: 2, set: 5 },
    encode: encodeInteger,
    decode: (stored) => toSafeNumber(decodeInteger(stored)),
  },
  bigint: { kinds: { map: 2, set: 5 }, encode: encodeInteger, decode: decodeInteger },
  uuid: {
    kinds: { map: 3, set: 6 },
    encode: (key) => keyOfBytes(new Uuid(key).toBytes()),
    decode: (stored) => Uuid.fromBytes(bytesOfKey(stored)).text,
  },
  tuple: { kinds: { map: 10, set: 11 }, encode: encodeTuple, decode: decodeTuple },
};

export function prefixOf(name: string, kind: number): Key {
  if (!/^[^\0-\x1f/]{1,100}$/.test(name)) {
    throw new TypeError(
      `'${name}' cannot name a collection: use 1 to 100 characters, with no '/' or control character.`,
    );
  }
  return keyOfText(name) + String.fromCharCode(kind);
}

const STORED_KEY_TYPES = ['string', 'integer', 'uuid', 'tuple'] as const;

/** Returns the type of the keys of a map or a set. Other kinds have none. */
export const keyTypeOf = (kind: number) =>
  STORED_KEY_TYPES.find((type) => Object.values(KEY_CODECS[type].kinds).includes(kind));

/** Returns the kinds that differ from this one only in the type of their keys. */
export function withOtherKeys(kind: number): number[] {
  const own = keyTypeOf(kind);
  if (!own) return [];
  const family = KEY_CODECS[own].kinds.map === kind ? 'map' : 'set';
  return STORED_KEY_TYPES.filter((type) => type !== own).map((type) => KEY_CODECS[type].kinds[family]);
}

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

/** Splits a stored key into its collection's name and kind, and the rest. */
export function splitKey(key: Key): { name: string; kind: number; rest: Key } | undefined {
  const at = key.search(/[\0-\x1f]/);
  return at < 0 ? undefined : { name: textOfKey(key.slice(0, at)), kind: key.charCodeAt(at), rest: key.slice(at + 1) };
}

/** Names a stored key for people, as `collection/key`. */
export function describeKey(key: Key): string {
  const parts = splitKey(key);
  if (!parts) return textOfKey(key);
  const { name, kind, rest } = parts;
  if (kind === Kind.list && rest.startsWith(ListPart.values)) return `${name}/${textOfKey(rest.slice(1))}`;
  const type = keyTypeOf(kind);
  if (!type || rest === '') return name;
  try {
    const entry = KEY_CODECS[type === 'integer' ? 'bigint' : type].decode(rest);
    return `${name}/${Array.isArray(entry) ? `[${entry.join(', ')}]` : entry}`;
  } catch {
    return `${name}/${textOfKey(rest)}`; // The bounds of a range are cut short.
  }
}

export function encodeString(key: string): Key {
  if (typeof key !== 'string') throw new TypeError(`The key ${key} is no string.`);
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

/** What starts a part of a tuple. An integer's own header differs from both. */
const Part = { string: '\x02', uuid: '\x03' } as const;

function encodeTuple(key: Tuple): Key {
  if (!Array.isArray(key)) throw new TypeError(`The key ${key} is no array.`);
  const encodePart = (part: Tuple[number]) => {
    const uuid = revived(part);
    if (uuid instanceof Uuid) return Part.uuid + keyOfBytes(uuid.toBytes());
    if (typeof part !== 'string') return encodeInteger(part as number | bigint);
    // A zero ends the string, so one inside it is escaped.
    return Part.string + encodeString(part).replaceAll('\x01', '\x01\x02').replaceAll('\0', '\x01\x01') + '\0';
  };
  return key.map(encodePart).join('');
}

function decodeTuple(stored: Key): Tuple {
  const parts: Tuple[number][] = [];
  for (let at = 0, end; at < stored.length; at = end) {
    const header = stored.charCodeAt(at);
    if (stored[at] === Part.string) {
      end = stored.indexOf('\0', at) + 1;
      parts.push(
        textOfKey(stored.slice(at + 1, end - 1).replace(/\x01(.)/g, (_, code) => (code === '\x01' ? '\0' : '\x01'))),
      );
    } else if (stored[at] === Part.uuid) {
      end = at + 17;
      parts.push(Uuid.fromBytes(bytesOfKey(stored.slice(at + 1, end))));
    } else {
      end = at + 1 + (header < 0x80 ? 0x7f - header : header - 0x80);
      parts.push(narrowed(decodeInteger(stored.slice(at, end))));
    }
    if (end <= at || end > stored.length) throw new RangeError('A tuple ends early.');
  }
  return parts;
}
