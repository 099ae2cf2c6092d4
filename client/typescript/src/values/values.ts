import { type Fields, readFields, writeFields } from '../kernel/fields.js';
import {
  bytesOfKey,
  compareBytes,
  fromUtf8,
  type Key,
  keyOfBytes,
  keyOfText,
  sameBytes,
  textOfKey,
  utf8,
} from '../kernel/keys.js';
import { MalformedError, Reader } from '../kernel/reader.js';
import { narrowed, toI64, Writer } from '../kernel/writer.js';
import { toSafeNumber } from './collection-keys.js';
import { formsOf, marked, meetRecord, NO_FORMS, type PlainRecord, type StoredForm } from './marks.js';
import { isZero, missingField, ZEROS } from './missing-fields.js';
import { compareNumbers, decimalOf, isNumeric, type Numeric } from './numbers.js';
import {
  ANY,
  type Layout,
  layoutOfElement,
  layoutOfField,
  layoutOfKey,
  layoutOfMember,
  nameOf,
  TYPE_FIELD,
  type ValueKind,
} from './shape.js';
import { KINDS, Tag } from './tags.js';
import { Decimal, Duration, Instant, Opaque, Ref, revived, Uuid } from './types.js';

export { KINDS, Tag };

const COLLECTIONS: Readonly<Record<number, string>> = { [Tag.list]: 'a list', [Tag.set]: 'a set', [Tag.map]: 'a map' };

export const describeTag = (tag: number): string | undefined => COLLECTIONS[tag] ?? KINDS[tag];

const lacksKeys = (tag: number, layout: Layout | undefined): boolean =>
  layout?.key !== undefined && (tag === Tag.list || tag === Tag.set);

export const hasParts = (value: Uint8Array): boolean =>
  KINDS[value[0]!] === 'record' || KINDS[value[0]!] === 'collection';

/** Engines differ in the bits of their NaN, and guards compare bytes. */
const CANONICAL_NAN = 0x7ff8000000000000n;
/** A tag and seven bytes, which hold 49 bits. */
const SAFE_INTEGER_BYTES = 8;
/** A stored form that shows a field to hold decimals, and has no digits to lend. */
export const SOME_DECIMAL: Key = String.fromCharCode(Tag.decimal);
/** The stored form of a field that is missing, and is read as zero or false. */
const LEFT_OUT: Key = '';
const NEGATIVE_ZERO: Key = '\x04\x80\0\0\0\0\0\0\0';

/** A `Map` or `Set` would turn a negative zero into 0, which may be another of its keys. It leaves a `Number` object as it is. */
const NEGATIVE_ZERO_KEY: unknown = Object.freeze(Object(-0));

export const isNull = (value: unknown): value is null | undefined => value === null || value === undefined;

/** It does not ask for this realm's `Object.prototype`, since a value may come from a frame or a test runner's sandbox. */
export function isRecord(value: unknown): value is PlainRecord {
  if (typeof value !== 'object' || value === null) return false;
  const prototype: unknown = Object.getPrototypeOf(value);
  return (prototype === null || Object.getPrototypeOf(prototype) === null) && revived(value) === value;
}

/** Where in an object a value is. */
export interface Position {
  /** The names of the fields that lead to it, each after a slash. A step into a collection is a slash alone. */
  readonly path: string;
  readonly layout: Layout | undefined;
  /** The nearest field that holds it, and the layout of that field's record. Outside of any record, the name is empty. */
  readonly name: Key;
  readonly holder?: Layout | undefined;
  /** The `$type` of each union's member on the path, after a slash. */
  readonly members: string;
}

export const topOf = (layout?: Layout): Position => ({ path: '', layout, name: '', members: '' });

/** An unknown field is kept or dropped as a whole, so nothing inside it is checked. */
export const atField = ({ path, layout, members }: Position, name: Key): Position => ({
  path: `${path}/${name}`,
  layout: layoutOfField(layout, name) ?? (layout && ANY),
  name,
  holder: layout,
  members: layout?.member === undefined ? members : `${members}/${layout.member}`,
});

export const atElement = (at: Position): Position => ({
  ...at,
  path: `${at.path}/`,
  layout: layoutOfElement(at.layout),
});
export const atKey = (at: Position): Position => ({ ...at, path: `${at.path}/`, layout: layoutOfKey(at.layout) });

