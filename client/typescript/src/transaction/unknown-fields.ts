import { type Fields, readFields } from '../kernel/fields.js';
import { bytesOfKey, type Key, sameBytes, textOfKey, withPrefix } from '../kernel/keys.js';
import { entryOf } from '../kernel/maps.js';
import { describeKey } from '../values/collection-keys.js';
import { knownFieldsOf } from '../values/known-fields.js';
import { isNew, markOf, meetRecord, type Origin, OUTDATED, type PlainRecord, placeOf } from '../values/marks.js';
import { missingField } from '../values/missing-fields.js';
import { valueIn } from '../values/objects.js';
import { describeShape, walk } from '../values/parts.js';
import { type Layout, TYPE_FIELD, UNION_EXAMPLE } from '../values/shape.js';
import { decodeValue, encodeContent, memberNameIn, type Position, topOf } from '../values/values.js';
import { FIRST_VERSION_WITH_KNOWN_FIELDS, type Guard, type Part } from '../wire/attempt.js';
import type { ShareWriter } from './share-writer.js';
import { refusalAt, type Site } from './site.js';

/** A read for each of more blind removals could take a commit over the limit on its size, so their collections are read. */
const MOST_KEYS_READ = 10_000;

/** A record, at any depth, that a write stores. */
export interface WrittenRecord {
  readonly at: Position;
  /** The stored record whose unknown fields it has. */
  readonly origin: Origin | undefined;
  /** Whether it is neither a record that was read, nor a spread of one, nor declared to be new. */
  readonly isBuilt: boolean;
}

/**
 * Holds one run to the two rules that keep the fields which a shape lacks:
 *
 * 1. A run that removes a record with unknown fields must store that record again, or a spread of it.
 * 2. A process that has met an unknown field of a shape stores no record of that shape that it has built.
 *
 * Both are checked when the body returns, since only then is it known whether a record was moved or dropped.
 */
export class UnknownFields {
  /** Whether a spread may have been refused only because its record was read before this run met an unknown field. */
  mustRunAgain = false;
  readonly #outdatedBefore = OUTDATED.size;
  readonly #removed: [Site, Origin][] = [];
  readonly #blind: { writer: ShareWriter; key: Key; prefix: Key; layout: Layout | undefined }[] = [];
  readonly #storedAgain: Origin[] = [];
  /** One site for each shape. */
  readonly #built = new Map<string | undefined, [Site, Position]>();

  /** Takes a key that the run writes without having read it, and whose object had no unknown fields. */
  onBlindRemoval(writer: ShareWriter, { key, layout }: Site, prefix: Key): void {
    this.#blind.push({ writer, key, prefix, layout });
  }

  /** Has the leader deny the part if such an object has gained one since the snapshot. An older cluster can only be told that it was read. */
  withGuards(part: Part, version: number): Part {
    const blind = this.#blind.filter(({ writer, key }) => writer.base.id === part.share && !writer.hasRead(key));
    if (blind.length === 0 || part.writes.length === 0) return part;
    if (version < FIRST_VERSION_WITH_KNOWN_FIELDS) {
      const reads =
        blind.length <= MOST_KEYS_READ
          ? new Set(blind.map(({ key }) => key))
          : Array.from(new Set(blind.map(({ prefix }) => prefix)), (prefix) => withPrefix(prefix));
      return { ...part, reads: [...part.reads, ...reads] };
    }
    const trees = new Map<Key, Uint8Array>();
    for (const { prefix, layout } of blind) {
      const [tree, other] = [knownFieldsOf(layout), trees.get(prefix)];
      trees.set(prefix, !other || other === tree || sameBytes(other, tree) ? tree : knownFieldsOf(undefined));
    }
    const guards = Array.from(trees, ([key, tree]): Guard => ({ kind: 'onlyKnownFields', key, tree }));
    return { ...part, guards: [...part.guards, ...guards] };
  }

  onRemoved(site: Site, origins: readonly Origin[]): void {
    for (const origin of origins) this.#removed.push([site, origin]);
  }

  onStored(site: Site, records: readonly WrittenRecord[]): void {
    for (const { at, origin, isBuilt } of records) {
      if (origin) this.#storedAgain.push(origin);
      if (isBuilt && at.layout?.fields) this.#built.set(at.layout.signature, [site, at]);
    }
  }

