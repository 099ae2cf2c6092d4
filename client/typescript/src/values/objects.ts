import { type Fields, NO_BYTES, readFields, writeFields } from '../kernel/fields.js';
import { keyOfText, sameBytes } from '../kernel/keys.js';
import { decodeRecord, decodeValue, encodeRecord, encodeValue, isRecord } from './values.js';

/** A value that is no record is stored as the one field with this name. */
const PLAIN_FIELD = '';

export function encodeObject(value: unknown): Uint8Array {
  if (value === null || value === undefined) throw new TypeError('A shared value cannot be null. Delete it instead.');
  return encodeRecord(isRecord(value) ? value : { [PLAIN_FIELD]: value });
}

/** The type is the caller's word: nothing checks it. */
export function decodeObject<T>(object: Uint8Array): T {
  const fields = readFields(object);
  const plain = fields.get(PLAIN_FIELD);
  return (plain ? decodeValue(plain) : decodeRecord(fields)) as T;
}

export const holdsPlainValue = (object: Uint8Array): boolean => object[0] === PLAIN_FIELD.length;

/** Encodes every field that the record names, and leaves out those that the stored object, if given, has already. */
export function encodePatch(record: object, stored?: Uint8Array): Uint8Array {
  const before = stored && readFields(stored);
  const patch: Fields = new Map();
  for (const [text, value] of Object.entries(record)) {
    const [name, field] = [keyOfText(text), encodeField(value)];
    if (!before || !isUnchanged(before.get(name) ?? NO_BYTES, field)) patch.set(name, field);
  }
  return writeFields(patch);
}

const encodeField = (value: unknown) => (value === null || value === undefined ? NO_BYTES : encodeValue(value));

/** Java stores a null list as a value, which this client would leave out, so equal values can differ in their bytes. */
function isUnchanged(stored: Uint8Array, field: Uint8Array): boolean {
  return sameBytes(stored, field) || (stored.length > 0 && sameBytes(encodeField(decodeValue(stored)), field));
}
