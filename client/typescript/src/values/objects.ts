import { MappingError } from '../errors.js';
import { type Fields, matches, NO_BYTES, readFields, writeFields } from '../kernel/fields.js';
import { type Key, keyOfText, sameBytes } from '../kernel/keys.js';
import { describeKey } from './collection-keys.js';
import {
  decodeValue,
  encodeAlone,
  encodeOver,
  encodeWithoutNulls,
  fieldsIn,
  isNull,
  isRecord,
  recordOf,
} from './values.js';

/** A value that is no record is stored as the one field with this name. So is a record that has such a field itself. */
export const PLAIN_FIELD = '';

/** Encodes a value, as an edit of the stored object if one is given. */
export const encodeObject = (value: unknown, stored?: Uint8Array): Uint8Array =>
  objectOf(value, encodeOver(value, stored && valueIn(stored)));

/** Encodes a value of which no part is an edit. */
export const encodeReplacement = (value: unknown): Uint8Array => objectOf(value, encodeAlone(value));

function objectOf(value: unknown, encoded: Uint8Array): Uint8Array {
  if (isNull(value)) throw new TypeError('A shared value cannot be null. Delete it instead.');
  const fields = fieldsIn(encoded);
  return fields && !fields.has(PLAIN_FIELD) ? encoded.subarray(1) : writeFields(new Map([[PLAIN_FIELD, encoded]]));
}

/** The type is the caller's word: nothing checks it. */
export const decodeObject = <T>(object: Uint8Array): T => decodeValue(valueIn(object)) as T;

/** Decodes the object that a share has under a key, and names the key if it cannot. */
export function decodeAt<T>(share: string, key: Key, object: Uint8Array): T {
  try {
    return decodeObject(object);
  } catch (cause) {
    throw new MappingError(share, describeKey(key), cause);
  }
}

/** Encodes every field that the record names. Null is encoded as "no such field". If an object is given, each is an edit of its field. */
export function encodePatch(record: object, start: Fields = new Map(), stored?: Uint8Array): Uint8Array {
  if (!isRecord(record) || PLAIN_FIELD in record) {
    throw new TypeError("An update takes a plain object, and cannot name the field ''. Put the whole value.");
  }
  const fields = readFields(stored);
  for (const [text, value] of Object.entries(record)) {
    const name = keyOfText(text);
    start.set(name, isNull(value) ? NO_BYTES : encodeOver(value, fields.get(name)));
  }
  return writeFields(start);
}

/** Tells whether the object is a record that is read as a guard expects it, in whatever form it is stored. Java has several for zero and null. */
export function matchesAsRead(object: Uint8Array, expected: Uint8Array): boolean {
  const names = readFields(expected);
  const fields = readFields(object);
  // Release 0.2.0 could leave a plain value beside the fields of a record.
  if (fields.size > 1) fields.delete(PLAIN_FIELD);
  const guarded = writeFields(new Map([...fields].filter(([name]) => names.has(name))));
  try {
    return matches(guarded, expected) || matches(inOneForm(guarded), inOneForm(expected));
  } catch {
    return false;
  }
}

function inOneForm(object: Uint8Array): Uint8Array {
  const reform = (field: Uint8Array) => (field.length === 0 ? field : encodeWithoutNulls(decodeValue(field)));
  return writeFields(new Map([...readFields(object)].map(([name, field]) => [name, reform(field)])));
}

/** Starts a patch that removes any plain value, or the fields of a guard that expects none. */
export const withoutPlainValue = (): Fields => new Map([[PLAIN_FIELD, NO_BYTES]]);

/** Returns the patch that makes one object of another. */
export function difference(before: Uint8Array, after: Uint8Array): Uint8Array {
  const patch = readFields(after);
  for (const [name, old] of readFields(before)) {
    if (!patch.has(name)) patch.set(name, NO_BYTES);
    else if (sameBytes(old, patch.get(name))) patch.delete(name);
  }
  return writeFields(patch);
}

function valueIn(object: Uint8Array): Uint8Array {
  const fields = object[0] === PLAIN_FIELD.length ? readFields(object) : undefined;
  if (fields?.size === 1) return fields.get(PLAIN_FIELD)!;
  return recordOf(fields?.delete(PLAIN_FIELD) ? writeFields(fields) : object);
}