/** Returns the `$type` of a stored record. */
export function memberNameIn(fields: Fields): string | undefined {
  const type = fields.get(TYPE_FIELD);
  return type?.[0] === Tag.string ? textOfKey(keyOfBytes(type.subarray(1))) : undefined;
}

export const isWidened = (tag: number | undefined, layout: Layout | undefined): boolean =>
  tag === Tag.decimal && (layout?.kind === 'number' || layout?.kind === 'bigint');

export function isStoredForm(stored: Uint8Array, layout: Layout | undefined): boolean {
  const tag = stored[0];
  return (
    tag === Tag.null ||
    isWidened(tag, layout) ||
    (tag === Tag.float && stored[1] === 0x80 && keyOfBytes(stored) === NEGATIVE_ZERO)
  );
}

/** What a transaction adds to an encoding. */
export interface EncodingContext {
  /** Returns the stored forms that the transaction has met in fields like this one. */
  formsAt(at: Position): Iterable<Key>;
  /** Is told of a number that would be a float, before its forms are asked for. */
  beforeFraction?(at: Position): void;
  /** Is given each record, after those inside it, and may change its fields. */
  onRecord(record: PlainRecord, at: Position, fields: Fields): void;
}

/** Encodes a value by the rules of docs/object-format.md. */
export const encodeValue = (value: unknown, at = topOf(), context?: EncodingContext): Uint8Array =>
  new Encoder(context).encode(value, at, NO_FORMS);

/** Encodes a value without any stored forms, so that values which are read as equal have equal bytes. */
export const encodeContent = (value: unknown): Uint8Array =>
  new Encoder(undefined, false).encode(value, topOf(), NO_FORMS);

class Encoder {
  /** The values that are being encoded, from the outermost. */
  readonly #open: unknown[] = [];

  constructor(
    private readonly context: EncodingContext | undefined,
    private readonly keepsForms = true,
  ) {}

  /** The forms are those of the nearest record. */
  encode(value: unknown, at: Position, forms: readonly StoredForm[]): Uint8Array {
    if (this.#open.includes(value)) {
      throw new TypeError(
        `The value at '${textOfKey(at.path)}' contains itself, and a cycle cannot be stored. Point back with a key or a Ref.`,
      );
    }
    this.#open.push(value);
    const encoded = this.#write(new Writer(), revived(value), at, forms).finish();
    this.#open.pop();
    const [kind, declared] = [KINDS[encoded[0]!], at.layout?.kind];
    if ((typeof value === 'number' || typeof value === 'bigint') && (declared === 'number' || declared === 'bigint')) {
      const isFraction = typeof value === 'number' && !Number.isInteger(value);
      const mustBeSafe = declared === 'number' && (typeof value === 'bigint' || at.layout!.isInteger);
      if (mustBeSafe ? Number.isSafeInteger(Number(value)) : declared === 'number' || !isFraction) return encoded;
      throw new TypeError(
        `The shape has ${nameOf(at.layout!)} at '${textOfKey(at.path)}', which cannot hold ${value}.`,
      );
    }
    if (lacksKeys(encoded[0]!, at.layout))
      throw new TypeError(
        `The shape has a map at '${textOfKey(at.path)}', but the value has ${describeTag(encoded[0]!)}.`,
      );
    if (!kind || !declared || declared === 'any' || declared === kind) return encoded;
    throw new TypeError(`The shape has ${declared} at '${textOfKey(at.path)}', but the value has ${kind}.`);
  }

  #write(out: Writer, value: unknown, at: Position, forms: readonly StoredForm[]): Writer {
    if (isNull(value)) return out.byte(Tag.null);
    if (typeof value === 'boolean') return out.byte(value ? Tag.true : Tag.false);
    if (typeof value === 'string') return out.byte(Tag.string).raw(utf8(value));
    if (typeof value === 'number' || typeof value === 'bigint') return this.#writeNumber(out, value, at, forms);
    if (isRecord(value)) return out.byte(Tag.record).raw(this.#encodeRecord(value, at));
    const encode = (element: unknown) => this.encode(element, atElement(at), forms);
    if (Array.isArray(value)) return writeParts(out.byte(Tag.list), Array.from(value, encode));
    if (isA<Set<unknown>>('Set', value)) {
      return writeParts(out.byte(Tag.set), distinct(Array.from(value, (element) => [encode(element)])).flat());
    }
    if (isA<Map<unknown, unknown>>('Map', value)) {
      const rows = distinct(Array.from(value, ([key, item]) => [this.encode(key, atKey(at), forms), encode(item)]));
      if (rows.length < value.size)
        throw new TypeError(`The map at '${textOfKey(at.path)}' has two keys with the same content.`);
      return writeParts(out.byte(Tag.map), rows.flat());
    }
    return writeScalar(out, value);
  }

