import { type Fields, writeFields } from '../kernel/fields.js';
import { keyOfBytes } from '../kernel/keys.js';
import { Writer } from '../kernel/writer.js';
import { PLAIN_FIELD, valueIn } from './objects.js';
import { contentsOf } from './parts.js';
import { hasParts, Tag } from './values.js';

/** What JSON makes of the values that it cannot hold. */
export const JSON_FORMS = new Map<number | undefined, number>([
  ...[Tag.uuid, Tag.instant, Tag.duration, Tag.decimal].map((tag) => [tag, Tag.string] as const),
  ...[Tag.bytes, Tag.set, Tag.map].map((tag) => [tag, Tag.record] as const),
]);

const TIME = /^([+-]?\d{4,6}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d+)?Z|PT-?\d+(\.\d+)?S( since 1970)?)$/;
const LONGEST_TIME = 48;

/** Tells whether an encoded value is the text that JSON makes of an instant, a date or a duration. */
export const spellsTime = (value: Uint8Array): boolean =>
  value[0] === Tag.string && value.length <= LONGEST_TIME && TIME.test(keyOfBytes(value.subarray(1)));

/** Returns those fields of an object that lead to lists, or to values which JSON cannot hold, with only the tags of such values. */
export function typesOf(object: Uint8Array | undefined): Uint8Array {
  if (!object) return new Uint8Array();
  const value = valueIn(object);
  return typedFields(contentsOf(value)[0] ?? new Map([[PLAIN_FIELD, value]]));
}

function typedFields(fields: Fields): Uint8Array {
  const parts = Array.from(fields, ([name, value]) => [name, typedPart(value)] as const);
  return writeFields(new Map(parts.filter(([, part]) => part.length > 0)));
}

/** Returns no bytes if there is none. */
function typedPart(value: Uint8Array): Uint8Array {
  if (!hasParts(value)) return value.subarray(0, JSON_FORMS.has(value[0]) ? 1 : 0);
  const [fields, elements = []] = contentsOf(value);
  const out = new Writer().raw(value.subarray(0, 1));
  if (fields) out.raw(typedFields(fields));
  const distinct = new Map(elements.map(typedPart).map((part) => [keyOfBytes(part), part]));
  for (const part of distinct.values()) if (part.length > 0) out.bytes(part);
  const part = out.finish();
  return part.length > 1 || !fields ? part : new Uint8Array();
}
