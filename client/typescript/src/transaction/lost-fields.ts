import type { Fields } from '../kernel/fields.js';
import { type Key, keyOfBytes, sameBytes } from '../kernel/keys.js';
import { Kind, splitKey } from '../values/collection-keys.js';
import { signatureOf } from '../values/shape.js';
import { type Position, Tag, TYPE_FIELD } from '../values/values.js';
import type { Site } from './edits.js';

interface RecordAt {
  readonly site: Site;
  readonly at: Position;
  readonly fields: Fields;
}

/** A stored record, at any depth, that a run has read, replaced or deleted. */
export interface MetRecord extends RecordAt {
  readonly isRemoved: boolean;
  /** Whether the run had written its key before. */
  readonly isOwn: boolean;
}

export interface WrittenRecord extends RecordAt {
  readonly isBuilt: boolean;
  /** Its properties, with those that are null or undefined. */
  readonly names: ReadonlySet<Key>;
  readonly omittedNulls: readonly Key[];
}

interface Loss {
  readonly from: MetRecord;
  readonly to: WrittenRecord;
  readonly name: Key;
}

/**
 * Finds a field that a run could lose: one that is at risk in a record that it has met, and is missing from a record that it has built,
 * which may be of the same type. With a shape, the fields at risk are those that the shape lacks. Without one, all are.
 */
export function findLoss(met: readonly MetRecord[], written: readonly WrittenRecord[]): Loss | undefined {
  const built = grouped(
    written.filter(({ isBuilt, at }) => isBuilt && at.layout?.kind !== 'any'),
    sortOfBuilt,
  );
  if (built.length === 0) return undefined;
  let places: Places | undefined;
  for (const originals of grouped(
    met.filter(({ at }) => at.layout?.kind !== 'any'),
    sortOfMet,
  )) {
    const from = originals[0]!;
    const atRisk = [...from.fields.keys()].filter((name) => !from.at.layout?.fields?.has(name));
    for (const copies of built) {
      const to = copies[0]!;
      const names = atRisk.filter((name) => lacks(to, from, name));
      if (names.length === 0 || !mayBeOfOneType(from, to)) continue;
      if (from.at.layout) return { from, to, name: names[0]! };
      const loss = lossWithoutShape(originals, copies, names, (places ??= new Places(met, written)));
      if (loss) return loss;
    }
  }
  return undefined;
}

/**
 * The built records lack these fields of the originals. That is a loss unless the fields stay in their places, and each built record is
 * shown to be no copy: it is an edit of another record, or it has a field of its own and none of their values. A line in a log may have those
 * that an edit leaves in place.
 */
function lossWithoutShape(
  originals: readonly MetRecord[],
  built: readonly WrittenRecord[],
  names: readonly Key[],
  places: Places,
): Loss | undefined {
  const [first, sample] = [originals[0]!, built[0]!];
  const isAlike = isInSamePlace(first, sample) || [...sample.fields.keys()].every((name) => first.fields.has(name));
  const isLine = !isAlike && splitKey(sample.site.key)?.kind === Kind.queue;
  // These are the values that would give a copy away, each with a record that has it.
  const telling = new Map<string, Omit<Loss, 'to'>>();
  for (const from of originals) {
    const vanished = names.find((name) => places.hasLostField(from, name));
    if (vanished !== undefined) return { from, to: sample, name: vanished };
    const changed = names.find((name) => places.hasLostValue(from, name));
    for (const name of sample.fields.keys()) {
      if (!from.fields.has(name)) continue;
      if (isLine && places.isEdited(from) && (changed === undefined || !places.hasLostValue(from, name))) continue;
      if (changed !== undefined || !places.isOwnValue(from, name))
        telling.set(valueOf(from, name), { from, name: changed ?? names[0]! });
    }
  }
  for (const to of built) {
    const taken = places.newValuesOf(to);
    if (isAlike && taken.length === to.fields.size) return { from: first, to, name: names[0]! };
    const source = taken.find((value) => telling.has(value));
    if (source) return { ...telling.get(source)!, to };
  }
  return undefined;
}

/** A large run meets and builds many records, but few that differ in more than their values. */
function grouped<R>(records: readonly R[], sortOf: (record: R) => unknown[]): R[][] {
  if (records.length <= 1) return records.map((record) => [record]);
  const groups = new Map<string, R[]>();
  for (const record of records) entryOf(groups, JSON.stringify(sortOf(record)), () => []).push(record);
  return [...groups.values()];
}

const sortOf = ({ site, at, fields }: RecordAt): unknown[] => [
  site.collection,
  at.path,
  at.layout?.kind,
  at.layout?.signature,
  signatureOf(fields.keys()),
  fields.get(TYPE_FIELD)?.join(),
];
const sortOfBuilt = (record: WrittenRecord) => [
  ...sortOf(record),
  splitKey(record.site.key)?.kind,
  signatureOf(record.names),
  record.omittedNulls,
];
const sortOfMet = (record: MetRecord) => [
  ...sortOf(record),
  [...record.fields.keys()].filter((name) => record.fields.get(name)![0] === Tag.null),
];

function lacks(built: WrittenRecord, met: MetRecord, name: Key): boolean {
  if (built.at.layout?.fields?.has(name)) return false;
  return !built.names.has(name) || (met.fields.get(name)![0] === Tag.null && built.omittedNulls.includes(name));
}

