import { type Fields, readFields, writeFields } from '../kernel/fields.js';
import { compareBytes, fromUtf8, keyOfBytes, keyOfText, sameBytes, textOfKey, utf8 } from '../kernel/keys.js';
import { Reader } from '../kernel/reader.js';
import { narrowed, toI64, Writer } from '../kernel/writer.js';
import { Decimal, Duration, Instant, Opaque, Ref, Uuid } from './types.js';

const Tag = {
  null: 0x00,
  false: 0x01,
  true: 0x02,
  integer: 0x03,
  float: 0x04,
  string: 0x05,
  bytes: 0x06,
  list: 0x07,
  set: 0x08,
  map: 0x09,
  record: 0x0a,
  uuid: 0x0b,
  instant: 0x0c,
  duration: 0x0d,
  decimal: 0x0e,
  ref: 0x0f,
} as const;

/** Engines differ in the bits of their NaN, and guards compare bytes. */
const CANONICAL_NAN = 0x7ff8000000000000n;

/** The field that says which of a choice of records this is. Java stores a sealed interface so. */
export const TYPE_FIELD = '$type';

/**
 * The records that were read, each with the names of the fields that were stored as null. To Java such a field can
 * differ from a missing one, so it is written back as it came.
 */
const origins = new WeakMap<object, readonly string[]>();

/** Tells a record that came from this library from one that the application built. A copy counts as built. */
export const wasRead = (record: object): boolean => origins.has(record);

export function isRecord(value: unknown): value is Record<string, unknown> {
  return typeof value === 'object' && value !== null && [Object.prototype, null].includes(Object.getPrototypeOf(value));
}

/** Encodes a value by the rules of docs/object-format.md, under which equal values have equal bytes. */
export function encodeValue(value: unknown): Uint8Array {
  return writeValue(new Writer(), value).finish();
}

/** Encodes the fields of a record, leaving out those that are null or undefined. */
export function encodeRecord(record: Record<string, unknown>): Uint8Array {
  const storedNulls = origins.get(record);
  const present = Object.entries(record).filter(([name, value]) => !isNull(value) || storedNulls?.includes(name));
  return writeFields(new Map(present.map(([name, value]) => [keyOfText(name), encodeValue(value)])));
}

export function decodeRecord(fields: Fields): Record<string, unknown> {
  const record = Object.fromEntries([...fields].map(([name, value]) => [textOfKey(name), decodeValue(value)]));
  origins.set(
    record,
    Object.keys(record).filter((name) => record[name] === null),
  );
  return record;
}

/** Returns the value that is a record with these encoded fields. */
export const recordOf = (fields: Uint8Array): Uint8Array => new Writer().byte(Tag.record).raw(fields).finish();

/** Returns the fields of an encoded value, if it is a record. */
export const fieldsIn = (value: Uint8Array | undefined): Fields | undefined =>
  value?.[0] === Tag.record ? readFields(value.subarray(1)) : undefined;

const isBuilt = (value: unknown): value is Record<string, unknown> => isRecord(value) && !wasRead(value);

function elementsOf(value: unknown): unknown[] {
  return Array.isArray(value) || value instanceof Set || value instanceof Map ? [...value.values()] : [];
}

/** Tells whether what `encodeOver` makes of a value can depend on the stored one. */
export const isEdit = (value: unknown): boolean => isBuilt(value) || elementsOf(value).some(isEdit);

/**
 * Encodes a value as an edit of the stored one. A record that the application built keeps the stored fields that it does
 * not name, also where it is a field of another or a value in a map. Anything else replaces what is stored.
 *
 * The elements of a list or set have no identity, so there is no telling which stored one a built record is an edit of. If that
 * could lose a field, this throws.
 */
export function encodeOver(value: unknown, stored: Uint8Array | undefined): Uint8Array {
  if (value instanceof Map && stored?.[0] === Tag.map) {
    const before = new Map(new Reader(stored.subarray(1)).all((pair) => [pair.key(), pair.bytes()]));
    const rows = [...value].map(([key, item]) => {
      const storedKey = encodeValue(key);
      return [storedKey, encodeOver(item, before.get(keyOfBytes(storedKey)))];
    });
    return writeSorted(new Writer().byte(Tag.map), rows).finish();
  }
  const lost = stored && !isRecord(value) ? fieldLeftOut([value], stored) : undefined;
  if (lost !== undefined) {
    throw new TypeError(
      `A stored element of a list or set has the field '${lost}', and what takes its place does not. ` +
        'Copy the element with all its fields, name that field with null, or use overwrite.',
    );
  }
  const fields = fieldsIn(stored);
  if (!fields || !isBuilt(value) || isAnotherChoice(value, fields)) return encodeValue(value);
  for (const [text, field] of Object.entries(value)) {
    const name = keyOfText(text);
    if (!isNull(field)) fields.set(name, encodeOver(field, fields.get(name)));
    else if (fields.get(name)?.[0] !== Tag.null) fields.delete(name);
  }
  return recordOf(writeFields(fields));
}

export const isNull = (value: unknown): value is null | undefined => value === null || value === undefined;

