import { type Fields, NO_BYTES, readFields, writeFields } from '../kernel/fields.js';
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
 * The records that were read, each with those of its stored fields that count when it is written. To Java a null can differ from a
 * missing field, so it is written back as it came. A record or collection is what a built one in its place is an edit of.
 */
const origins = new WeakMap<object, Fields>();
/** Hashes of what each of those records was read from, and lately written as. They tell which stored element it stands for. */
const forms = new WeakMap<object, number | number[]>();
const KEPT_FORMS = 8;
const KEPT_TAGS: readonly unknown[] = [Tag.null, Tag.record, Tag.list, Tag.set, Tag.map];

/** Java can store it, and it stays for as long as a field is given the same. */
const isNegativeZero = (stored: Uint8Array): boolean => stored[0] === Tag.float && Object.is(decodeValue(stored), -0);

/** Tells a record that came from this library from one that the application built. A copy counts as built. */
export const wasRead = (record: object): boolean => origins.has(record);

export function isRecord(value: unknown): value is Record<string, unknown> {
  return typeof value === 'object' && value !== null && [Object.prototype, null].includes(Object.getPrototypeOf(value));
}

/** Encodes a value by the rules of docs/object-format.md, under which equal values have equal bytes. */
export function encodeValue(value: unknown): Uint8Array {
  return writeValue(new Writer(), value, encodeOver).finish();
}

/** Encodes a value just as it is, even where a built record has been put into one that was read. */
export function encodeAlone(value: unknown): Uint8Array {
  return writeValue(new Writer(), value, encodeAlone).finish();
}

/** Encodes a value without the fields that are null, even those that were stored so. */
export function encodeWithoutNulls(value: unknown): Uint8Array {
  const withoutNulls = isRecord(value) ? { ...value } : value;
  return writeValue(new Writer(), withoutNulls, encodeWithoutNulls).finish();
}

/** Encodes a part of a value, given what was in its place when the value was read. */
type PartEncoder = (part: unknown, stored?: Uint8Array) => Uint8Array;

/** Encodes the fields of a record, leaving out those that are null or undefined. */
function encodeRecord(record: Record<string, unknown>, encodePart: PartEncoder): Uint8Array {
  const [origin, fields]: [Fields | undefined, Fields] = [origins.get(record), new Map()];
  for (const [text, value] of Object.entries(record)) {
    const name = keyOfText(text);
    const stored = origin?.get(name);
    if (!isNull(value) || stored?.[0] === Tag.null)
      fields.set(name, encodePart(value, isEdit(value) || Object.is(value, -0) ? stored : undefined));
  }
  const encoded = writeFields(fields);
  if (origin) noteForm(record, hashOf(encoded));
  return encoded;
}

const formsOf = (record: object): number[] => [forms.get(record) ?? []].flat();

function noteForm(record: object, form: number): void {
  const known = formsOf(record);
  if (!known.includes(form)) forms.set(record, [...known.slice(1 - KEPT_FORMS), form]);
}

function hashOf(bytes: Uint8Array): number {
  let hash = 0x811c9dc5;
  for (let i = 0; i < bytes.length; i++) hash = Math.imul(hash ^ bytes[i]!, 0x01000193);
  return hash;
}