/** Says no only for records that cannot be two versions of one thing. */
function mayBeOfOneType(met: MetRecord, built: WrittenRecord): boolean {
  const [metChoice, builtChoice] = [met.fields.get(TYPE_FIELD), built.fields.get(TYPE_FIELD)];
  if (metChoice && builtChoice && !sameBytes(metChoice, builtChoice)) return false;
  if (isInSamePlace(met, built)) return true;
  if (met.at.layout && built.at.layout) return met.at.layout.signature === built.at.layout.signature;
  const shared = [...built.fields.keys()].filter((name) => met.fields.has(name)).length;
  // An order and its lines may both have an id.
  const isNested = holdsPlaceOf(met, built) || holdsPlaceOf(built, met);
  return shared > 0 && (shared === built.fields.size || !isNested);
}

const isInSamePlace = (a: RecordAt, b: RecordAt): boolean =>
  a.site.collection === b.site.collection && a.at.path === b.at.path;

const holdsPlaceOf = (outer: RecordAt, inner: RecordAt): boolean =>
  [...outer.fields.keys()].some((name) => `${inner.at.path}/`.startsWith(`${outer.at.path}/${name}/`));

/** Compares what a run's writes remove with what they leave in the same places. */
class Places {
  /** How many more records have a field, or a field with a certain value, than before. */
  readonly #gains = new Map<Site, Map<string, number>>();
  /** The values that were removed, by path and by the names of their records' fields. */
  readonly #removed = new Map<Site, Map<string, Map<string, { names: Key[]; values: Set<string> }>>>();
  readonly #written = new Map<string, Set<string>>();
  readonly #stored: ReadonlySet<string>;

  constructor(met: readonly MetRecord[], written: readonly WrittenRecord[]) {
    this.#stored = new Set(met.filter(({ isOwn }) => !isOwn).flatMap(valuesOf));
    const others = new Set(met.filter(({ isRemoved, isOwn }) => !isRemoved && !isOwn).map(contentOf));
    for (const record of met.filter(({ isRemoved }) => isRemoved)) {
      others.delete(contentOf(record));
      const [names, values] = [[...record.fields.keys()], valuesOf(record)];
      this.#count(record, [...names, ...values], -1);
      const paths = entryOf(this.#removed, record.site, () => new Map());
      const sorts = entryOf(paths, record.at.path, () => new Map());
      const sort = entryOf(sorts, signatureOf(names), () => ({ names, values: new Set<string>() }));
      for (const value of values) sort.values.add(value);
    }
    for (const record of written) {
      const values = valuesOf(record);
      for (const value of values) entryOf(this.#written, placeOf(record), () => new Set()).add(value);
      if (others.size === 0 || !others.has(contentOf(record))) this.#count(record, [...record.names, ...values], 1);
    }
  }

  /**
   * A field stays if the write that replaces its record names it, once for each record that had it. It does not matter that it turns up
   * elsewhere, as that may be in an archive. Nor does it stay in an exact copy of another record.
   */
  hasLostField(record: MetRecord, name: Key): boolean {
    return this.#hasLost(record, name);
  }

  hasLostValue(record: MetRecord, name: Key): boolean {
    return record.isRemoved && this.#hasLost(record, valueOf(record, name));
  }

  isEdited(record: MetRecord): boolean {
    return this.#written.has(placeOf(record));
  }

  /** A run may give one new value to many records, and read one of them again. That makes none a copy. */
  isOwnValue(record: MetRecord, name: Key): boolean {
    const value = valueOf(record, name);
    return record.isOwn && !this.#stored.has(value) && this.#written.get(placeOf(record))?.has(value) === true;
  }

  /** Returns a record's values, without those that it has from a record which it replaces and whose fields it all names. */
  newValuesOf(record: WrittenRecord): string[] {
    const sorts = this.#removed.get(record.site)?.get(record.at.path)?.values() ?? [];
    const edited = [...sorts].filter(({ names }) => names.every((name) => record.names.has(name)));
    return valuesOf(record).filter((value) => !edited.some(({ values }) => values.has(value)));
  }

  #hasLost({ site, at, isRemoved }: MetRecord, part: string): boolean {
    return isRemoved && this.#gains.get(site)!.get(`${at.path}/${part}`)! < 0;
  }

  #count({ site, at }: RecordAt, parts: readonly string[], change: number): void {
    const gains = entryOf(this.#gains, site, () => new Map());
    for (const place of parts.map((part) => `${at.path}/${part}`)) gains.set(place, (gains.get(place) ?? 0) + change);
  }
}

const placeOf = ({ site, at }: RecordAt): string => `${site.reader.base.id}/${site.key}${at.path}`;

/** Names a field with its value. The separator is no byte, so no name holds it. */
const valueOf = ({ fields }: RecordAt, name: Key): string => `${name}\u0100${keyOfBytes(fields.get(name)!)}`;
const valuesOf = (record: RecordAt): string[] => Array.from(record.fields.keys(), (name) => valueOf(record, name));
const contentOf = (record: RecordAt): string => JSON.stringify(valuesOf(record).sort());

export function entryOf<K, V>(map: Map<K, V>, key: K, create: () => NoInfer<V>): V {
  let value = map.get(key);
  if (value === undefined) map.set(key, (value = create()));
  return value;
}
