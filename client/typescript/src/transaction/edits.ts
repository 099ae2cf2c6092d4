import { MappingError } from '../errors.js';
import { type Fields, readFields, writeFields } from '../kernel/fields.js';
import { type Key, keyOfBytes, keyOfText, type KeyRange, textOfKey } from '../kernel/keys.js';
import { allOf } from '../kernel/selection.js';
import type { Entry } from '../kernel/tree.js';
import type { Need } from '../remote/extracts.js';
import type { Glimpses } from '../remote/glimpses.js';
import { describeKey } from '../values/collection-keys.js';
import { valueIn } from '../values/objects.js';
import { type Layout, signaturesIn } from '../values/shape.js';
import { contentsOf, JSON_FORMS, typesOf } from '../values/typed-parts.js';
import {
  atElement,
  atField,
  atKey,
  encodeValue,
  hasParts,
  isStoredForm,
  KINDS,
  type Position,
  Tag,
  topOf,
  wasRead,
} from '../values/values.js';
import type { ShareReader } from '../view/share-copy.js';
import { entryOf, findLoss, type MetRecord, type WrittenRecord } from './lost-fields.js';
import type { Guard, Part } from '../wire/attempt.js';
import type { ShareWriter } from './share-writer.js';

/** One use of a key. A write and the value that it replaces have the same one. */
export interface Site {
  readonly reader: ShareReader;
  readonly collection: string;
  readonly layout: Layout | undefined;
  readonly key: Key;
}

/** How a run has met a stored value. A sample is another entry of a collection, which only shows the kinds of its fields. */
type Meeting = 'read' | 'removed' | 'overwritten' | 'sample';

interface Sample {
  readonly share: number;
  readonly prefix: Key;
  readonly range: KeyRange;
  object: Uint8Array | undefined;
}

/**
 * The values that one run reads, removes and writes. A write never takes anything from what it replaces. Instead the run is checked as a
 * whole when its body returns, since only then is it known whether a record was moved or dropped.
 */
export class Edits {
  /** Stored values are taken apart only when that is needed, which it never is in a run that writes nothing. */
  #unexamined: { site: Site; object: Uint8Array; meeting: Meeting; isOwn: boolean; vouches: boolean }[] = [];
  readonly #met: MetRecord[] = [];
  readonly #forms = new Map<string, Set<Key>>();
  /** A new value takes nothing from those that the run has overwritten. */
  readonly #formsForNewValues = new Map<string, Set<Key>>();
  #formsMet = 0;
  /** The tags that are stored in fields of each label, each with a site that has it. */
  readonly #storedTags = new Map<string, Map<number, Site>>();
  #hasTypedValues = false;
  /** A field that is set to an expression has no value here. */
  #setsFields = false;
  readonly #written: WrittenRecord[] = [];
  readonly #values: [Site, Uint8Array][] = [];
  readonly #sampled = new Map<string, Sample>();
  readonly #blindRemovals: [Site, mayHoldRecords: boolean, fields: readonly Key[] | undefined][] = [];
  readonly #unseen: (Need & { meet(entry: Entry): void })[] = [];

  constructor(private readonly glimpses?: Glimpses) {}

  /** What a run that writes values would have looked at, if all its shares had been open. */
  get unseen(): readonly Need[] {
    return this.#values.length > 0 || this.#setsFields ? this.#unseen : [];
  }

  meet(site: Site, object: Uint8Array, meeting: Meeting): void {
    // What the run has itself written must not vouch for the kinds that it writes.
    const isOwn = meeting !== 'sample' && site.reader.writesTo(site.key).length > 0;
    this.#unexamined.push({ site, object, meeting, isOwn, vouches: !isOwn });
  }

  /** Every write that takes an object, or these of its fields, from its key says so here. It is given the object, if that is known. */
  remove(
    site: Site,
    writer: ShareWriter,
    meeting: Meeting = 'removed',
    names?: readonly Key[],
  ): Uint8Array | undefined {
    const partOf = (object: Uint8Array) =>
      names ? writeFields(new Map([...readFields(object)].filter(([name]) => names.includes(name)))) : object;
    this.#setsFields ||= names !== undefined;
    const stored = writer.peek(site.key);
    if (stored) this.meet(site, partOf(stored), meeting);
    if (writer.isUnfetched?.(site.key)) {
      const meet = ({ object }: Entry) => this.#meetLate(site, partOf(object), meeting);
      this.#unseen.push({ share: writer.base.identity, selection: allOf(site.key), meet });
    }
    return stored;
  }

