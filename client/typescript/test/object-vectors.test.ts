import { readFileSync } from 'node:fs';
import { expect, test } from 'vitest';
import { Decimal, Duration, Instant, Opaque, Ref, Uuid } from '../src/index.js';
import { bytesOfKey, keyOfBytes } from '../src/kernel/keys.js';
import { narrowed } from '../src/kernel/writer.js';
import { KEY_CODECS, type KeyCodec, type KeyTypes, Kind, prefixOf } from '../src/values/collection-keys.js';
import { decodeObject, encodeObject } from '../src/values/objects.js';
import { decodeValue, encodeValue } from '../src/values/values.js';

/** A value's kind, and its content. */
type Described = Record<string, unknown>;
type KeyPart = string | number | { uuid: string };
type KeyVector = { collection: string; kind: string; key: string | KeyPart[]; hex?: string };
type Vector = { name: string; hex: string; value: Described; fields: Record<string, Described> };
type Time = { seconds: string; nanos: number };

const vectors: { values: Vector[]; objects: Vector[]; keys: KeyVector[] } = JSON.parse(
  readFileSync(new URL('../../../docs/object-vectors.json', import.meta.url), 'utf8'),
);

const hex = (bytes: Uint8Array) => Buffer.from(bytes).toString('hex');
const unhex = (text: string) => new Uint8Array(Buffer.from(text, 'hex'));

const BUILDERS: Record<string, (content: never) => unknown> = {
  null: () => null,
  boolean: (content) => content,
  integer: (content: string) => narrowed(BigInt(content)),
  float: Number,
  string: String,
  bytes: unhex,
  list: (content: Described[]) => content.map(build),
  set: (content: Described[]) => new Set(content.map(build)),
  map: (content: [Described, Described][]) => new Map(content.map(([key, value]) => [build(key), build(value)])),
  record: (content: Record<string, Described>) =>
    Object.fromEntries(Object.entries(content).map(([name, it]) => [name, build(it)])),
  uuid: (content) => new Uuid(content),
  instant: ({ seconds, nanos }: Time) => new Instant(Number(seconds), nanos),
  duration: ({ seconds, nanos }: Time) => new Duration(Number(seconds), nanos),
  decimal: (content) => new Decimal(content),
  ref: (content: KeyVector & { share: string; generation?: number }) =>
    new Ref(content.share, keyOf(content), content.generation),
};

function build(described: Described): unknown {
  const [kind, content] = Object.entries(described)[0]!;
  return BUILDERS[kind]!(content as never);
}

function keyOf({ collection, kind, key }: KeyVector): string {
  if (kind === 'counter' || kind === 'queue') return prefixOf(collection, Kind[kind]);
  if (kind === 'list') return `${prefixOf(collection, Kind.list)}v${key}`;
  const [, type, family] = /(.*)(Map|Set)/.exec(kind)!;
  const codec: KeyCodec<unknown> = KEY_CODECS[type === 'integer' ? 'bigint' : (type as keyof KeyTypes)];
  const toPart = (part: KeyPart) => (typeof part === 'object' ? new Uuid(part.uuid) : part);
  const value = Array.isArray(key) ? key.map(toPart) : type === 'integer' ? BigInt(key) : key;
  const stored = codec.encode(value);
  expect(codec.decode(stored)).toEqual(value);
  return prefixOf(collection, family === 'Map' ? codec.kinds.map : codec.kinds.set) + stored;
}

test.for(vectors.values)('the value $name has the bytes that Java gives it', (vector) => {
  // A negative zero is written as one only over one.
  const formsAt = () => (vector.name === 'negative zero' ? [keyOfBytes(unhex(vector.hex))] : []);
  expect(hex(encodeValue(build(vector.value), undefined, { formsAt, onRecord() {} }))).toBe(vector.hex);
  expect(decodeValue(unhex(vector.hex))).toStrictEqual(build(vector.value));
});

test.for(vectors.objects)('the object $name has the bytes that Java gives it', (vector) => {
  const value = '' in vector.fields ? build(vector.fields['']!) : build({ record: vector.fields });
  expect(hex(encodeObject(value))).toBe(vector.hex);
  expect(decodeObject(unhex(vector.hex))).toStrictEqual(value);
});

test.for(vectors.keys)('the $kind key $key has the bytes that Java gives it', (vector) => {
  expect(hex(bytesOfKey(keyOf(vector)))).toBe(vector.hex);
});

test('a value of an unknown kind is written back as it came', () => {
  const value = decodeValue(unhex('7f0102'));
  expect(value).toBeInstanceOf(Opaque);
  expect(hex(encodeValue(value))).toBe('7f0102');
});

test('what Java could not read is rejected', () => {
  expect(() => encodeValue(new URL('ws://a'))).toThrow('URL cannot be shared');
  expect(() => encodeValue(2n ** 63n)).toThrow(RangeError);
  expect(() => KEY_CODECS.integer.encode(1.5)).toThrow(RangeError);
});