/** Returns a field in a stored value that none of the built records names which may stand in its record's place. */
function fieldLeftOut(successors: readonly unknown[], stored: Uint8Array): string | undefined {
  const edits = successors.filter(isEdit);
  if (edits.length === 0) return undefined;
  const fields = fieldsIn(stored);
  if (fields) {
    const records = edits.filter(isBuilt).filter((record) => !isAnotherChoice(record, fields));
    for (const [key, field] of records.length > 0 ? fields : []) {
      const name = textOfKey(key);
      const named = records.filter((record) => Object.hasOwn(record, name)).map((record) => record[name]);
      const lost = named.length === 0 && field[0] !== Tag.null ? name : fieldLeftOut(named, field);
      if (lost !== undefined) return lost;
    }
  } else if (stored[0] === Tag.list || stored[0] === Tag.set || stored[0] === Tag.map) {
    const before = new Reader(stored.subarray(1)).all((part) => part.bytes());
    const after = new Map(edits.flatMap(elementsOf).map((element) => [keyOfBytes(encodeValue(element)), element]));
    const dropped = before.filter((element) => !after.has(keyOfBytes(element)));
    for (const element of before) after.delete(keyOfBytes(element));
    const added = [...after.values()];
    for (const element of dropped) {
      const lost = fieldLeftOut(added, element);
      if (lost !== undefined) return lost;
    }
  }
  return undefined;
}

function isAnotherChoice(record: Record<string, unknown>, stored: Fields): boolean {
  return TYPE_FIELD in record && !sameBytes(encodeValue(record[TYPE_FIELD]), stored.get(TYPE_FIELD));
}

export function decodeValue(bytes: Uint8Array): unknown {
  const input = new Reader(bytes);
  switch (input.byte()) {
    case Tag.null:
      return null;
    case Tag.false:
      return false;
    case Tag.true:
      return true;
    case Tag.integer:
      return narrowed(input.signed());
    case Tag.float:
      return input.float();
    case Tag.string:
      return fromUtf8(input.rest());
    case Tag.bytes:
      return input.rest().slice();
    case Tag.list:
      return input.all(readElement);
    case Tag.set:
      return new Set(input.all(readElement));
    case Tag.map:
      return new Map(input.all((pair) => [readElement(pair), readElement(pair)]));
    case Tag.record:
      return decodeRecord(readFields(input.rest()));
    case Tag.uuid:
      return Uuid.fromBytes(input.raw(16));
    case Tag.instant:
      return new Instant(narrowed(input.signed()), input.varint());
    case Tag.duration:
      return new Duration(narrowed(input.signed()), input.varint());
    case Tag.decimal:
      return new Decimal(fromUtf8(input.rest()));
    case Tag.ref:
      return new Ref(input.string(), input.key(), ...input.all((part) => new Reader(part.bytes()).varint()));
    default:
      return new Opaque(bytes.slice());
  }
}

const readElement = (input: Reader): unknown => decodeValue(input.bytes());

function writeValue(out: Writer, value: unknown): Writer {
  if (value === null || value === undefined) return out.byte(Tag.null);
  if (typeof value === 'boolean') return out.byte(value ? Tag.true : Tag.false);
  if (typeof value === 'string') return out.byte(Tag.string).raw(utf8(value));
  if (typeof value === 'bigint') return out.byte(Tag.integer).signed(toI64(value));
  if (typeof value === 'number') return writeNumber(out, value);
  if (isRecord(value)) return out.byte(Tag.record).raw(encodeRecord(value));
  if (Array.isArray(value)) return writeParts(out.byte(Tag.list), Array.from(value, encodeValue));
  if (value instanceof Set)
    return writeSorted(
      out.byte(Tag.set),
      Array.from(value, (element) => [encodeValue(element)]),
    );
  if (value instanceof Map)
    return writeSorted(
      out.byte(Tag.map),
      [...value].map((pair) => pair.map(encodeValue)),
    );
  if (value instanceof Uint8Array) return out.byte(Tag.bytes).raw(value);
  if (value instanceof Uuid) return out.byte(Tag.uuid).raw(value.toBytes());
  if (value instanceof Date) return writeValue(out, Instant.fromDate(value));
  if (value instanceof Instant) return out.byte(Tag.instant).signed(toI64(value.seconds)).varint(value.nanos);
  if (value instanceof Duration) return out.byte(Tag.duration).signed(toI64(value.seconds)).varint(value.nanos);
  if (value instanceof Decimal) return out.byte(Tag.decimal).raw(utf8(value.text));
  if (value instanceof Ref) {
    out.byte(Tag.ref).string(value.share).key(value.key);
    return value.generation === 0 ? out : out.bytes(new Writer().varint(value.generation).finish());
  }
  if (value instanceof Opaque) return out.raw(value.bytes);
  throw new TypeError(`A ${value.constructor.name} cannot be shared. Use plain objects, arrays, sets and maps.`);
}

function writeNumber(out: Writer, value: number): Writer {
  if (Number.isSafeInteger(value) && !Object.is(value, -0)) return out.byte(Tag.integer).signed(BigInt(value));
  return Number.isNaN(value) ? out.byte(Tag.float).i64(CANONICAL_NAN) : out.byte(Tag.float).float(value);
}

/** Orders rows by their first value. A JavaScript set can hold two equal records, and a stored one cannot. */
function writeSorted(out: Writer, rows: Uint8Array[][]): Writer {
  const sorted = rows.sort((a, b) => compareBytes(a[0]!, b[0]!));
  return writeParts(out, sorted.filter((row, i) => !sameBytes(row[0], sorted[i + 1]?.[0])).flat());
}

function writeParts(out: Writer, parts: Uint8Array[]): Writer {
  for (const part of parts) out.bytes(part);
  return out;
}
