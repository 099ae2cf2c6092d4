import type { MappingError } from '../errors.js';
import { Handle } from '../handle.js';
import type { Entry } from '../kernel/tree.js';
import { markingAll } from '../values/marks.js';
import { compareNumbers, normalFormOf, type Numeric } from '../values/numbers.js';
import { Decimal, Duration, Instant, Uuid } from '../values/types.js';
import type { ReadContext } from '../view/read-context.js';
import { requireSlice } from './collection.js';
import { ExactSum } from './exact-sum.js';
import type { SharedMap } from './map.js';
import { Projection } from './projection.js';
import { Ranking } from './ranking.js';

const FEW_PAGES = 32;

/** Texts are ordered by their UTF-16 code units. A missing value comes after all others. */
export type Sortable =
  string | number | bigint | boolean | Date | Instant | Duration | Decimal | Uuid | null | undefined;

/** Each function must be pure. It runs once for each version of an entry. */
export interface TableOptions<V, Sum extends string = never> {
  readonly where?: (value: V) => boolean;
  /** Gives what to sort by, the most significant first. Ties go by share, map and key. */
  readonly orderBy?: (value: V) => Sortable | readonly Sortable[];
  /** A missing value counts as 0. */
  readonly sums?: Readonly<Record<Sum, (value: V) => number | bigint | null | undefined>>;
}

/** A row is the very same object while its entry does not change, so a memoised component need not render it again. */
export interface TableRow<K, V> {
  readonly map: SharedMap<K, V>;
  readonly key: K;
  /** Each use gives a copy of your own. */
  readonly value: V;
}

type Part = string | Numeric | undefined;

interface Row<K, V> extends Entry {
  /** The index of its map. */
  readonly map: number;
  readonly order: readonly Part[];
  readonly terms: readonly (number | bigint)[];
  shown: TableRow<K, V> | undefined;
}

/**
 * Makes a table of the entries of one or more maps. Keep it: it is built on first use, and after that each change costs a logarithm.
 */
export function table<K, V, Sum extends string = never>(
  maps: SharedMap<K, V> | readonly SharedMap<K, V>[],
  options: TableOptions<V, Sum> = {},
): Table<K, V, Sum> {
  return new Table([maps].flat(), options, false);
}

/**
 * Rows that are filtered, sorted and added up. It agrees with the context that it is given, pending writes included. Each call reads all of
 * its maps, and so throws while an entry is in doubt or unreadable.
 */
export class Table<K, V, Sum extends string = never> extends Handle {
  readonly #maps: readonly SharedMap<K, V>[];
  readonly #options: TableOptions<V, Sum>;
  readonly #skipsUnreadable: boolean;
  readonly #projections: Projection<K, V, Row<K, V>>[];
  readonly #rows = new Ranking<Row<K, V>>(compareRows);
  readonly #sums: Map<string, ExactSum>;
  /** The last page of each slice, for as long as anybody has it. */
  readonly #pages = new Map<string, WeakRef<readonly TableRow<K, V>[]>>();
  #pagesToSweepAt = FEW_PAGES;

