// Optional fields stand before their message, each with a tag and a length. See "Optional fields" in docs/wire-format.md.
import { Reader } from '../kernel/reader.js';
import { Writer } from '../kernel/writer.js';

const MARK = 255;

type Fields = ReadonlyMap<number, Uint8Array> | undefined;

/** Reads the optional fields of the next message, if it has any. */
export function read(input: Reader): Fields {
  if (input.peek() !== MARK) return undefined;
  input.byte();
  return new Map(new Reader(input.bytes()).all((field) => [field.varint(), field.bytes()] as const));
}

export function get<T>(fields: Fields, tag: number, readValue: (input: Reader) => T): T | undefined {
  const value = fields?.get(tag);
  return value && readValue(new Reader(value));
}

/** Takes each tag, in rising order, with what writes its value if it has one. */
export function write(out: Writer, fields: readonly [number, ((out: Writer) => unknown) | undefined][]): void {
  let gathered: Writer | undefined;
  for (const [tag, writeValue] of fields) {
    if (!writeValue) continue;
    const value = new Writer();
    writeValue(value);
    (gathered ??= new Writer()).varint(tag).bytes(value.finish());
  }
  if (gathered) out.byte(MARK).bytes(gathered.finish());
}