function decodeRecord(encoded: Uint8Array): Record<string, unknown> {
  const fields = readFields(encoded.subarray(1));
  const record = Object.fromEntries([...fields].map(([name, value]) => [textOfKey(name), decodeValue(value)]));
  origins.set(
    record,
    new Map([...fields].filter(([, value]) => KEPT_TAGS.includes(value[0]) || isNegativeZero(value))),
  );
  forms.set(record, hashOf(encoded.subarray(1)));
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
export function encodeOver(value: unknown, stored?: Uint8Array): Uint8Array {
  if (Object.is(value, -0) && stored && isNegativeZero(stored)) return stored;
  if (value instanceof Map && stored?.[0] === Tag.map) {
    const before = new Map(new Reader(stored.subarray(1)).all((pair) => [pair.key(), pair.bytes()]));
    const rows = [...value].map(([key, item]) => {
      const storedKey = encodeValue(key);
      return [storedKey, encodeOver(item, before.get(keyOfBytes(storedKey)))];
    });
    return writeSorted(new Writer().byte(Tag.map), rows).finish();
  }
  const lost = stored && !isRecord(value) ? fieldLeftOut([value], [stored]) : undefined;
  if (lost !== undefined) {
    throw new TypeError(
      `A stored element of a list or set has the field '${lost}', and what takes its place does not. ` +
        'Copy the element with all its fields, name that field with null, or use overwrite. To drop it, do that in a put of its own.',
    );
  }
  if (stored && !isRecord(value) && isEdit(value)) return encodeWithNulls(value, new Set(nullsIn(stored)));
  const fields = fieldsIn(stored);
  if (!fields || !isBuilt(value) || isAnotherChoice(value, fields)) return encodeValue(value);
  for (const [text, field] of Object.entries(value)) {
    const name = keyOfText(text);
    if (!isNull(field)) fields.set(name, encodeOver(field, fields.get(name)));
    else if (fields.get(name)?.[0] !== Tag.null) fields.delete(name);
  }
  return recordOf(writeFields(fields));
}

/** Lists the fields that are stored as null, at any depth, each by the names that lead to it. */
function nullsIn(stored: Uint8Array, path = ''): string[] {
  if (isCollection(stored)) return partsOf(stored).flatMap((part) => nullsIn(part, path));
  return [...(fieldsIn(stored) ?? [])].flatMap(([name, field]) =>
    field[0] === Tag.null ? [`${path}/${name}`] : nullsIn(field, `${path}/${name}`),
  );
}

/** A built element may be a copy of any stored one. So where one of those has a null, the null that it names is stored too. */
function encodeWithNulls(value: unknown, nulls: ReadonlySet<string>, path = ''): Uint8Array {
  if (nulls.size === 0 || !isEdit(value)) return encodeValue(value);
  if (!isRecord(value)) return writeValue(new Writer(), value, (part) => encodeWithNulls(part, nulls, path)).finish();
  const fields: Fields = new Map();
  for (const [text, field] of Object.entries(value)) {
    const name = keyOfText(text);
    if (!isNull(field) || (field === null && nulls.has(`${path}/${name}`)))
      fields.set(name, encodeWithNulls(field, nulls, `${path}/${name}`));
  }
  return recordOf(writeFields(fields));
}

const isCollection = ([tag]: Uint8Array): boolean => tag === Tag.list || tag === Tag.set || tag === Tag.map;

const partsOf = (collection: Uint8Array): Uint8Array[] =>
  new Reader(collection.subarray(1)).all((part) => part.bytes());

export const isNull = (value: unknown): value is null | undefined => value === null || value === undefined;

/** Returns a field of some stored values that would be lost if the built records among their successors are changed copies. */
function fieldLeftOut(successors: readonly unknown[], stored: readonly Uint8Array[]): string | undefined {
  if (!successors.some(isEdit)) return undefined;
  const records = stored.flatMap((value) => fieldsIn(value) ?? []);
  for (const choice of groupBy(records, (fields) => keyOfBytes(fields.get(TYPE_FIELD) ?? NO_BYTES)).values()) {
    const heirs = successors.filter(isRecord).filter((record) => !isAnotherChoice(record, choice[0]!));
    const lost = heirs.some(isBuilt) ? fieldWithoutHeir(heirs, choice) : undefined;
    if (lost !== undefined) return lost;
  }
  const before = stored.filter(isCollection).flatMap(partsOf);
  if (before.length === 0) return undefined;
  const dropped = groupBy(before, keyOfBytes);
  const added = successors
    .flatMap(elementsOf)
    .filter((element) => !dropped.get(keyOfBytes(encodeValue(element)))?.pop());
  const gone = [...dropped.values()].flat();
  // A record that was read elsewhere brings its own fields, and so says nothing about those of these.
  const goneForms = new Set(gone.map((element) => hashOf(element.subarray(1))));
  const mayStandForOne = (element: unknown) =>
    !isRecord(element) || !wasRead(element) || formsOf(element).some((form) => goneForms.has(form));
  return fieldLeftOut(added.filter(mayStandForOne), gone);
}

/** Each stored record with a field needs an heir of its own that names it, if some built heir does not. */
function fieldWithoutHeir(heirs: readonly Record<string, unknown>[], stored: readonly Fields[]): string | undefined {
  const present = stored.flatMap((fields) => [...fields]).filter(([, value]) => value[0] !== Tag.null);
  for (const [key, fields] of groupBy(present, ([name]) => name)) {
    const name = textOfKey(key);
    const named = heirs.filter((record) => Object.hasOwn(record, name)).map((record) => record[name]);
    const isLeftOut = heirs.some((record) => isBuilt(record) && !Object.hasOwn(record, name));
    if (isLeftOut && named.length < fields.length) return name;
    const lost = fieldLeftOut(
      named,
      fields.map(([, value]) => value),
    );
    if (lost !== undefined) return lost;
  }
  return undefined;
}

function groupBy<T>(items: readonly T[], keyOf: (item: T) => string): Map<string, T[]> {
  const groups = new Map<string, T[]>();
  for (const item of items) {
    const key = keyOf(item);
    if (!groups.get(key)?.push(item)) groups.set(key, [item]);
  }
  return groups;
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
      return decodeRecord(bytes);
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

function writeValue(out: Writer, value: unknown, encodePart: PartEncoder): Writer {
  const encode = (part: unknown) => encodePart(part);
  if (value === null || value === undefined) return out.byte(Tag.null);
  if (typeof value === 'boolean') return out.byte(value ? Tag.true : Tag.false);
  if (typeof value === 'string') return out.byte(Tag.string).raw(utf8(value));
  if (typeof value === 'bigint') return out.byte(Tag.integer).signed(toI64(value));
  if (typeof value === 'number') return writeNumber(out, value);
  if (isRecord(value)) return out.byte(Tag.record).raw(encodeRecord(value, encodePart));
  if (Array.isArray(value)) return writeParts(out.byte(Tag.list), Array.from(value, encode));
  if (value instanceof Set)
    return writeSorted(
      out.byte(Tag.set),
      Array.from(value, (element) => [encode(element)]),
    );
  if (value instanceof Map)
    return writeSorted(
      out.byte(Tag.map),
      [...value].map((pair) => pair.map(encode)),
    );
  if (value instanceof Uint8Array) return out.byte(Tag.bytes).raw(value);
  if (value instanceof Uuid) return out.byte(Tag.uuid).raw(value.toBytes());
  if (value instanceof Date) return writeValue(out, Instant.fromDate(value), encodePart);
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

/** Arithmetic on whole numbers can give a negative zero, so that is written as zero. Java could not read it as an `int`. */
function writeNumber(out: Writer, value: number): Writer {
  if (Number.isSafeInteger(value)) return out.byte(Tag.integer).signed(BigInt(value));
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