  /** @internal */
  constructor(maps: readonly SharedMap<K, V>[], options: TableOptions<V, Sum>, skipsUnreadable: boolean) {
    super();
    const { where = () => true, orderBy = () => [], sums = {}, ...others } = options;
    const termsOf = Object.values<(value: V) => unknown>(sums);
    if (Object.keys(others).length > 0 || [where, orderBy, ...termsOf].some((given) => typeof given !== 'function'))
      throw new TypeError("A table takes only the functions 'where' and 'orderBy', and named functions as 'sums'.");
    if (new Set(maps.map(({ share, name }) => `${name}/${share}`)).size < maps.length)
      throw new TypeError('A table cannot have a map twice.');
    this.#maps = [...maps].sort((a, b) => compareParts(a.share, b.share) || compareParts(a.name, b.name));
    this.#options = options;
    this.#skipsUnreadable = skipsUnreadable;
    this.#sums = new Map(Object.keys(sums).map((name) => [name, new ExactSum()]));
    const totals = [...this.#sums.values()];
    const rows = {
      add: (row: Row<K, V>) => (this.#rows.add(row), row.terms.forEach((term, i) => totals[i]!.add(term))),
      remove: (row: Row<K, V>) => (this.#rows.remove(row), row.terms.forEach((term, i) => totals[i]!.add(-term))),
    };
    this.#projections = this.#maps.map(({ source }, map) => {
      const rowOf = ({ key, object }: Entry, value: V) => {
        if (!where(value)) return undefined;
        const given: unknown = orderBy(value);
        const order = Array.isArray(given) ? given.map(partOf) : [partOf(given)];
        return { key, object, map, order, terms: termsOf.map((termOf) => checked(termOf(value))), shown: undefined };
      };
      return new Projection<K, V, Row<K, V>>(source, rowOf, rows);
    });
  }

  /** Makes a table like this one, which leaves out the unreadable entries instead of throwing. Keep that one. */
  skippingUnreadable(): Table<K, V, Sum> {
    return new Table(this.#maps, this.#options, true);
  }

  /**
   * Returns up to `count` rows from an index on, counted from the end with `backwards`. It is the very same array while none of them
   * changes, so a live query that returns it stays quiet.
   */
  page(context: ReadContext, from: number, count: number, { backwards = false } = {}): readonly TableRow<K, V>[] {
    requireSlice(from, count);
    return this.#derive(context, (now) => this.#pageIn(now, from, count, backwards));
  }

  #pageIn(context: ReadContext, from: number, count: number, backwards: boolean): readonly TableRow<K, V>[] {
    const end = this.#rows.size - from;
    const rows = backwards ? this.#rows.slice(end - count, end).reverse() : this.#rows.slice(from, from + count);
    if (context.edits) return markingAll(() => rows.map((row) => this.#readIn(context, row)));
    const label = `${from} ${count} ${backwards}`;
    const [old, now] = [this.#pages.get(label)?.deref(), rows.map((row) => (row.shown ??= this.#show(row)))];
    if (old?.length === now.length && old.every((row, i) => row === now[i])) return old;
    if (this.#pages.set(label, new WeakRef(now)).size > this.#pagesToSweepAt) {
      for (const [other, page] of this.#pages) if (!page.deref()) this.#pages.delete(other);
      this.#pagesToSweepAt = FEW_PAGES + 2 * this.#pages.size;
    }
    return Object.freeze(now);
  }

  size(context: ReadContext): number {
    return this.#derive(context, () => this.#rows.size);
  }

  /** Returns the sum over all rows. It is exact but for one rounding at the end. */
  sum(context: ReadContext, name: Sum): number {
    const sum = this.#sums.get(name);
    if (!sum) throw new TypeError(`This table has no sum '${name}'.`);
    return this.#derive(context, () => sum.value);
  }

  /** Returns why each entry is unreadable, or what one of the functions threw for it. Each error has its `share` and `key`. */
  unreadable(context: ReadContext): MappingError[] {
    return this.#projections.flatMap((projection) => [...projection.unreadable(context).values()]);
  }

  #derive<T>(context: ReadContext, read: (now: ReadContext) => T): T {
    const compute = (now: ReadContext) => {
      for (const projection of this.#projections) projection.readAll(now, this.#skipsUnreadable);
      return read(now);
    };
    return context.derive ? context.derive(compute) : compute(context);
  }

  #readIn(context: ReadContext, row: Row<K, V>): TableRow<K, V> {
    const { source } = this.#projections[row.map]!;
    return { map: this.#maps[row.map]!, key: source.keyAt(row.key), value: source.read(context, row) };
  }

  #show(row: Row<K, V>): TableRow<K, V> {
    const { source } = this.#projections[row.map]!;
    return Object.freeze({
      map: this.#maps[row.map]!,
      key: source.keyAt(row.key),
      get value() {
        return source.decode(row);
      },
    });
  }
}

function checked(term: unknown): number | bigint {
  if (term === undefined || term === null) return 0;
  if (typeof term === 'bigint' || Number.isFinite(term)) return term as number | bigint;
  throw new TypeError(`A table cannot add up the ${typeof term} ${String(term)}.`);
}

function partOf(given: unknown): Part {
  if (given === undefined || given === null) return undefined;
  if (typeof given === 'string' || typeof given === 'bigint') return given;
  if (typeof given === 'boolean' || (typeof given === 'number' && !Number.isNaN(given))) return Number(given);
  if (given instanceof Date) return BigInt(given.getTime()) * 1_000_000n;
  if (given instanceof Instant || given instanceof Duration)
    return BigInt(given.seconds) * 1_000_000_000n + BigInt(given.nanos);
  if (given instanceof Decimal) return normalFormOf(given);
  if (given instanceof Uuid) return given.text;
  throw new TypeError(`A table cannot sort by the ${typeof given} ${String(given)}.`);
}

function compareRows<K, V>(a: Row<K, V>, b: Row<K, V>): number {
  for (let i = 0; i < a.order.length && i < b.order.length; i++) {
    const order = compareParts(a.order[i], b.order[i]);
    if (order !== 0) return order;
  }
  return a.order.length - b.order.length || a.map - b.map || compareParts(a.key, b.key);
}

const rankOf = (part: Part): number => (part === undefined ? 2 : typeof part === 'string' ? 1 : 0);

function compareParts(a: Part, b: Part): number {
  if (a === b) return 0;
  if (typeof a === 'string' && typeof b === 'string') return a < b ? -1 : 1;
  return rankOf(a) - rankOf(b) || compareNumbers(a as Numeric, b as Numeric);
}
