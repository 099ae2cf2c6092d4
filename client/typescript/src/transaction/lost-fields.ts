import type { Fields } from '../kernel/fields.js';
import { type Key, keyOfBytes, sameBytes } from '../kernel/keys.js';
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

/**
 * Finds a field that a run could lose: one that is at risk in a record that it has met, and is missing from a record that it has built,
 * which may be of the same type. It never asks which record was built from which.
 *
 * With a shape, the fields at risk are those that the shape lacks. Without one, no field is known to be known, so they are those
 * that leave their places.
 */
export function findLoss(
  met: readonly MetRecord[],
  written: readonly WrittenRecord[],
): { from: MetRecord; to: WrittenRecord; name: Key } | undefined {
  const built = oneOfEachSort(written.filter(({ isBuilt, at }) => isBuilt && at.layout?.kind !== 'any'));
  if (built.length === 0) return undefined;
  const lacking = (from: MetRecord, name: Key) => built.find((to) => lacks(to, from, name) && mayBeOfOneType(from, to));
  let vanished: Map<MetRecord, Key[]> | undefined;
  for (const from of met) {
    const { layout } = from.at;
    if (layout ? layout.kind === 'any' : !from.isRemoved) continue;
    for (const name of from.fields.keys()) {
      const to = layout?.fields?.has(name) ? undefined : lacking(from, name);
      if (to && (layout || (vanished ??= vanishedFields(met, written)).get(from)?.includes(name)))
        return { from, to, name };
    }
  }
  return undefined;
}

/** A large run builds many records, but few that differ in anything that matters here. */
function oneOfEachSort(records: readonly WrittenRecord[]): WrittenRecord[] {
  if (records.length <= 1) return [...records];
  const sortOf = ({ site, at, fields, names, omittedNulls }: WrittenRecord) =>
    JSON.stringify([
      site.collection,
      at.path,
      at.layout?.signature,
      signatureOf(names),
      omittedNulls,
      fields.get(TYPE_FIELD)?.join(),
    ]);
  return [...new Map(records.map((record) => [sortOf(record), record])).values()];
}

function lacks(built: WrittenRecord, met: MetRecord, name: Key): boolean {
  if (built.at.layout?.fields?.has(name)) return false;
  return !built.names.has(name) || (met.fields.get(name)![0] === Tag.null && built.omittedNulls.includes(name));
}

/** Says no only for records that cannot be two versions of one thing. */
function mayBeOfOneType(met: MetRecord, built: WrittenRecord): boolean {
  const [metChoice, builtChoice] = [met.fields.get(TYPE_FIELD), built.fields.get(TYPE_FIELD)];
  if (metChoice && builtChoice && !sameBytes(metChoice, builtChoice)) return false;
  if (met.site.collection === built.site.collection && met.at.path === built.at.path) return true;
  if (met.at.layout && built.at.layout) return met.at.layout.signature === built.at.layout.signature;
  const shared = [...built.fields.keys()].filter((name) => met.fields.has(name)).length;
  // An order and its lines may both have an id.
  const isNested = holdsPlaceOf(met, built) || holdsPlaceOf(built, met);
  return shared > 0 && (shared === built.fields.size || !isNested);
}

const holdsPlaceOf = (outer: RecordAt, inner: RecordAt): boolean =>
  [...outer.fields.keys()].some((name) => `${inner.at.path}/`.startsWith(`${outer.at.path}/${name}/`));

/**
 * Returns the fields that leave their places. A field stays if the write that replaces its record names it, once for each record that had
 * it. It does not matter that it turns up elsewhere, as that may be in an archive. Nor does it stay in an exact copy of another record.
 */
function vanishedFields(met: readonly MetRecord[], written: readonly WrittenRecord[]): Map<MetRecord, Key[]> {
  const removed = met.filter(({ isRemoved }) => isRemoved);
  const others = new Set(met.filter(({ isRemoved, isOwn }) => !isRemoved && !isOwn).map(contentOf));
  for (const record of removed) others.delete(contentOf(record));

  const named = new Map<Site, Map<string, number>>();
  const count = ({ site, at }: RecordAt, name: Key, change: number) => {
    const [counts, place] = [named.get(site) ?? new Map<string, number>(), `${at.path}/${name}`];
    named.set(site, counts.set(place, (counts.get(place) ?? 0) + change));
    return counts.get(place)!;
  };
  for (const record of written) {
    if (others.size === 0 || !others.has(contentOf(record))) record.names.forEach((name) => count(record, name, 1));
  }
  return new Map(
    removed.map((record) => [record, [...record.fields.keys()].filter((name) => count(record, name, -1) < 0)]),
  );
}

const contentOf = ({ fields }: RecordAt): string =>
  JSON.stringify([...fields].map(([name, value]) => name + keyOfBytes(value)).sort());