  /** A field that is null is left out, unless such a field has been stored as null. */
  #encodeRecord(record: PlainRecord, at: Position): Uint8Array {
    if (at.layout?.members) at = { ...at, layout: layoutOfMember(at.layout, record[TYPE_FIELD]) };
    const [forms, fields]: [readonly StoredForm[], Fields] = [
      this.keepsForms ? formsOf(record, at.layout) : NO_FORMS,
      new Map(),
    ];
    for (const [text, value] of Object.entries(record)) {
      const field = atField(at, keyOfText(text));
      if (
        field.layout?.isRequired &&
        isZero(value) &&
        forms.some(([name, stored]) => name === field.name && stored === LEFT_OUT)
      )
        continue;
      if (!isNull(value) || (value === null && this.#formsAt(field, forms, Tag.null).length > 0))
        fields.set(field.name, this.encode(value, field, forms));
    }
    this.context?.onRecord(record, at, fields);
    return writeFields(fields);
  }

  /** Arithmetic on whole numbers can give a negative zero, so that is written as zero. Java could not read it as an `int`. */
  #writeNumber(out: Writer, value: number | bigint, at: Position, forms: readonly StoredForm[]): Writer {
    const mayBeDecimal = isWidened(Tag.decimal, at.layout);
    if (mayBeDecimal && typeof value === 'number' && !Number.isSafeInteger(value)) this.context?.beforeFraction?.(at);
    const decimals = mayBeDecimal ? this.#formsAt(at, forms, Tag.decimal) : [];
    if (decimals.length > 0) return writeScalar(out, widened(value, decimals, at));
    if (Object.is(value, -0) && this.#formsAt(at, forms, Tag.float).length > 0)
      return out.raw(bytesOfKey(NEGATIVE_ZERO));
    if (typeof value === 'bigint' || Number.isSafeInteger(value)) return out.byte(Tag.integer).signed(toI64(value));
    return Number.isNaN(value) ? out.byte(Tag.float).i64(CANONICAL_NAN) : out.byte(Tag.float).float(value);
  }

  /** Returns the record's own forms with the tag, or else those that the transaction has met. */
  #formsAt(at: Position, forms: readonly StoredForm[], tag: number): Key[] {
    const hasTag = (stored: Key) => stored.charCodeAt(0) === tag;
    const own = forms.filter(([name, stored]) => name === at.name && hasTag(stored)).map(([, stored]) => stored);
    return own.length > 0 ? own : [...(this.context?.formsAt(at) ?? [])].filter(hasTag);
  }
}

/** Returns a number for a field that holds decimals. It keeps the scale that it was read with. */
function widened(value: number | bigint, forms: readonly Key[], at: Position): Decimal {
  const own = decimalOf(value);
  const same = [...new Set(forms)]
    .flatMap((form) => (form === SOME_DECIMAL ? [] : new Decimal(form.slice(1))))
    .filter((stored) => compareNumbers(stored, own) === 0);
  if (same.length <= 1) return same[0] ?? own;
  throw new TypeError(
    `The number at '${textOfKey(at.path)}' could be the stored ${same.join(' or ')}. Put the record that you read, or declare the field a decimal.`,
  );
}

/** Unlike `instanceof`, this holds for objects of other realms too. */
export const isA = <T>(name: string, value: unknown): value is T =>
  Object.prototype.toString.call(value) === `[object ${name}]`;

