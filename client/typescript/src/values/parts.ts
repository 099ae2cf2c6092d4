import type { Fields } from '../kernel/fields.js';
import { type Key, textOfKey } from '../kernel/keys.js';
import { Reader } from '../kernel/reader.js';
import { layoutOfMember, TYPE_FIELD } from './shape.js';
import {
  atElement,
  atField,
  atKey,
  decodeValue,
  fieldsIn,
  hasParts,
  KINDS,
  memberNameIn,
  type Position,
  Tag,
} from './values.js';

/** Damaged bytes have no contents, so that their object can still be replaced or deleted. */
export function contentsOf(value: Uint8Array): [Fields?, Uint8Array[]?] {
  try {
    return KINDS[value[0]!] === 'collection'
      ? [undefined, new Reader(value.subarray(1)).all((part) => part.bytes())]
      : [fieldsIn(value)];
  } catch {
    return [];
  }
}

/** Visits an encoded value and all its parts. */
export function walk(
  value: Uint8Array,
  at: Position,
  visit: (part: Uint8Array, at: Position, fields?: Fields) => void,
): void {
  if (!hasParts(value)) return visit(value, at);
  const [fields, parts] = contentsOf(value);
  if (fields && at.layout?.members) at = { ...at, layout: layoutOfMember(at.layout, memberNameIn(fields)) };
  visit(value, at, fields);
  fields?.forEach((field, name) => walk(field, atField(at, name), visit));
  parts?.forEach((part, i) => walk(part, value[0] === Tag.map && i % 2 === 0 ? atKey(at) : atElement(at), visit));
}

/** Returns the source text of a shape that fits some encoded values. Text counts only if nothing else is there, as JSON makes text of much. */
export function describeShape(values: readonly Uint8Array[]): string {
  const kinds = new Set(values.flatMap((value) => KINDS[value[0]!] ?? []));
  if (['uuid', 'instant', 'duration', 'decimal'].some((kind) => kinds.has(kind as never))) kinds.delete('string');
  const [kind] = kinds;
  if (kinds.size !== 1) return "'any'";
  if (kind === 'record') {
    const records = values.flatMap((value) => contentsOf(value)[0] ?? []);
    const types = [...new Set(records.map(memberNameIn))];
    if (types.length === 0 || types.includes(undefined)) return describeRecords(records);
    const members = types.map((type) => {
      const ofType = records.filter((record) => memberNameIn(record) === type);
      return `${asProperty(type!)}: ${describeRecords(ofType, TYPE_FIELD)}`;
    });
    return `{ ${TYPE_FIELD}: { ${members.join(', ')} } }`;
  }
  if (kind === 'collection') {
    const partsOf = (areKeys: boolean) =>
      values.flatMap((value) =>
        (contentsOf(value)[1] ?? []).filter((_, i) => areKeys === (value[0] === Tag.map && i % 2 === 0)),
      );
    const keys = partsOf(true);
    return `[${keys.length > 0 ? `${describeShape(keys)}, ` : ''}${describeShape(partsOf(false))}]`;
  }
  return values.some((value) => value[0] === Tag.integer && typeof decodeValue(value) === 'bigint')
    ? "'bigint'"
    : `'${kind}'`;
}

function describeRecords(records: readonly Fields[], leftOut?: Key): string {
  const names = [...new Set(records.flatMap((record) => [...record.keys()]))].filter((name) => name !== leftOut);
  const fields = names.map((name) => {
    const found = records.flatMap((record) => record.get(name) ?? []);
    const shape = describeShape(found);
    const isOptional = found.length < records.length && shape !== "'any'";
    return `${asProperty(textOfKey(name))}: ${isOptional ? shape.replace(/'$/, "?'") : shape}`;
  });
  return `{ ${fields.join(', ')} }`;
}

const asProperty = (name: string): string => (/^[a-z_$][\w$]*$/i.test(name) ? name : JSON.stringify(name));
