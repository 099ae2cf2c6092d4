import { type Key, keyOfText } from '../kernel/keys.js';
import type { Decimal, Duration, Instant, Ref, Uuid } from './types.js';

interface Scalars {
  string: string;
  number: number;
  bigint: bigint;
  boolean: boolean;
  bytes: Uint8Array;
  uuid: Uuid;
  instant: Instant | Date;
  duration: Duration;
  decimal: Decimal;
  ref: Ref;
}

/**
 * A type as it is known at run time. It is the name of a scalar, an object with the shape of each field, or `[shape]` for the elements of
 * an array or `Set` or the values of a `Map`. A union lists the fields of all its members. `'any'` turns off all checks for its part.
 */
export type Shape<V> = unknown extends V ? AnyShape : 'any' | ShapeOf<NonNullable<V>>;

export type AnyShape = 'any' | keyof Scalars | readonly [AnyShape] | { readonly [name: string]: AnyShape };

type ShapeOf<V> = [V] extends [Scalars[keyof Scalars]]
  ? { [Name in keyof Scalars]: [V] extends [Scalars[Name]] ? Name : never }[keyof Scalars]
  : [V] extends [ReadonlyMap<unknown, infer Element> | ReadonlySet<infer Element> | readonly (infer Element)[]]
    ? readonly [Shape<Element>]
    : { readonly [Name in NamesIn<V>]: Shape<FieldIn<V, Name>> };

type NamesIn<V> = V extends unknown ? keyof V : never;
type FieldIn<V, Name> = V extends unknown ? (Name extends keyof V ? V[Name] : never) : never;

/** What a value can be. */
export type ValueKind = keyof Scalars | 'collection' | 'record';

/** A shape that has been checked, with its fields' names as they are stored. */
export interface Layout {
  readonly kind: ValueKind | 'any';
  readonly element?: Layout;
  readonly fields?: ReadonlyMap<Key, Layout>;
  /** Is the same for all records that declare the same fields. */
  readonly signature?: string;
}

const NAMES = [
  'any',
  'string',
  'number',
  'bigint',
  'boolean',
  'bytes',
  'uuid',
  'instant',
  'duration',
  'decimal',
  'ref',
] as const;

export const signatureOf = (names: Iterable<Key>): string => [...names].sort().join('\0');

/** A shape may contain itself, through a getter. */
export function layoutOf(shape: unknown, begun = new Map<unknown, Layout>()): Layout {
  const kind = NAMES.find((name) => name === shape);
  if (kind) return { kind };
  if (Array.isArray(shape) && shape.length === 1) return { kind: 'collection', element: layoutOf(shape[0], begun) };
  if (typeof shape !== 'object' || shape === null || Array.isArray(shape)) {
    throw new TypeError(
      `'${String(shape)}' is no shape. Give an object of shapes, an array of one shape, or one of: ${NAMES.join(', ')}.`,
    );
  }
  const known = begun.get(shape);
  if (known) return known;
  const fields = new Map<Key, Layout>();
  const layout = { kind: 'record', fields, signature: signatureOf(Object.keys(shape).map(keyOfText)) } as const;
  begun.set(shape, layout);
  for (const [name, field] of Object.entries(shape)) fields.set(keyOfText(name), layoutOf(field, begun));
  return layout;
}

/** Returns the signatures of the records that values of these layouts can be or hold. */
export function signaturesIn(layouts: readonly (Layout | undefined)[]): string[] {
  const all = new Set(layouts);
  for (const layout of all) [layout?.element, ...(layout?.fields?.values() ?? [])].forEach((part) => all.add(part));
  return [...all].flatMap((layout) => layout?.signature ?? []);
}

export const layoutOfField = (record: Layout | undefined, name: Key): Layout | undefined =>
  record?.kind === 'any' ? record : record?.fields?.get(name);

export const layoutOfElement = (collection: Layout | undefined): Layout | undefined =>
  collection?.kind === 'any' ? collection : collection?.element;

/** A map's keys have no shape. */
export const layoutOfKey = (map: Layout | undefined): Layout | undefined => (map?.kind === 'any' ? map : undefined);
