import { type Key, sameBytes } from './keys.js';
import { Reader } from './reader.js';
import { Writer } from './writer.js';

/** The fields of an object or a patch, by the bytes of their names. In a patch, an empty value means "no such field". */
export type Fields = Map<Key, Uint8Array>;

export const MAX_OBJECT_BYTES = 1 << 20;
export const NO_BYTES = new Uint8Array(0);

const COUNTER_FIELD = '#';

export function readFields(object: Uint8Array = NO_BYTES): Fields {
  return new Map(new Reader(object).all((input) => [input.key(), input.bytes()]));
}

export function writeFields(fields: Fields): Uint8Array {
  const out = new Writer();
  for (const name of [...fields.keys()].sort()) out.key(name).bytes(fields.get(name)!);
  return out.finish();
}

/** Without names, it returns the whole object. */
export const onlyFields = (object: Uint8Array, names: readonly Key[] | undefined): Uint8Array =>
  names ? writeFields(new Map([...readFields(object)].filter(([name]) => names.includes(name)))) : object;

export function patched(object: Uint8Array | undefined, patch: Uint8Array): Uint8Array {
  const fields = readFields(object);
  for (const [name, value] of readFields(patch)) {
    if (value.length === 0) fields.delete(name);
    else fields.set(name, value);
  }
  return writeFields(fields);
}

const STORED_NULL = Uint8Array.of(0);

/** An empty value is expected of a field that is missing or null. */
export function matches(object: Uint8Array | undefined, expected: Uint8Array): boolean {
  if (!object) return false;
  const fields = readFields(object);
  return [...readFields(expected)].every(([name, value]) => {
    const actual = fields.get(name) ?? NO_BYTES;
    return sameBytes(actual, value) || (value.length === 0 && sameBytes(actual, STORED_NULL));
  });
}

export function countIn(object: Uint8Array | undefined): bigint {
  const [name, count] = readFields(object).entries().next().value ?? [];
  return name === COUNTER_FIELD && count?.length === 8 ? new Reader(count).i64() : 0n;
}

export function counterHolding(count: bigint): Uint8Array {
  return writeFields(new Map([[COUNTER_FIELD, new Writer().i64(count).finish()]]));
}
