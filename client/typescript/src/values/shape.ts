import { type Key, keyOfText } from '../kernel/keys.js';
import type { Decimal, Duration, Instant, Ref, Uuid } from './types.js';

interface Scalars {
  string: string;
  number: number;
  integer: number;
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
 * A type as it is known at run time. It is the name of a scalar, an object with the shape of each field, `[shape]` for the elements of an
 * array or `Set` or the values of a `Map`, or `[keys, values]` for a `Map`. A scalar that may be missing ends in `?`, and any other is `optional`. A union is
 * `{ $type: { Member: fields } }`. `'any'` turns off all checks for its part.
 */
export type Shape<V> = unknown extends V
  ? AnyShape
  : 'any' | ShapeOf<NonNullable<V>, [V] extends [object | Scalar] ? false : true>;

export type AnyShape =
  | 'any'
  | keyof Scalars
  | `${keyof Scalars}?`
  | readonly [AnyShape]
  | readonly [AnyShape, AnyShape]
  | { readonly [name: string]: AnyShape };

type Scalar = Scalars[keyof Scalars];

type ShapeOf<V, MayBeMissing> = [V] extends [Scalar]
  ? Marked<{ [Name in keyof Scalars]: [V] extends [Scalars[Name]] ? Name : never }[keyof Scalars], MayBeMissing>
  : [V] extends [ReadonlyMap<infer MapKey, infer Element>]
    ? readonly [Shape<Element>] | readonly [Shape<MapKey>, Shape<Element>]
    : [V] extends [ReadonlySet<infer Element> | readonly (infer Element)[]]
      ? readonly [Shape<Element>]
      : { readonly [Name in NamesIn<V>]: Shape<FieldIn<V, Name>> } | UnionShape<V>;

type UnionShape<V> = [V] extends [{ readonly $type: infer Names extends string }]
  ? { readonly $type: { readonly [Name in Names]: MemberShape<V, Name> } }
  : never;

type MemberShape<V, Name> = V extends { readonly $type: infer Names }
  ? Name extends Names
    ? { readonly [Field in keyof V as Exclude<Field, '$type'>]-?: Shape<V[Field]> }
    : never
  : never;

type Marked<Name extends string, MayBeMissing> = MayBeMissing extends false ? Name : `${Name}?`;

type NamesIn<V> = V extends unknown ? keyof V : never;
type FieldIn<V, Name> = V extends unknown ? (Name extends keyof V ? V[Name] : undefined) : never;

/** The type that follows from a shape, as in `type Box = Shaped<typeof BOX>`. */
export type Shaped<S> = AnyShape extends S
  ? unknown
  : S extends 'any'
    ? unknown
    : S extends keyof Scalars
      ? Exclude<Scalars[S], Date>
      : S extends `${infer Name}?`
        ? Shaped<Name>
        : S extends readonly [infer Keys, infer Values]
          ? Map<Shaped<Keys>, Shaped<Values>>
          : S extends readonly [infer Element]
            ? Shaped<Element>[]
            : S extends { readonly $type: infer Members extends object }
              ? { [Name in keyof Members]: Flat<{ $type: Name } & ShapedRecord<Members[Name]>> }[keyof Members]
              : ShapedRecord<S>;

type ShapedRecord<S> = Flat<
  { -readonly [Name in Exclude<keyof S, OptionalIn<S>>]: Shaped<S[Name]> } & {
    -readonly [Name in OptionalIn<S>]?: Shaped<S[Name]> | null;
  }
>;

type OptionalIn<S> = { [Name in keyof S]: S[Name] extends `${string}?` | 'any' ? Name : never }[keyof S];
type Flat<T> = { [Name in keyof T]: T[Name] } & {};

/** The type of a collection's values once it has a shape: the one that was declared, or else the shape's own. */
export type ValueOf<V, S> = unknown extends V ? Shaped<S> : V;

/** What a value can be. */
export type ValueKind = Exclude<keyof Scalars, 'integer'> | 'collection' | 'record';

/** A shape that has been checked, with its fields' names as they are stored. */
export interface Layout {
  readonly kind: ValueKind | 'any';
  /** Whether it is a primitive without a `?`. */
  readonly isRequired?: boolean;
  /** Whether it is declared as one that may be missing. */
  readonly isOptional?: boolean;
  /** Whether it is a number that must be whole, as Java could not read a fraction as an `int` or a `long`. */
  readonly isInteger?: boolean;
  readonly element?: Layout;
  readonly key?: Layout | undefined;
  readonly fields?: ReadonlyMap<Key, Layout>;
  /** The names of those fields that are required. */
  readonly primitives?: readonly Key[];
  /** Is the same for all records that declare the same fields, and for all members of a union. */
  readonly signature?: string;
  /** A union's records, by their `$type`. Its own fields are only that one, and the scalars that all members declare alike. */
  readonly members?: ReadonlyMap<string, Layout> | undefined;
  /** Whether it is a union with members, or one of those. */
  readonly isOfUnion?: boolean;
  /** The `$type` of a union's member. Its fields have nothing to do with those of the same name in another. */
  readonly member?: string;
}

/** Names the record of a union's member. */
export const TYPE_FIELD = '$type';

export const ANY: Layout = { kind: 'any' };

const NAMES = [
  'any',
  'string',
  'number',
  'integer',
  'bigint',
  'boolean',
  'bytes',
  'uuid',
  'instant',
  'duration',
  'decimal',
  'ref',
] as const;

const PRIMITIVES = ['number', 'integer', 'bigint', 'boolean'] as const;

const signatureOf = (names: Iterable<Key>): string => [...names].sort().join('\0');

const OPTIONAL = Symbol.for('hawser.optional');

/** Declares that a nested record or collection may be missing, as `?` does for a scalar. */
export const optional = <const S extends object>(shape: S): S => ({ [OPTIONAL]: shape }) as S;

/** A shape may contain itself, through a getter. */
export function layoutOf(shape: unknown, begun = new Map<unknown, Layout>()): Layout {
  const kind = typeof shape === 'string' && NAMES.find((name) => name === shape || `${name}?` === shape);
  const isRequired = PRIMITIVES.some((name) => name === shape);
  const marks = { isRequired, isOptional: kind !== shape };
  if (kind) return kind === 'integer' ? { kind: 'number', isInteger: true, ...marks } : { kind, ...marks };
  if (OPTIONAL in Object(shape))
    return { ...layoutOf((shape as { [OPTIONAL]: unknown })[OPTIONAL], begun), isOptional: true };
  if (Array.isArray(shape) && (shape.length === 1 || shape.length === 2)) {
    const [element, key] = shape.map((part) => layoutOf(part, begun)).reverse();
    return { kind: 'collection', element: element!, key };
  }
  if (typeof shape !== 'object' || shape === null || Array.isArray(shape)) {
    throw new TypeError(
      `'${String(shape)}' is no shape. Give an object of shapes, an array of one shape, or one of: ${NAMES.join(', ')}.`,
    );
  }
  const known = begun.get(shape);
  if (known) return known;
  return isFields((shape as Record<string, unknown>)[TYPE_FIELD]) ? unionOf(shape, begun) : recordOf(shape, begun);
}

const isFields = (shape: unknown): shape is Record<string, unknown> =>
  typeof shape === 'object' && shape !== null && !Array.isArray(shape) && !(OPTIONAL in shape);

function unionOf(shape: object, begun: Map<unknown, Layout>): Layout {
  const shapes = Object.entries((shape as { $type: Record<string, Record<string, unknown>> }).$type);
  const isMember = (member: unknown) => isFields(member) && !(TYPE_FIELD in member);
  if (Object.keys(shape).length > 1 || shapes.length === 0 || !shapes.every(([, member]) => isMember(member)))
    throw new TypeError(`A union's shape has nothing but the fields of each member, as in ${UNION_EXAMPLE}.`);
  const signature = JSON.stringify(shapes.map(([name, member]) => [name, Object.keys(member).sort()]).sort());
  const withType = (fields: object) => ({
    ...recordOf({ ...fields, [TYPE_FIELD]: 'string' }, begun),
    signature,
    isOfUnion: true,
  });
  const common = Object.entries(shapes[0]![1]).filter(
    ([name, field]) => typeof field === 'string' && shapes.every(([, member]) => member[name] === field),
  );
  const members = new Map<string, Layout>();
  const layout = { ...withType(Object.fromEntries(common)), members };
  begun.set(shape, layout);
  for (const [name, member] of shapes) members.set(name, { ...withType(member), member: name });
  return layout;
}

export const UNION_EXAMPLE = "{ $type: { Lift: { crane: 'string' }, Pause: { minutes: 'number' } } }";

function recordOf(shape: object, begun: Map<unknown, Layout>): Layout {
  const signature = signatureOf(Object.keys(shape).map(keyOfText));
  const [fields, primitives] = [new Map<Key, Layout>(), [] as Key[]];
  const layout = { kind: 'record', fields, primitives, signature } as const;
  begun.set(shape, layout);
  for (const [name, field] of Object.entries(shape)) fields.set(keyOfText(name), layoutOf(field, begun));
  for (const [name, { isRequired }] of fields) if (isRequired) primitives.push(name);
  return layout;
}

/** Returns the layout of a union's record with this `$type`. Of a member that the union lacks, no field is known. */
export const layoutOfMember = (union: Layout, type: unknown): Layout =>
  union.members!.get(type as string) ?? {
    kind: 'record',
    fields: new Map(),
    signature: union.signature!,
    isOfUnion: true,
  };

/**
 * Tells whether the layout is that of a union whose shape lists the fields of all its members together. A stored record may then have one
 * that its own member lacks in this program.
 */
export const mixesMembers = ({ fields, isOfUnion }: Layout): boolean =>
  !isOfUnion && fields?.has(TYPE_FIELD) === true && fields.size > 1;

const HIDES_MEMBERS = new WeakMap<Layout, boolean>();

/** Tells whether a value of the layout can be or hold a record of a union that mixes its members. */
export function hidesMembers(layout: Layout): boolean {
  let hides = HIDES_MEMBERS.get(layout);
  if (hides === undefined) {
    const parts = new Set([layout]);
    for (const { element, key, fields, members } of parts)
      for (const part of [element, key, ...((members ?? fields)?.values() ?? [])]) if (part) parts.add(part);
    HIDES_MEMBERS.set(layout, (hides = [...parts].some(mixesMembers)));
  }
  return hides;
}

/** Returns what a shape calls a scalar. */
export const nameOf = ({ kind, isInteger }: Layout): string => (isInteger ? 'integer' : kind);

/** Tells whether a value of the layout can be or hold a record whose fields it names. */
export const holdsRecords = (layout: Layout | undefined): boolean =>
  layout !== undefined && (layout.kind === 'record' || holdsRecords(layout.element) || holdsRecords(layout.key));

export const layoutOfField = (record: Layout | undefined, name: Key): Layout | undefined =>
  record?.kind === 'any' ? record : record?.fields?.get(name);

export const layoutOfElement = (collection: Layout | undefined): Layout | undefined =>
  collection?.kind === 'any' ? collection : collection?.element;

export const layoutOfKey = (map: Layout | undefined): Layout | undefined => (map?.kind === 'any' ? map : map?.key);