function writeScalar(out: Writer, value: unknown): Writer {
  if (value instanceof Uuid) return out.byte(Tag.uuid).raw(value.toBytes());
  if (value instanceof Instant) return out.byte(Tag.instant).signed(toI64(value.seconds)).varint(value.nanos);
  if (value instanceof Duration) return out.byte(Tag.duration).signed(toI64(value.seconds)).varint(value.nanos);
  if (value instanceof Decimal) return out.byte(Tag.decimal).raw(utf8(value.text));
  if (value instanceof Ref) {
    out.byte(Tag.ref).string(value.share).key(value.key);
    return value.generation === 0 ? out : out.bytes(new Writer().varint(value.generation).finish());
  }
  if (value instanceof Opaque) return out.raw(value.bytes);
  if (isA<number>('Number', value) && Object.is(Number(value), -0)) return out.raw(bytesOfKey(NEGATIVE_ZERO));
  if (isA<Uint8Array>('Uint8Array', value)) return out.byte(Tag.bytes).raw(value);
  if (isA<Date>('Date', value)) return writeScalar(out, Instant.fromDate(value));
  throw new TypeError(
    `A ${(value as object).constructor.name} cannot be shared. Use plain objects, arrays, sets and maps.`,
  );
}

/** Orders rows by their first value, and keeps one of each. JavaScript's sets and maps can hold two equal records, and stored ones cannot. */
function distinct(rows: Uint8Array[][]): Uint8Array[][] {
  return rows.sort((a, b) => compareBytes(a[0]!, b[0]!)).filter((row, i) => !sameBytes(row[0], rows[i + 1]?.[0]));
}

function writeParts(out: Writer, parts: Uint8Array[]): Writer {
  for (const part of parts) out.bytes(part);
  return out;
}

/** Returns the value that is a record with these encoded fields. */
export function recordOf(fields: Uint8Array): Uint8Array {
  const value = new Uint8Array(fields.length + 1);
  value[0] = Tag.record;
  value.set(fields, 1);
  return value;
}

/** Returns the fields of an encoded value, if it is a record. */
export const fieldsIn = (value: Uint8Array): Fields | undefined =>
  value[0] === Tag.record ? readFields(value.subarray(1)) : undefined;

/** Fields that the layout lacks are decoded too, so that they travel with their record. The place is that of its object. */
export const decodeValue = (bytes: Uint8Array, layout?: Layout, name: Key = '', place = ''): unknown =>
  decode(bytes, layout, name, [], place);

/** The name and the forms are those of the nearest field and record. */
function decode(bytes: Uint8Array, layout: Layout | undefined, name: Key, forms: StoredForm[], place: string): unknown {
  const input = new Reader(bytes);
  const tag = input.byte();
  if (isStoredForm(bytes, layout)) forms.push([name, keyOfBytes(bytes)]);
  const kind = KINDS[tag];
  if (layout && kind && layout.kind !== kind && layout.kind !== 'any')
    return asDeclared(converted(decodeScalar(tag, input), kind, layout, name), layout, name);
  if (tag === Tag.record) return decodeRecord(input, bytes, layout, place);
  if (kind !== 'collection') return asDeclared(decodeScalar(tag, input), layout, name);
  if (lacksKeys(tag, layout))
    throw new TypeError(`The shape has a map for '${textOfKey(name)}', but the stored value has ${describeTag(tag)}.`);
  const next = (part = layoutOfElement(layout)) => decode(input.bytes(), part, name, forms, place);
  if (tag === Tag.map) {
    const entries = input.all(
      () => [asKey(decode(input.bytes(), layoutOfKey(layout), name, forms, place)), next()] as const,
    );
    return requireAll(new Map(inOrder(entries, ([key]) => key)), entries.length, name);
  }
  const elements = input.all(() => next());
  if (tag !== Tag.set) return elements;
  return requireAll(new Set(inOrder(elements.map(asKey), (element) => element)), elements.length, name);
}

function asDeclared(value: unknown, layout: Layout | undefined, name: Key): unknown {
  if (layout?.isInteger && typeof value === 'number' && !Number.isSafeInteger(value))
    throw new TypeError(`The shape has integer for '${textOfKey(name)}', but the stored value is ${value}.`);
  return layout?.kind === 'number' && typeof value === 'bigint' ? toSafeNumber(value) : value;
}

const asKey = (value: unknown): unknown => (Object.is(value, -0) ? NEGATIVE_ZERO_KEY : value);

/** A program would drop the keys that it cannot see. */
function requireAll<T extends { size: number }>(collection: T, stored: number, name: Key): T {
  if (collection.size === stored) return collection;
  throw new TypeError(
    `The set or map in '${textOfKey(name)}' has keys that would be read as one. If they are decimals, declare them so.`,
  );
}

