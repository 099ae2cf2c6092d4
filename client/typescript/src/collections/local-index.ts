import { allOf } from '../kernel/selection.js';
import { MappingError } from '../errors.js';
import { Handle } from '../handle.js';
import { type Key, keyOfBytes, type KeyRange } from '../kernel/keys.js';
import { diff, type Entry, get, put, remove, scan, type Tree } from '../kernel/tree.js';
import { describeKey } from '../values/collection-keys.js';
import { markingAll } from '../values/marks.js';
import { Decimal } from '../values/types.js';
import { encodeContent, isNull, isRecord } from '../values/values.js';
import type { ShareReader } from '../view/share-copy.js';
import type { ReadContext } from '../view/read-context.js';

/** What an index needs of its map. */
interface Source<K, V> {
  readonly share: string;
  readonly range: KeyRange;
  reader(context: ReadContext): ShareReader;
  decode(entry: Entry): V;
  read(context: ReadContext, entry: Entry): V;
  keyAt(stored: Key): K;
}

/**
 * Finds a map's entries by an attribute of their values. Attributes are compared by content, so an array serves for
 * several fields.
 *
 * It describes one version of its share at a time, and moves to the one that it is asked about by the difference between
 * the two. So it costs nothing while unused, and agrees with any snapshot and with a transaction's own writes.
 */
export class Index<A, K, V> extends Handle {
  readonly #source: Source<K, V>;
  readonly #attributeOf: (value: V) => A | null | undefined;
  readonly #skipsUnreadable: boolean;
  readonly #entriesByAttribute = new Map<string, Tree>();
  readonly #attributeByKey = new Map<Key, string>();
  readonly #leftOut = new Map<Key, MappingError>();
  #indexed: Tree;
  #revision = 0;

  /** @internal */
  constructor(source: Source<K, V>, attributeOf: (value: V) => A | null | undefined, skipsUnreadable = false) {
    super();
    this.#skipsUnreadable = skipsUnreadable;
    this.#source = source;
    this.#attributeOf = attributeOf;
  }

