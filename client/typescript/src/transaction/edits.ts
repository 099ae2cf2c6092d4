import { onlyFields } from '../kernel/fields.js';
import { type Key, keyOfBytes, type KeyRange, textOfKey } from '../kernel/keys.js';
import { entryOf } from '../kernel/maps.js';
import { allOf } from '../kernel/selection.js';
import type { Entry } from '../kernel/tree.js';
import type { Need } from '../remote/extracts.js';
import type { Glimpses } from '../remote/glimpses.js';
import { describeKey } from '../values/collection-keys.js';
import { valueIn } from '../values/objects.js';
import { walk } from '../values/parts.js';
import { JSON_FORMS, spellsTime, typesOf } from '../values/typed-parts.js';
import { describeTag, isStoredForm, KINDS, type Position, SOME_DECIMAL, Tag, topOf } from '../values/values.js';
import type { Guard, Part } from '../wire/attempt.js';
import type { ShareWriter } from './share-writer.js';
import { refusalAt, type Site } from './site.js';

/** How a run has met a stored value. A sample is another entry of a collection, which only shows the kinds of its fields. */
type Meeting = 'read' | 'removed' | 'overwritten' | 'sample';

interface Sample {
  readonly share: number;
  readonly prefix: Key;
  readonly range: KeyRange;
  object: Uint8Array | undefined;
}

/**
 * Keeps the stored types that JavaScript's values do not show. A number stays a decimal, and a null stays stored, in a field where the run
 * has met one. A list, a set and a map may not take each other's place. And without a shape, text may not take the place of a value that
 * JSON would have turned into text.
 */
export class Edits {
  /** Stored values are taken apart only when that is needed, which it never is in a run that writes nothing. */
  #unexamined: { site: Site; object: Uint8Array; meeting: Meeting }[] = [];
  readonly #forms = new Map<string, Set<Key>>();
  /** A new value takes nothing from those that the run has overwritten. */
  readonly #formsForNewValues = new Map<string, Set<Key>>();
  #formsMet = 0;
  /** For each label, the tags that JSON cannot hold, each with a site that has it. */
  readonly #typedTags = new Map<string, Map<number, Site>>();
  /** For each place in a collection's values, the tags that decide what may be written there. */
  readonly #tagsByPlace = new Map<string, Map<number, Site>>();
  /** Whether it must see what it replaces even if it writes no value, as it computes a field or may remove unknown ones. */
  #mustSee = false;
  #isAsExpected = true;
  readonly #values: [Site, Uint8Array][] = [];
  readonly #sampled = new Map<string, Sample>();
  readonly #unseen: (Need & { meet(entry: Entry): void })[] = [];

  constructor(private readonly glimpses?: Glimpses) {}

  /** What the run would have looked at, if all its shares had been open. */
  get unseen(): readonly Need[] {
    return this.#values.length > 0 || this.#mustSee ? this.#unseen : [];
  }

  meet(site: Site, object: Uint8Array, meeting: Meeting): void {
    this.#unexamined.push({ site, object, meeting });
  }

  /** Every write that takes an object, or these of its fields, from its key says so here. It is given the object, if that is known. */
  remove(
    site: Site,
    writer: ShareWriter,
    meeting: Meeting = 'removed',
    names?: readonly Key[],
  ): Uint8Array | undefined {
    this.#mustSee ||= names !== undefined;
    const stored = writer.peek(site.key);
    if (stored) this.meet(site, onlyFields(stored, names), meeting);
    if (writer.isUnfetched?.(site.key)) {
      const meet = ({ object }: Entry) => this.meet(site, onlyFields(object, names), meeting);
      this.#unseen.push({ share: writer.base.identity, selection: allOf(site.key), meet });
    }
    return stored;
  }

