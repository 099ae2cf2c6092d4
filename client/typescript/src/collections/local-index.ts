import type { MappingError } from '../errors.js';
import { Handle } from '../handle.js';
import { keyOfBytes } from '../kernel/keys.js';
import type { Entry } from '../kernel/tree.js';
import { markingAll } from '../values/marks.js';
import { isNumeric, normalFormOf } from '../values/numbers.js';
import { encodeContent, isNull, isRecord } from '../values/values.js';
import type { ReadContext } from '../view/read-context.js';
import { Projection, type Source } from './projection.js';
import { Ranking } from './ranking.js';

interface Row extends Entry {
  readonly content: string;
}

/**
 * Finds a map's entries by an attribute of their values. Attributes are compared by content, so an array serves for
 * several fields. It costs nothing while unused, and agrees with any snapshot and with a transaction's own writes.
 */
export class Index<A, K, V> extends Handle {
  readonly #source: Source<K, V>;
  readonly #attributeOf: (value: V) => A | null | undefined;
  readonly #skipsUnreadable: boolean;
  readonly #rows = new Ranking<Row>((a, b) =>
    (a.content === b.content ? a.key < b.key : a.content < b.content) ? -1 : 1,
  );
  readonly #projection: Projection<K, V, Row>;
  #revision = 0;

  /** @internal */
  constructor(source: Source<K, V>, attributeOf: (value: V) => A | null | undefined, skipsUnreadable = false) {
    super();
    this.#skipsUnreadable = skipsUnreadable;
    this.#source = source;
    this.#attributeOf = attributeOf;
    const rowOf = ({ key, object }: Entry, value: V) => {
      const attribute = attributeOf(value);
      return isNull(attribute) ? undefined : { key, object, content: contentOf(attribute) };
    };
    this.#projection = new Projection(source, rowOf, {
      add: (row) => (this.#revision++, this.#rows.add(row)),
      remove: (row) => (this.#revision++, this.#rows.remove(row)),
    });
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
    this.#projection.readAll(context, this.#skipsUnreadable);
    const rows = this.#rowsWith(attribute);
    return markingAll(() => new Map(rows.map((row) => this.#entry(context, row))));
  }

  /** Returns the first key and value with the attribute. A hit reads only that entry, and a miss is as for `find`. */
  findAny(context: ReadContext, attribute: A): [K, V] | undefined {
    const reader = this.#projection.moveTo(context);
    const [first] = this.#rowsWith(attribute, 1);
    if (first) reader.dependOn(first.key);
    else this.#projection.readAll(context, this.#skipsUnreadable);
    return first && this.#entry(context, first);
  }

  /** Returns the entries that cannot be read, or for which the index's function threw. */
  unreadable(context: ReadContext): Map<K, MappingError> {
    return this.#projection.unreadable(context);
  }

  /** @internal Returns a number that changes whenever an entry joins the index, leaves it or changes in it. This reads the whole map. */
  revisionIn(context: ReadContext): number {
    this.#projection.readAll(context, this.#skipsUnreadable);
    return this.#revision;
  }

  /** @internal Returns the keys with the attribute, each with a function that decodes its value anew. */
  decoders(context: ReadContext, attribute: A): Map<K, () => V> {
    this.#projection.moveTo(context);
    const source = this.#source;
    return new Map(this.#rowsWith(attribute).map((row) => [source.keyAt(row.key), source.decode.bind(source, row)]));
  }

  #rowsWith(attribute: A, limit = Infinity): Row[] {
    const sought = contentOf(attribute);
    const from = this.#rows.countWhile(({ content }) => content < sought);
    return this.#rows.slice(
      from,
      Math.min(
        from + limit,
        this.#rows.countWhile(({ content }) => content <= sought),
      ),
    );
  }

  #entry(context: ReadContext, row: Row): [K, V] {
    return [this.#source.keyAt(row.key), this.#source.read(context, row)];
  }
}

const contentOf = (attribute: unknown): string => keyOfBytes(encodeContent(byValue(attribute)));

/** Gives each number the form that all numbers of its value have. */
function byValue(value: unknown): unknown {
  if (isNumeric(value)) return normalFormOf(value);
  if (Array.isArray(value)) return value.map(byValue);
  if (value instanceof Set) return new Set([...value].map(byValue));
  if (value instanceof Map) return new Map([...value].map(([key, part]) => [byValue(key), byValue(part)]));
  if (!isRecord(value)) return value;
  const copy = { ...value };
  for (const [name, part] of Object.entries(value)) Object.defineProperty(copy, name, { value: byValue(part) });
  return copy;
}
