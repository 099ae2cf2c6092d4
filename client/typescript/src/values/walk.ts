import type { Fields } from '../kernel/fields.js';
import { Reader } from '../kernel/reader.js';
import { atElement, atField, atKey, fieldsIn, hasParts, KINDS, type Position, Tag } from './values.js';

/** Visits an encoded value and all its parts. */
export function walk(
  value: Uint8Array,
  at: Position,
  visit: (part: Uint8Array, at: Position, fields?: Fields) => void,
): void {
  if (!hasParts(value)) return visit(value, at);
  const [fields, parts] = contentsOf(value);
  visit(value, at, fields);
  fields?.forEach((field, name) => walk(field, atField(at, name), visit));
  parts?.forEach((part, i) => walk(part, value[0] === Tag.map && i % 2 === 0 ? atKey(at) : atElement(at), visit));
}

/** Damaged bytes have no contents, so that their object can still be replaced or deleted. */
function contentsOf(value: Uint8Array): [Fields?, Uint8Array[]?] {
  try {
    return KINDS[value[0]!] === 'collection'
      ? [undefined, new Reader(value.subarray(1)).all((part) => part.bytes())]
      : [fieldsIn(value)];
  } catch {
    return [];
  }
}
