import { contains, isReserved, type Key, type KeyRange, type Span } from './keys.js';

/** The keys of a share that a process has open. The reserved keys are always among them, since doubts lie there. */
export class KeyRanges {
  static readonly ALL = new KeyRanges([{ from: '', to: '\xff' }]);

  /** In order, and joined where they touch. */
  readonly list: readonly KeyRange[];
  readonly isAll: boolean;

  /** Takes ranges in any order, which may overlap. */
  constructor(ranges: readonly KeyRange[]) {
    const list: KeyRange[] = [];
    for (const range of [...ranges].sort((a, b) => (a.from < b.from ? -1 : Number(a.from > b.from)))) {
      const last = list.at(-1);
      if (!last || last.to < range.from) list.push(range);
      else if (last.to < range.to) list[list.length - 1] = { from: last.from, to: range.to };
    }
    this.list = list;
    this.isAll = list[0]?.from === '' && isReserved(list[0].to);
  }

  static union(all: readonly KeyRanges[]): KeyRanges {
    return new KeyRanges(all.flatMap(({ list }) => list));
  }

  covers(other: KeyRanges): boolean {
    return this.isAll || other.list.every((range) => this.has(range));
  }

  equals(other: KeyRanges): boolean {
    return this === other || (this.covers(other) && other.covers(this));
  }

  has(span: Span): boolean {
    return this.firstOutside(span) === undefined;
  }

  /** Returns the parts of the range that are among these. */
  within({ from, to }: KeyRange): KeyRange[] {
    return this.list
      .map((open) => ({ from: open.from > from ? open.from : from, to: open.to < to ? open.to : to }))
      .filter((part) => part.from < part.to);
  }

  /** Returns the parts of these that the others lack. */
  without({ list }: KeyRanges): KeyRange[] {
    return ['', ...list.map(({ to }) => to)].flatMap((from, i) => this.within({ from, to: list[i]?.from ?? '\xff' }));
  }

  /** Returns the lowest key of the span that is not among these, if there is one. */
  firstOutside(span: Span): Key | undefined {
    const first = typeof span === 'string' ? span : span.from;
    if (this.isAll || isReserved(first)) return undefined;
    const held = lastThat(this.list, ({ from }) => from <= first);
    if (!held || held.to <= first) return first;
    return contains(span, held.to) ? held.to : undefined;
  }
}

/** Searches ranges that are in order. */
export function lastThat(
  ranges: readonly KeyRange[],
  isEarlyEnough: (range: KeyRange) => boolean,
): KeyRange | undefined {
  let [low, high] = [0, ranges.length];
  while (low < high) {
    const middle = (low + high) >>> 1;
    if (isEarlyEnough(ranges[middle]!)) low = middle + 1;
    else high = middle;
  }
  return ranges[low - 1];
}