  /** A value under a new key, or in a new field, replaces nothing, so another entry must show whether a copy has lost the types of its fields. */
  sample(site: Site, writer: ShareWriter, prefix: Key, values: KeyRange): void {
    const label = `${writer.base.id}/${values.from}`;
    if (this.#sampled.has(label)) return;
    const need = { share: writer.base.identity, selection: { ...values, limit: 1, backwards: false } };
    const inCopy = writer.sampleOf(values);
    const samples = inCopy ?? this.glimpses?.of(need);
    // The next run could not see what lies before the first entry of a partial copy.
    const from = inCopy?.[0] && !writer.hasAllOf(values) ? inCopy[0].key : values.from;
    const taken: Sample = { share: writer.base.id, prefix, range: { ...values, from }, object: samples?.[0]?.object };
    this.#sampled.set(label, taken);
    for (const { key, object } of samples ?? []) this.meet({ ...site, key }, object, 'sample');
    const meet = ({ key, object }: Entry) => {
      taken.object = object;
      this.#meetLate({ ...site, key }, object, 'sample');
    };
    if (!samples) this.#unseen.push({ ...need, meet });
  }

  /** Has the leader look for types that the samples have been given since the snapshot. */
  withSampledTypes(part: Part): Part {
    const declared = [...this.#sampled.values()]
      .filter(({ share }) => share === part.share && part.writes.length > 0)
      .map(({ prefix, range, object }): Guard => ({
        kind: 'sampledTypes',
        key: prefix,
        range,
        types: typesOf(object),
      }));
    return { ...part, guards: [...part.guards, ...declared] };
  }

  /** A run that had seen the replaced object might not have taken the sample, so nothing that comes late excuses a write. */
  #meetLate(site: Site, object: Uint8Array, meeting: Meeting): void {
    this.#unexamined.push({ site, object, meeting, isOwn: false, vouches: false });
  }

  /** Meets what was unseen, once that has been fetched. Tells whether the run would surely have been the same if it had seen it. */
  standWithGlimpses(): boolean {
    const formsBefore = this.#formsMet;
    for (const need of this.#unseen.splice(0)) this.glimpses!.of(need)!.forEach(need.meet);
    try {
      this.#examine();
      this.#check();
      return this.#formsMet === formsBefore;
    } catch {
      return false; // The next run is refused, or fetches what it has to read.
    }
  }

  /**
   * Notes a write that removes an object, or these of its fields, without reading it. The second argument is for a site without a shape,
   * and says whether records may go that the snapshot does not show.
   */
  removeBlindly(site: Site, mayHoldRecords: boolean, fields?: readonly Key[]): void {
    this.#blindRemovals.push([site, mayHoldRecords, fields]);
  }

  /**
   * Encodes a value that is being written, and returns the records in it that the program has built. Of a patch, only the fields'
   * values count. A value that is new is not checked against what the run has met.
   */
  encode(site: Site, value: unknown, how: 'put' | 'patch' | 'new'): [Uint8Array, WrittenRecord[]] {
    const records: WrittenRecord[] = [];
    const forms = how === 'new' ? this.#formsForNewValues : this.#forms;
    const encoded = encodeValue(value, topOf(site.layout), {
      formsAt: (at) => (this.#examine(), forms.get(formLabel(site, at)) ?? []),
      onRecord: (record, at, fields) => {
        const names = new Set(Object.keys(record).map(keyOfText));
        const isBuilt = how !== 'new' && !wasRead(record) && !(how === 'patch' && at.path === '');
        const nulls =
          names.size > fields.size
            ? Object.keys(record)
                .filter((name) => record[name] === null)
                .map(keyOfText)
            : [];
        records.push({ site, at, fields, names, isBuilt, omittedNulls: nulls.filter((name) => !fields.has(name)) });
      },
    });
    for (const record of records) this.#written.push(record);
    if (how !== 'new') this.#values.push([site, encoded]);
    return [encoded, records.filter(({ isBuilt }) => isBuilt)];
  }

  /** Throws if the run's writes could lose a field, or the type of a value. */
  check(): void {
    // What it has yet to see may be just what keeps a type.
    if (this.unseen.length === 0 || !this.glimpses?.isEmpty) this.#check();
  }

  #check(): void {
    if (this.#values.length === 0) return;
    this.#examine();
    const loss = findLoss(this.#met, this.#written);
    if (loss) {
      const [from, to, name] = [loss.from.site, loss.to.site, textOfKey(loss.name)];
      refuse(
        to,
        from,
        `It has an object that you built without the field '${name}' of ${nameOf(from)}, so that field could be lost. ` +
          'Change or spread the value that you read, use update or moveTo, or name the field. ' +
          (loss.from.at.layout
            ? `If your program knows '${name}', add it to the shape. `
            : `If your program knows '${name}', say so with withShape. `) +
          'If the object is another thing, use overwrite.',
      );
    }
    if (this.#hasTypedValues) for (const [site, value] of this.#values) this.#requireSameKinds(site, value);
    this.#dependOnPossibleOriginals();
  }

  /** A removed record may have gained a field since the snapshot, so its key counts as read if a built record may be a copy of it. */
  #dependOnPossibleOriginals(): void {
    const built = new Set(
      this.#written
        .filter(({ isBuilt, at }) => isBuilt && at.layout?.kind !== 'any')
        .map(({ at }) => at.layout?.signature),
    );
    if (built.size === 0) return;
    const withNested = new Set(
      this.#met.filter(({ isRemoved, at }) => isRemoved && at.path !== '').map(({ site }) => site),
    );
    for (const [site, mayHoldRecords, fields] of this.#blindRemovals) {
      const { layout } = site;
      const mayBeOriginal = layout
        ? signaturesIn(fields ? fields.map((name) => layout.fields?.get(name)) : [layout]).some(
            (signature) => built.has(signature) || built.has(undefined),
          )
        : mayHoldRecords || withNested.has(site);
      if (mayBeOriginal) site.reader.dependOn(site.key);
    }
  }

  /** A part is compared with those in its place in collections of this name, or if none has been met, with all in fields of its name. */
  #requireSameKinds(site: Site, value: Uint8Array): void {
    walk(value, topOf(site.layout), (part, at) => {
      const tag = part[0]!;
      const tags = this.#storedTags.get(site.collection + at.path) ?? this.#storedTags.get(fieldLabel(site, at));
      if (!tags || tags.has(tag)) return;
      for (const [stored, from] of tags) {
        // Java reads no float as a decimal, and an integer would drop the scale of one that was read as a number.
        const isNarrowed =
          stored === Tag.decimal &&
          (at.layout ? KINDS[tag] === 'number' && this.#forms.has(formLabel(site, at)) : tag === Tag.float);
        if (!isNarrowed && (at.layout || JSON_FORMS.get(stored) !== tag)) continue;
        refuse(
          site,
          from,
          `It has ${KINDS[tag]} at '${textOfKey(at.path)}', where ${nameOf(from)} has ${KINDS[stored]}. ` +
            'Keep the type, as structuredClone does and JSON does not. To change it, use overwrite or declare a shape.',
        );
      }
    });
  }

  #examine(): void {
    for (const { site, object, meeting, isOwn, vouches } of this.#unexamined) {
      walk(valueIn(object), topOf(site.layout), (part, at, fields) => {
        const tag = part[0]!;
        if (fields && meeting !== 'sample') this.#met.push({ site, at, fields, isRemoved: meeting !== 'read', isOwn });
        if (isStoredForm(part, at.layout) && (meeting !== 'sample' || tag === Tag.decimal)) {
          this.#formsMet++;
          for (const forms of meeting === 'overwritten' ? [this.#forms] : [this.#forms, this.#formsForNewValues])
            entryOf(forms, formLabel(site, at), () => new Set()).add(keyOfBytes(part));
        }
        this.#hasTypedValues ||= JSON_FORMS.has(tag);
        if (!vouches && !JSON_FORMS.has(tag)) return;
        entryOf(this.#storedTags, site.collection + at.path, () => new Map()).set(tag, site);
        if (JSON_FORMS.has(tag)) entryOf(this.#storedTags, fieldLabel(site, at), () => new Map()).set(tag, site);
      });
    }
    this.#unexamined = [];
  }
}

/** Visits an encoded value and all its parts. */
function walk(value: Uint8Array, at: Position, visit: (part: Uint8Array, at: Position, fields?: Fields) => void): void {
  if (!hasParts(value)) return visit(value, at);
  const [fields, parts] = contentsOf(value);
  visit(value, at, fields);
  fields?.forEach((field, name) => walk(field, atField(at, name), visit));
  parts?.forEach((part, i) => walk(part, value[0] === Tag.map && i % 2 === 0 ? atKey(at) : atElement(at), visit));
}

/** Names a part by its nearest field, and its steps into collections from there. A value that no field holds goes by its collection. */
const fieldLabel = ({ collection }: Site, { name, path }: Position): string =>
  name === '' ? collection + path : path.slice(path.lastIndexOf(`/${name}`));

/** Fields of one name have the same stored forms if their records have the same shape, or none. */
const formLabel = ({ collection }: Site, { name, holder }: Position): string =>
  name === '' ? collection : `${holder?.signature ?? ''}/${name}`;

const nameOf = ({ reader, key }: Site): string => `${reader.base.name}:${describeKey(key)}`;

/** The value that was met may not have counted as read. The refusal rests on it, and so the cluster must confirm it. */
function refuse(written: Site, met: Site, why: string): never {
  if (met.reader.base.ranges.has(met.key)) met.reader.dependOn(met.key);
  throw new MappingError(written.reader.base.name, describeKey(written.key), why, 'write');
}