/** Sorts by keys that are numbers or times. The order of their bytes would put 200 before 100. */
function inOrder<T>(items: T[], keyOf: (item: T) => unknown): T[] {
  const rank = (item: T): Numeric => {
    const key = keyOf(item);
    if (key instanceof Instant || key instanceof Duration) return BigInt(key.seconds) * 10n ** 9n + BigInt(key.nanos);
    if (key === NEGATIVE_ZERO_KEY) return 0;
    return isNumeric(key) ? key : NaN;
  };
  if (items.some((item) => Number.isNaN(rank(item)))) return items;
  return items.sort((a, b) => compareNumbers(rank(a), rank(b)));
}

/** Reads a number that is stored as another kind of number, and throws if that would change it. */
function converted(value: unknown, kind: ValueKind, { kind: declared }: Layout, name: Key): unknown {
  if (value instanceof Decimal && declared === 'number') return value.valueOf();
  if (value instanceof Decimal && declared === 'bigint') {
    if (/^-?\d+(\.0+)?$/.test(value.text)) return BigInt(value.text.replace(/\.0+$/, ''));
    throw new TypeError(`The shape has bigint for '${textOfKey(name)}', but the stored value is ${value.text}.`);
  }
  if (kind === 'number' && declared === 'bigint') return BigInt(value as number);
  if (kind === 'number' && declared === 'decimal') return decimalOf(value as number);
  throw new TypeError(`The shape has ${declared} for '${textOfKey(name)}', but the stored value has ${kind}.`);
}

function decodeRecord(input: Reader, bytes: Uint8Array, layout: Layout | undefined, place: string): PlainRecord {
  if (layout?.members) layout = layoutOfMember(layout, typeOfRecord(bytes));
  const forms: StoredForm[] = [];
  const record: PlainRecord = {};
  let [hasUnknownFields, primitives] = [false, 0];
  while (input.hasMore) {
    const name = input.name();
    const ofField = layout && layoutOfField(layout, keyOfText(name));
    hasUnknownFields ||= layout !== undefined && !ofField;
    if (ofField?.isRequired) primitives++;
    setField(record, name, decodeField(input, name, ofField, forms, place));
  }
  const fields = hasUnknownFields ? fieldsIn(bytes)! : undefined;
  const [origin, missing] = fields ? [meetRecord(fields, layout, place), missingField(layout!, fields)] : [];
  if (missing) throw new TypeError(missing);
  if (layout?.primitives && primitives < layout.primitives.length) {
    for (const name of layout.primitives.filter((name) => !Object.hasOwn(record, textOfKey(name)))) {
      setField(record, textOfKey(name), ZEROS[layout.fields!.get(name)!.kind]);
      forms.push([name, LEFT_OUT]);
    }
  }
  return marked(record, layout, forms, origin);
}

/** Does what `memberNameIn` does without taking the record apart. Its `$type` is nearly always its first field. */
function typeOfRecord(record: Uint8Array): string | undefined {
  const input = new Reader(record);
  for (input.byte(); input.hasMore; input.bytes()) {
    if (input.name() !== TYPE_FIELD) continue;
    const length = input.varint();
    return length > 0 && input.byte() === Tag.string ? input.text(length - 1) : undefined;
  }
  return undefined;
}

function setField(record: PlainRecord, name: string, value: unknown): void {
  if (name !== '__proto__') record[name] = value;
  else Object.defineProperty(record, name, { value, enumerable: true, writable: true, configurable: true });
}

/** Most fields are strings and small integers. Those are read where they lie, as a view of their bytes would cost more than all else. */
function decodeField(
  input: Reader,
  name: string,
  layout: Layout | undefined,
  forms: StoredForm[],
  place: string,
): unknown {
  const length = input.varint();
  const tag = length > 0 ? input.peek() : undefined;
  const isPlain = tag === Tag.string || (tag === Tag.integer && length <= SAFE_INTEGER_BYTES);
  if (!isPlain || (layout && layout.kind !== KINDS[tag]))
    return decode(input.raw(length), layout, keyOfText(name), forms, place);
  const end = input.position + length;
  if (input.byte() === Tag.string) return input.text(length - 1);
  const zigzag = input.varint();
  if (input.position !== end) throw new MalformedError('an integer has the wrong length');
  return zigzag % 2 === 0 ? zigzag / 2 : -(zigzag + 1) / 2;
}

function decodeScalar(tag: number, input: Reader): unknown {
  switch (tag) {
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
      return new Opaque(new Writer().byte(tag).raw(input.rest()).finish());
  }
}
