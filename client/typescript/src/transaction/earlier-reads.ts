import type { Key } from '../kernel/keys.js';
import { valueIn } from '../values/objects.js';
import type { Layout } from '../values/shape.js';
import { hasParts, Tag, topOf } from '../values/values.js';
import { walk } from '../values/walk.js';
import { entryOf, type RecordIn, valueOf } from './lost-fields.js';

/** That is about 10,000 small records. */
const MAX_WEIGHT = 2 << 20;
const WEIGHT_OF_AN_ENTRY = 128;

/** A field with fewer values may be a status, of which each has been met once. */
const MANY_VALUES = 8;

/** Where an object was read. */
export interface Source {
  readonly share: string;
  readonly collection: string;
  readonly key: Key;
  readonly layout: Layout | undefined;
}

export type ReadRecord = RecordIn<Source>;

interface Read {
  readonly source: Source;
  readonly object: Uint8Array;
  /** Is empty until it has been indexed. */
  readonly records: ReadRecord[];
}

/** The records in one place of the collections of one name: by field and by value, the latest last. */
type PlaceIndex = Map<Key, Map<string, Set<ReadRecord>>>;

/**
 * The objects that a connection has lately handed to its program, which may copy one in a later transaction. It only ever leads to a
 * refusal.
 *
 * A string or number does not show where it came from, so a copy is known by its values. Only those fields count in which the records
 * mostly differ, as containers do in their number and not in their status.
 */
export class EarlierReads {
  /** The last read of each key, the latest last. */
  readonly #reads = new Map<string, Read>();
  readonly #unindexed = new Set<Read>();
  readonly #places = new Map<string, PlaceIndex>();
  #weight = 0;

  note(source: Source, object: Uint8Array): void {
    const label = labelOf(source);
    const known = this.#reads.get(label);
    if (known?.object === object && known.source.layout === source.layout) {
      this.#reads.delete(label);
      this.#reads.set(label, known);
      return;
    }
    this.forget(source);
    if (this.#weight > MAX_WEIGHT) this.#forgetOldest();
    const read = { source, object, records: [] };
    this.#reads.set(label, read);
    this.#unindexed.add(read);
    this.#weight += weightOf(read);
  }

  forget(source: Pick<Source, 'share' | 'key'>): void {
    const read = this.#reads.get(labelOf(source));
    if (!read) return;
    this.#reads.delete(labelOf(source));
    this.#unindexed.delete(read);
    this.#weight -= weightOf(read);
    for (const record of read.records) this.#remove(record);
  }

  /** Returns the records of which a built one has the telling values. */
  originalsOf(built: RecordIn): ReadRecord[] {
    for (const read of this.#unindexed) this.#index(read);
    this.#unindexed.clear();
    return [...this.#places.values()].flatMap((place) => originalsIn(place, built));
  }

  /** It frees a quarter at once, since a map is slow to find its first entry after many deletes. */
  #forgetOldest(): void {
    for (const { source } of this.#reads.values()) {
      if (this.#weight < 0.75 * MAX_WEIGHT) return;
      this.forget(source);
    }
  }

  #index({ source, object, records }: Read): void {
    walk(valueIn(object), topOf(source.layout), (_, at, fields) => {
      if (!fields?.size || at.layout?.kind === 'any') return;
      const record = { site: source, at, fields };
      const place = entryOf(this.#places, placeOf(record), () => new Map());
      for (const name of fields.keys()) {
        const values = entryOf(place, name, () => new Map());
        entryOf(values, valueOf(record, name), () => new Set()).add(record);
      }
      records.push(record);
    });
  }

  #remove(record: ReadRecord): void {
    const place = this.#places.get(placeOf(record))!;
    for (const name of record.fields.keys()) {
      const [values, value] = [place.get(name)!, valueOf(record, name)];
      const holders = values.get(value)!;
      if (holders.delete(record) && holders.size === 0) values.delete(value);
      if (values.size === 0) place.delete(name);
    }
    if (place.size === 0) this.#places.delete(placeOf(record));
  }
}

export const labelOf = ({ share, key }: Pick<Source, 'share' | 'key'>): string => `${share}\0${key}`;
const placeOf = ({ site, at }: RecordIn): string => site.collection + at.path;
const weightOf = ({ object }: Read): number => object.length + WEIGHT_OF_AN_ENTRY;

function originalsIn(place: PlaceIndex, built: RecordIn): ReadRecord[] {
  const variety = (name: Key) => place.get(name)?.size ?? 0;
  const shared = [...built.fields.keys()].filter((name) => place.has(name));
  if (shared.length === 0) return [];
  const most = [...place.values()].reduce((highest, { size }) => Math.max(highest, size), 0);
  const telling = shared.filter((name) => 2 * variety(name) > most);
  // Numbers are often equal by chance, so they lead to an original only where no text can.
  const texts = telling.filter((name) => [Tag.string, Tag.uuid].some((tag) => tag === built.fields.get(name)![0]));
  const holdersOf = (name: Key) => place.get(name)!.get(valueOf(built, name));
  return (texts.length > 0 ? texts : telling).flatMap((name) => {
    const latest = [...(holdersOf(name) ?? [])].at(-1);
    if (!latest) return [];
    const agreeing = telling.filter((other) => holdersOf(other)?.has(latest));
    // A nested record may differ in just the fields that its copy has lost.
    const differing = telling.filter((other) => !agreeing.includes(other) && !hasParts(built.fields.get(other)!));
    return variety(name) >= MANY_VALUES || agreeing.length >= differing.length ? [latest] : [];
  });
}
