import { MappingError } from '../errors.js';
import { matches, NO_BYTES, readFields, writeFields } from '../kernel/fields.js';
import { type Key, keyOfText, sameBytes } from '../kernel/keys.js';
import { describeKey } from './collection-keys.js';
import { markingAll, placeOf } from './marks.js';
import { isReadForMissing } from './missing-fields.js';
import { type Layout, layoutOfField, layoutOfMember, TYPE_FIELD } from './shape.js';
import { decodeValue, encodeContent, encodeValue, fieldsIn, isRecord, recordOf, Tag } from './values.js';

/** A value that is no record is stored as the one field with this name. So is a record that has such a field itself. */
export const PLAIN_FIELD = '';

/** Returns the object that holds an encoded value. */
export function objectOf(value: Uint8Array): Uint8Array {
  if (value[0] === Tag.null) throw new TypeError('A shared value cannot be null. Delete it instead.');
  const isPlain = value[0] !== Tag.record || value[1] === PLAIN_FIELD.length;
  return isPlain ? writeFields(new Map([[PLAIN_FIELD, value]])) : value.subarray(1);
}

export const encodeObject = (value: unknown): Uint8Array => objectOf(encodeValue(value));

/** Without a layout, the type is the caller's word: nothing checks it. */
export const decodeObject = <T>(object: Uint8Array, layout?: Layout, place?: string): T =>
  decodeValue(valueIn(object), layout, '', place) as T;

/** Decodes the object that a share has under a key, and names the key if it cannot. */
export function decodeAt<T>(share: string, key: Key, object: Uint8Array, layout?: Layout): T {
  try {
    return markingAll(() => decodeObject(object, layout, placeOf(share, key)));
  } catch (cause) {
    throw new MappingError(share, describeKey(key), cause);
  }
}

/** Returns the names of the fields that an update sets or guards. */
export function namesIn(record: object): Key[] {
  if (isRecord(record) && !(PLAIN_FIELD in record)) return Object.keys(record).map(keyOfText);
  throw new TypeError("An update takes a plain object, and cannot name the field ''. Put the whole value.");
}

/** Returns the patch that sets the fields of an encoded record, and removes those of the names that it lacks. */
export const patchOf = (record: Uint8Array, names: readonly Key[]): Uint8Array =>
  writeFields(new Map([...names.map((name) => [name, NO_BYTES] as const), ...fieldsIn(record)!]));

/** Encodes the fields that a guard expects, and that the object is no plain value. Null is encoded as "no such field". */
export function encodeExpected(record: object): Uint8Array {
  const names = [PLAIN_FIELD, ...namesIn(record)];
  return patchOf(encodeContent(record), names);
}

/** Tells whether the object is a record that is read as a guard expects it, in whatever form it is stored. Java has several for zero and null. */
export function matchesAsRead(object: Uint8Array, expected: Uint8Array, layout?: Layout): boolean {
  const names = readFields(expected);
  const fields = readFields(object);
  // Release 0.2.0 could leave a plain value beside the fields of a record.
  if (fields.size > 1) fields.delete(PLAIN_FIELD);
  for (const [name, value] of names)
    if (!fields.has(name) && isReadForMissing(value, layoutOfField(layout, name))) fields.set(name, value);
  const guarded = writeFields(new Map([...fields].filter(([name]) => names.has(name))));
  try {
    return (
      matches(guarded, expected) ||
      matches(inOneForm(guarded, layout), inOneForm(expected, layout)) ||
      matches(inOneForm(guarded, layout, withoutUnknownFields), inOneForm(expected, layout))
    );
  } catch {
    return false;
  }
}

function inOneForm(
  object: Uint8Array,
  layout: Layout | undefined,
  show: typeof withoutUnknownFields = (value) => value,
): Uint8Array {
  const reform = (name: Key, field: Uint8Array, part = layoutOfField(layout, name)) =>
    field.length === 0 ? field : encodeContent(show(decodeValue(field, part), part));
  return writeFields(new Map([...readFields(object)].map(([name, field]) => [name, reform(name, field)])));
}

/** A guard need not name the fields that its program's shape lacks. */
function withoutUnknownFields(value: unknown, layout: Layout | undefined): unknown {
  const element = (item: unknown) => withoutUnknownFields(item, layout?.element);
  if (Array.isArray(value)) return value.map(element);
  if (value instanceof Set) return new Set(Array.from(value, element));
  if (value instanceof Map) return new Map(Array.from(value, ([key, item]) => [key, element(item)]));
  if (!isRecord(value) || !layout?.fields) return value;
  const record = layout.members ? layoutOfMember(layout, value[TYPE_FIELD]) : layout;
  if (record.isOfUnion && record.fields!.size === 0) return value;
  return Object.fromEntries(
    Object.entries(value).flatMap(([name, field]) => {
      const known = layoutOfField(record, keyOfText(name));
      return known ? [[name, withoutUnknownFields(field, known)]] : [];
    }),
  );
}

/** Returns the patch that makes one object of another. */
export function difference(before: Uint8Array, after: Uint8Array): Uint8Array {
  const patch = readFields(after);
  for (const [name, old] of readFields(before)) {
    if (!patch.has(name)) patch.set(name, NO_BYTES);
    else if (sameBytes(old, patch.get(name))) patch.delete(name);
  }
  return writeFields(patch);
}

/** Returns the encoded value that an object holds. */
export function valueIn(object: Uint8Array): Uint8Array {
  const fields = object[0] === PLAIN_FIELD.length ? readFields(object) : undefined;
  if (fields?.size === 1) return fields.get(PLAIN_FIELD)!;
  return recordOf(fields?.delete(PLAIN_FIELD) ? writeFields(fields) : object);
}