  /** Says that the run stands only if an object that it has not seen is absent or passes a test. */
  expect(writer: ShareWriter, key: Key, test: (object: Uint8Array) => boolean): void {
    this.#mustSee = true;
    const meet = ({ object }: Entry) => void (this.#isAsExpected = test(object) && this.#isAsExpected);
    this.#unseen.push({ share: writer.base.identity, selection: allOf(key), meet });
  }

  /**
   * A value under a new key, or in a new field, replaces nothing, so another entry must show whether a copy has lost the types of its fields.
   * Unless that must be the collection's first, the first of a partial copy serves, which saves a round trip.
   */
  sample(site: Site, writer: ShareWriter, prefix: Key, values: KeyRange, mustBeFirst: boolean): void {
    const label = `${writer.base.id}/${values.from}`;
    const earlier = this.#sampled.get(label);
    if (earlier && (!mustBeFirst || earlier.range.from === values.from)) return;
    this.#mustSee = true;
    const need = { share: writer.base.identity, selection: { ...values, limit: 1, backwards: false } };
    const first = writer.sampleOf(values);
    // An entry that merely has been fetched is no sample for a field that it lacks itself.
    const inCopy = (mustBeFirst || first?.[0]?.key === site.key) && !writer.hasAllOf(values) ? undefined : first;
    const samples = inCopy ?? this.glimpses?.of(need);
    // The next run could not see what lies before the first entry of a partial copy.
    const from = inCopy?.[0] && !writer.hasAllOf(values) ? inCopy[0].key : values.from;
    const taken: Sample = { share: writer.base.id, prefix, range: { ...values, from }, object: samples?.[0]?.object };
    this.#sampled.set(label, taken);
    for (const { key, object } of samples ?? []) this.meet({ ...site, key }, object, 'sample');
    const meet = ({ key, object }: Entry) => {
      taken.object = object;
      this.meet({ ...site, key }, object, 'sample');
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

  /** Meets what was unseen, once that has been fetched. Tells whether the run would surely have been the same if it had seen it. */
  standWithGlimpses(): boolean {
    const formsBefore = this.#formsMet;
    for (const need of this.#unseen.splice(0)) this.glimpses!.of(need)!.forEach(need.meet);
    try {
      this.#examine();
      this.#check();
      return this.#isAsExpected && this.#formsMet === formsBefore;
    } catch {
      return false; // The next run is refused, or fetches what it has to read.
    }
  }

  /** Returns the stored forms that the run has met in fields like this one. */
  formsAt(site: Site, at: Position, isOverwriting: boolean): Iterable<Key> {
    this.#examine();
    const forms = (isOverwriting ? this.#formsForNewValues : this.#forms).get(labelOf(site, at)) ?? [];
    return this.#holdsFloats(site, at) ? [...forms].filter((form) => !form.startsWith(SOME_DECIMAL)) : forms;
  }

  /** Tells whether the run has met a float or a decimal at this place in the collection's values. */
  hasMetFractionAt(site: Site, at: Position): boolean {
    this.#examine();
    const tags = this.#tagsByPlace.get(placeOf(site, at));
    return tags !== undefined && (tags.has(Tag.float) || tags.has(Tag.decimal));
  }

  /** Another collection's decimals lend no type to such a field. */
  #holdsFloats(site: Site, at: Position): boolean {
    const tags = this.#forms.size > 0 ? this.#tagsByPlace.get(placeOf(site, at)) : undefined;
    return tags !== undefined && tags.has(Tag.float) && !tags.has(Tag.decimal);
  }

  /** Takes an encoded value that must keep the stored types. */
  onWritten(site: Site, value: Uint8Array): void {
    this.#values.push([site, value]);
  }

  /** Throws if the run's writes could lose the type of a value. */
  check(): void {
    // What it has yet to see may be just what keeps a type.
    if (this.unseen.length === 0 || !this.glimpses?.isEmpty) this.#check();
  }

  #check(): void {
    if (this.#values.length === 0) return;
    this.#examine();
    for (const [site, value] of this.#values) {
      if (this.#typedTags.size === 0 && this.#tagsByPlace.size === 0 && site.layout) continue;
      walk(value, topOf(site.layout), (part, at) => {
        this.#requireNotNarrowed(site, part[0]!, at);
        if (isCheckedCollection(part[0]!, at)) this.#requireSameCollection(site, part[0]!, at);
        if (!site.layout && spellsTime(part)) this.#requireText(site, at);
      });
    }
  }

  #requireNotNarrowed(site: Site, tag: number, at: Position): void {
    for (const [stored, from] of this.#typedTags.get(labelOf(site, at)) ?? []) {
      // Java reads no float as a decimal, and an integer would drop the scale of one that was read as a number.
      const isNarrowed = stored === Tag.decimal && (at.layout ? this.#narrowsForm(site, tag, at) : tag === Tag.float);
      if (!isNarrowed && (at.layout || JSON_FORMS.get(stored) !== tag)) continue;
      throw changedType(
        site,
        at,
        tag,
        [stored, from],
        'Keep the type, as structuredClone does and JSON does not. To change it, use overwrite or declare a shape.',
      );
    }
  }

  /** A sample has no scale to lose, so an integer that was written before it was taken may stay. */
  #narrowsForm(site: Site, tag: number, at: Position): boolean {
    const forms = this.#forms.get(labelOf(site, at));
    if (KINDS[tag] !== 'number' || !forms || this.#holdsFloats(site, at)) return false;
    return tag === Tag.float || [...forms].some((form) => form !== SOME_DECIMAL && form.startsWith(SOME_DECIMAL));
  }

  #requireSameCollection(site: Site, tag: number, at: Position): void {
    const met = this.#tagsByPlace.get(placeOf(site, at));
    const other = met?.has(tag) === false && [...met].find(([stored]) => KINDS[stored] === 'collection');
    if (!other) return;
    throw changedType(
      site,
      at,
      tag,
      other,
      "Write an array for a list, a Set for a set and a Map for a map, and declare that type beside the shape. To change it, use overwrite or the shape 'any'.",
    );
  }

  #requireText(site: Site, at: Position): void {
    if (this.#tagsByPlace.get(placeOf(site, at))?.has(Tag.string)) return;
    throw refusalAt(
      site,
      `It has text that spells a time, as JSON makes of one, and nothing shows what '${site.collection}' holds. ` +
        "Write an Instant, a Date or a Duration. If you mean text, declare that, as in .withShape('string').",
    );
  }

  #examine(): void {
    for (const { site, object, meeting } of this.#unexamined) {
      walk(valueIn(object), topOf(site.layout), (part, at) => {
        const tag = part[0]!;
        if (isStoredForm(part, at.layout) && (meeting !== 'sample' || tag === Tag.decimal)) {
          this.#formsMet++;
          for (const forms of meeting === 'overwritten' ? [this.#forms] : [this.#forms, this.#formsForNewValues])
            entryOf(forms, labelOf(site, at), () => new Set()).add(
              meeting === 'sample' ? SOME_DECIMAL : keyOfBytes(part),
            );
        }
        if (at.layout ? tag === Tag.decimal : JSON_FORMS.has(tag))
          entryOf(this.#typedTags, labelOf(site, at), () => new Map()).set(tag, site);
        if (meeting !== 'overwritten') this.#notePlaceOf(tag, site, at);
      });
    }
    this.#unexamined = [];
  }

  #notePlaceOf(tag: number, site: Site, at: Position): void {
    const decides =
      tag === Tag.string ? !site.layout : tag === Tag.float || tag === Tag.decimal || isCheckedCollection(tag, at);
    if (!decides) return;
    if (tag === Tag.float && this.#forms.has(labelOf(site, at))) this.#formsMet++;
    entryOf(this.#tagsByPlace, placeOf(site, at), () => new Map()).set(tag, site);
  }
}

function changedType(site: Site, at: Position, tag: number, [stored, from]: [number, Site], advice: string): Error {
  // The value that was met may not have counted as read. The refusal rests on it, and so the cluster must confirm it.
  if (from.reader.base.ranges.has(from.key)) from.reader.dependOn(from.key);
  const other = `${from.reader.base.name}:${describeKey(from.key)}`;
  return refusalAt(
    site,
    `It has ${describeTag(tag)} at '${textOfKey(at.path)}', where ${other} has ${describeTag(stored)}. ${advice}`,
  );
}

const isCheckedCollection = (tag: number, { layout }: Position): boolean =>
  KINDS[tag] === 'collection' && layout?.kind !== 'any';

const placeOf = ({ reader, collection }: Site, { path, members }: Position): string =>
  `${reader.base.id}\0${collection}\0${path}\0${members}`;

/** Fields of one name go together if their records have the same shape and `$type`, or no shape. A value that no field holds goes by its collection. */
const labelOf = ({ collection }: Site, { name, holder }: Position): string =>
  name === '' ? collection : `${holder?.signature ?? ''}/${holder?.member ?? ''}/${name}`;
