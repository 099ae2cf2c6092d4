import { type Fields, readFields } from '../kernel/fields.js';
import { type Key, textOfKey } from '../kernel/keys.js';
import { type Layout, nameOf, TYPE_FIELD } from './shape.js';
import { KINDS, Tag } from './tags.js';

/** What a missing number or boolean is read as, unless it is optional. Java leaves out an added field that has this value. */
export const ZEROS: Readonly<Partial<Record<Layout['kind'], unknown>>> = { number: 0, bigint: 0n, boolean: false };

export const isZero = (value: unknown): boolean => value === 0 || value === 0n || value === false;

/** Tells whether a guard that expects this encoded value passes on a missing field. */
export function isReadForMissing(value: Uint8Array, layout: Layout | undefined): boolean {
  if (layout?.kind === 'collection') return value.length === 1 && KINDS[value[0]!] === 'collection';
  if (!layout?.isRequired) return false;
  return layout.kind === 'boolean' ? value[0] === Tag.false : value[0] === Tag.integer && value[1] === 0;
}

/**
 * Words the first of these fields that a record lacks, while an unknown field may hold its value. Nothing stored tells a null from a field
 * that was renamed or is misspelt, so only a declaration excuses it.
 */
export function missingField(
  layout: Layout,
  fields: Fields,
  names: Iterable<Key> = layout.fields!.keys(),
): string | undefined {
  const unknown = [...fields].filter(([name]) => !layout.fields!.has(name));
  for (const name of unknown.length > 0 ? names : []) {
    const field = layout.fields!.get(name);
    if (!field || field.isOptional || fields.has(name)) continue;
    const others = unknown.filter(
      ([other, value]) => field.isRequired || (other !== TYPE_FIELD && mayHold(value, field)),
    );
    if (others.length === 0) continue;
    const declaration = field.fields || field.element ? 'optional(…)' : `'${nameOf(field)}?'`;
    return (
      `The record lacks '${textOfKey(name)}', and has ${others.map(([other]) => `'${textOfKey(other)}'`).join(', ')}, which the shape lacks. ` +
      `Correct the name in the shape, or if the field may be missing, declare it ${declaration}.`
    );
  }
  return undefined;
}

function mayHold(value: Uint8Array, { kind, fields }: Layout): boolean {
  if (KINDS[value[0]!] !== kind) return false;
  return !fields || [...readFields(value.subarray(1)).keys()].some((name) => fields.has(name));
}