  /** Makes an index like this one, which leaves out the unreadable entries instead of throwing. Keep that one. */
  skippingUnreadable(): Index<A, K, V> {
    return new Index(this.#source, this.#attributeOf, true);
  }

  /**
   * Returns all entries with the attribute, in key order. This reads the whole map, since any entry could become a match. It throws a
   * `MappingError` while an entry is unreadable, as that may be one too.
   */
  find(context: ReadContext, attribute: A): Map<K, V> {
    this.#readAll(this.#moveTo(context));
    const entries = this.#entriesWith(attribute);
    return markingAll(() => new Map(entries.map(({ key }) => this.#entry(context, key))));
  }

  /** Returns the first key and value with the attribute. A hit reads only that entry, and a miss is as for `find`. */
  findAny(context: ReadContext, attribute: A): [K, V] | undefined {
    const reader = this.#moveTo(context);
    const [first] = this.#entriesWith(attribute, 1);
    if (first) return this.#entry(context, first.key);
    this.#readAll(reader);
    return undefined;
  }

  /** Returns the entries that cannot be read, or for which the index's function threw. */
  unreadable(context: ReadContext): Map<K, MappingError> {
    this.#moveTo(context).dependOn(this.#source.range);
    return new Map([...this.#leftOut.keys()].sort().map((key) => [this.#source.keyAt(key), this.#leftOut.get(key)!]));
  }

  /** @internal Returns a number that changes whenever an entry joins the index, leaves it or changes in it. This reads the whole map. */
  revisionIn(context: ReadContext): number {
    this.#readAll(this.#moveTo(context));
    return this.#revision;
  }

  /** @internal Returns the keys with the attribute, each with a function that decodes its value anew. */
  decoders(context: ReadContext, attribute: A): Map<K, () => V> {
    this.#moveTo(context);
    const entries = this.#entriesWith(attribute).map(({ key, object }) => ({ key, object }));
    return new Map(
      entries.map((entry) => [this.#source.keyAt(entry.key), this.#source.decode.bind(this.#source, entry)]),
    );
  }

  #readAll(reader: ShareReader): void {
    reader.dependOn(this.#source.range);
    const [failure] = this.#leftOut.values();
    if (!failure || this.#skipsUnreadable) return;
    const advice =
      'An index or a filter cannot tell whether that entry matches. Repair it, or use skippingUnreadable().';
    throw new MappingError(
      failure.share,
      failure.key,
      `${failure.cause instanceof Error ? failure.cause.message : failure.cause} ${advice}`,
    );
  }

  #entriesWith(attribute: A, limit?: number): Entry[] {
    return scan(this.#entriesByAttribute.get(contentOf(attribute)), this.#source.range, limit);
  }

  #entry(context: ReadContext, key: Key): [K, V] {
    const object = this.#source.reader(context).get(key)!;
    return [this.#source.keyAt(key), this.#source.read(context, { key, object })];
  }

  #moveTo(context: ReadContext): ShareReader {
    const reader = this.#source.reader(context);
    reader.base.requireOpen(this.#source.range);
    reader.load?.(allOf(this.#source.range));
    for (const key of diff(this.#indexed, reader.tree, this.#source.range)) {
      this.#remove(key);
      const object = get(reader.tree, key);
      if (object) this.#add(key, object);
    }
    this.#indexed = reader.tree;
    return reader;
  }

  #add(key: Key, object: Uint8Array): void {
    const { share } = this.#source;
    try {
      const attribute = this.#attributeOf(this.#source.decode({ key, object }));
      if (isNull(attribute)) return;
      const content = contentOf(attribute);
      this.#revision++;
      this.#attributeByKey.set(key, content);
      this.#entriesByAttribute.set(content, put(this.#entriesByAttribute.get(content), key, object));
    } catch (cause) {
      this.#leftOut.set(key, cause instanceof MappingError ? cause : new MappingError(share, describeKey(key), cause));
    }
  }

  #remove(key: Key): void {
    this.#leftOut.delete(key);
    const content = this.#attributeByKey.get(key);
    if (content === undefined) return;
    this.#revision++;
    this.#attributeByKey.delete(key);
    const others = remove(this.#entriesByAttribute.get(content), key);
    if (others) this.#entriesByAttribute.set(content, others);
    else this.#entriesByAttribute.delete(content);
  }
}

const contentOf = (attribute: unknown): string => keyOfBytes(encodeContent(byValue(attribute)));

/** Gives each decimal the form that all numbers of its value have. */
function byValue(value: unknown): unknown {
  if (value instanceof Decimal) return numberOf(value);
  if (Array.isArray(value)) return value.map(byValue);
  if (value instanceof Set) return new Set([...value].map(byValue));
  if (value instanceof Map) return new Map([...value].map(([key, part]) => [byValue(key), byValue(part)]));
  if (!isRecord(value)) return value;
  const copy = { ...value };
  for (const [name, part] of Object.entries(value)) Object.defineProperty(copy, name, { value: byValue(part) });
  return copy;
}

function numberOf(decimal: Decimal): unknown {
  const [, whole = '', fraction = '', exponent = '0'] = /^(-?\d+)\.?(\d*)(?:E(.*))?$/i.exec(decimal.text) ?? [];
  const all = whole + fraction;
  const digits = all.replace(/(?<!0)0+$/, '');
  if (!/[1-9]/.test(digits)) return 0;
  const power = Number(exponent) - fraction.length + all.length - digits.length;
  if (power >= 0 && power < 19) {
    const integer = BigInt(digits) * 10n ** BigInt(power);
    if (BigInt.asIntN(64, integer) === integer) return integer;
  }
  try {
    return decimal.valueOf();
  } catch {
    return new Decimal(`${digits}E${power}`);
  }
}