  check(): void {
    const [lost] = this.#removed.length > 0 ? this.#notStoredAgain() : [];
    const built = [...this.#built].find(([signature]) => OUTDATED.has(signature))?.[1];
    this.mustRunAgain = built !== undefined && OUTDATED.size !== this.#outdatedBefore;
    if (lost) {
      throw refusalAt(
        lost[0],
        `It would lose ${unknownIn(lost[1])}, which the shape lacks. If a newer program has stored that, reload or upgrade this one. ` +
          'Otherwise store the record that you read again, or a spread of it, or use update or moveTo. To drop it, use overwrite or discard.',
      );
    }
    if (built) {
      const met = OUTDATED.get(built[1].layout!.signature)!;
      const place = met.place.replace(/\0(.*)/s, (_, key: Key) => `:${describeKey(key)}`);
      throw refusalAt(
        built[0],
        `This process has met ${unknownIn(met)} in ${place || 'a guarded record'}, which the shape${whereIs(built[1])} lacks, and a copy that you built or cloned would lose that. ` +
          'If a newer program has stored it, reload or upgrade this one. Otherwise read the record again, and change or spread that. ' +
          'If it is a new thing, use asNew or overwrite.',
      );
    }
  }

  /**
   * Each stored copy excuses one removal: that of the very record, or else of one under the same key with the same unknown fields, so
   * that a form can be saved twice.
   */
  #notStoredAgain(): [Site, Origin][] {
    let [removed, stored] = [this.#removed, this.#storedAgain];
    for (const labelOf of [
      ({ record }: Origin) => record,
      ({ place, unknown }: Origin) => `${place}\u0100${unknown}`,
    ]) {
      const copies = new Map<string, Origin[]>();
      for (const origin of stored) entryOf(copies, labelOf(origin), () => []).push(origin);
      removed = removed.filter(([, origin]) => !copies.get(labelOf(origin))?.pop());
      stored = [...copies.values()].flat();
    }
    return removed;
  }
}

/** Returns the records with unknown fields in a stored object. Without a shape, all fields are unknown. */
export function extendedIn({ reader, key, layout }: Site, object: Uint8Array): Origin[] {
  const found: Origin[] = [];
  walk(valueIn(object), topOf(layout), (_, at, fields) => {
    const origin = fields && at.layout?.kind !== 'any' && meetRecord(fields, at.layout, placeOf(reader.base.name, key));
    if (origin) found.push(origin);
  });
  return found;
}

/** Judges a record that is being encoded, and gives the unknown fields that it has brought along their stored bytes. They belong to their `$type`. */
export function judgeRecord(
  site: Site,
  record: PlainRecord,
  at: Position,
  fields: Fields,
  isOverwriting: boolean,
): WrittenRecord {
  const [mark, { layout }] = [markOf(record), at];
  const carried = mark?.origin ? [...readFields(bytesOfKey(mark.origin.unknown))] : [];
  const member = mark?.origin && memberNameIn(readFields(bytesOfKey(mark.origin.record)));
  const isWhole =
    (member === undefined || member === memberNameIn(fields)) &&
    carried.every(([name, stored]) => haveSameContent(fields.get(name), stored));
  if (isWhole) for (const [name, stored] of carried) fields.set(name, stored);
  if (layout?.fields) {
    const isCarried = (name: Key) => isWhole && carried.some(([other]) => other === name);
    for (const name of fields.keys()) if (!isCarried(name)) requireInShape(site, at, name);
    const missing = carried.length > 0 && missingField(layout, fields);
    if (missing) throw refusalAt(site, missing);
  }
  const wasRead = mark !== undefined && isWhole && (mark.signature ?? layout?.signature) === layout?.signature;
  return { at, origin: isWhole ? mark?.origin : undefined, isBuilt: !wasRead && !isOverwriting && !isNew(record) };
}

export function requireInShape(site: Site, at: Position, name: Key): void {
  if (at.layout?.fields?.has(name) !== false) return;
  if (at.layout.isOfUnion && !at.layout.fields.has(TYPE_FIELD))
    throw refusalAt(
      site,
      `The union${whereIs(at)} has no member with this $type. One of a newer program travels only unchanged.`,
    );
  throw refusalAt(
    site,
    `The shape${whereIs(at)} has no field '${textOfKey(name)}'. Correct the name, or add it to the shape. ` +
      (at.layout.isOfUnion
        ? "To update a field that not all members have, name one, as in onlyIf: { $type: 'Lift' }. "
        : '') +
      'A field of a newer program travels only unchanged, in the record that you read or a spread of it with the same $type, and not in a clone.',
  );
}

/** Takes encoded values of the collection, from which it guesses the shape. */
export function missingShape(site: Site, values: readonly Uint8Array[]): Error {
  return refusalAt(
    site,
    `Records can be written or removed only with a shape, and ${site.layout ? "that of a map's keys is missing" : `'${site.collection}' has none`}. ` +
      `Add .withShape(${describeShape(values)}) to the collection. That is a guess from its values: list just the fields that ` +
      "your program knows. 'any' turns off the checks that keep other programs' fields.",
  );
}

export const mixedMembers = (site: Site): Error =>
  refusalAt(
    site,
    `The shape of '${site.collection}' lists the fields of all a union's members together, so it cannot tell one that a newer program has added to a member. ` +
      `To replace or remove such a record, list the fields of each, as in ${UNION_EXAMPLE}.`,
  );

export const unnamedMember = (site: Site): Error =>
  refusalAt(
    site,
    `The shape of '${site.collection}' does not list a union's members, so an update could change one that a newer program has added. ` +
      `Name the member, as in onlyIf: { $type: 'Lift' }, or list the fields of each, as in ${UNION_EXAMPLE}.`,
  );

const unknownIn = ({ unknown }: Pick<Origin, 'unknown'>): string =>
  Array.from(readFields(bytesOfKey(unknown)).keys(), (name) => `'${textOfKey(name)}'`).join(', ');

const whereIs = ({ path }: Position): string => (path === '' ? '' : ` at '${textOfKey(path)}'`);

const haveSameContent = (value: Uint8Array | undefined, stored: Uint8Array): boolean =>
  value !== undefined &&
  (sameBytes(value, stored) || sameBytes(encodeContent(decodeValue(value)), encodeContent(decodeValue(stored))));
