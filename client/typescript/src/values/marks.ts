import { type Fields, writeFields } from '../kernel/fields.js';
import { type Key, keyOfBytes } from '../kernel/keys.js';
import type { Layout } from './shape.js';

/**
 * A stored value that would not be written as it is stored, with the name of its field: a null, which to Java can differ from a missing
 * field, a negative zero, or a decimal that is read as a number.
 */
export type StoredForm = readonly [name: Key, stored: Key];

/** A stored record that has unknown fields, which are those that its shape lacks. */
export interface Origin {
  /** The share and key of its object. */
  readonly place: string;
  /** All its fields, encoded. */
  readonly record: Key;
  readonly unknown: Key;
}

/** What a record that was read knows of itself. It is frozen, because Vue wraps no frozen object and so leaves it as it is. */
export interface Mark {
  /** The signature of its shape, if that was outdated. */
  readonly signature?: string;
  readonly origin?: Origin | undefined;
}

/** The stored forms of a record, and the member of a union that it was read as. */
interface Forms {
  readonly all: readonly StoredForm[];
  readonly member: string | undefined;
}

const READ = Symbol.for('hawser.read');
const FORMS = Symbol.for('hawser.forms');
const NEW = Symbol.for('hawser.new');
export const NO_FORMS: readonly StoredForm[] = Object.freeze([]);
const PLAIN: Mark = Object.freeze({});

export type PlainRecord = Record<string, unknown> & {
  readonly [READ]?: Mark;
  readonly [FORMS]?: Forms;
  readonly [NEW]?: true;
};

/** By the signature of each outdated shape, the first record with unknown fields that this process has met of it. It only grows. */
export const OUTDATED = new Map<string | undefined, Omit<Origin, 'record'>>();

export const markOf = (record: PlainRecord): Mark | undefined => record[READ];
export const isNew = (value: object): boolean => (value as PlainRecord)[NEW] === true;
export const placeOf = (share: string, key: Key): string => `${share}\0${key}`;

/** Returns the stored forms of a record that is written in this layout. A union's member lends none to another. */
export function formsOf(record: PlainRecord, layout: Layout | undefined): readonly StoredForm[] {
  const forms = record[FORMS];
  if (!forms) return NO_FORMS;
  const isOtherMember = forms.member !== undefined && layout?.member !== undefined && forms.member !== layout.member;
  return isOtherMember ? NO_FORMS : forms.all;
}

/** Returns nothing if the record has no unknown fields. Otherwise its shape is outdated from now on. */
export function meetRecord(fields: Fields, layout: Layout | undefined, place: string): Origin | undefined {
  const unknown = new Map([...fields].filter(([name]) => !layout?.fields?.has(name)));
  if (unknown.size === 0) return undefined;
  const met = { place, unknown: keyOfBytes(writeFields(unknown)) };
  if (layout?.fields && !OUTDATED.has(layout.signature)) OUTDATED.set(layout.signature, met);
  return Object.freeze({ ...met, record: keyOfBytes(writeFields(fields)) });
}

/**
 * Marks a record as read. A spread takes the mark along only once the shape is outdated, which is when it needs it. With a shape, it always
 * takes the stored forms along. So in a program of one version, records without those compare and print like any plain object.
 */
export function marked(
  record: PlainRecord,
  layout: Layout | undefined,
  forms: StoredForm[],
  origin?: Origin,
): PlainRecord {
  const enumerable = OUTDATED.size > 0 && OUTDATED.has(layout?.signature);
  const value = enumerable ? Object.freeze({ signature: layout!.signature, origin }) : PLAIN;
  if (forms.length > 0)
    Object.defineProperty(record, FORMS, {
      value: Object.freeze({ all: Object.freeze(forms), member: layout?.member }),
      enumerable: layout?.fields !== undefined,
      writable: true,
      configurable: true,
    });
  return Object.defineProperty(record, READ, { value, enumerable, writable: true, configurable: true });
}

/** Reads again if a shape turns out to be outdated, since the records before that one got no mark that a spread takes along. */
export function markingAll<T>(read: () => T): T {
  const before = OUTDATED.size;
  const value = read();
  return OUTDATED.size === before ? value : read();
}

/**
 * Declares that a record which you have built is a copy of no stored one, and returns it as a new object. That can be stored even after
 * the process has met fields that its shape lacks. This does not cover the records inside it.
 */
export function asNew<T extends object>(record: T): T {
  const prototype = Object.getPrototypeOf(record) as object | null;
  if (prototype !== null && Object.getPrototypeOf(prototype) !== null)
    throw new TypeError('asNew takes a plain object. In an array, a set or a map, pass it each new record.');
  return Object.create(prototype, { ...Object.getOwnPropertyDescriptors(record), [NEW]: { value: true } }) as T;
}
