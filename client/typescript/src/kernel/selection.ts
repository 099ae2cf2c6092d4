import { type Key, type KeyRange, rangeOf, type Span, successor } from './keys.js';

/** The first objects of a range, or the last. */
export interface Selection extends KeyRange {
  readonly limit: number;
  readonly backwards: boolean;
  /** If given, only their objects are selected. They rise, and lie in the range. */
  readonly keys?: readonly Key[];
}

export const MAX_KEYS = 1_000;

export const allOf = (span: Span): Selection => ({
  ...rangeOf(span),
  limit: typeof span === 'string' ? 1 : Infinity,
  backwards: false,
});

export const ofKeys = (rising: readonly Key[]): Selection => ({
  from: rising[0]!,
  to: successor(rising.at(-1)!),
  limit: rising.length,
  backwards: false,
  keys: rising,
});

/** Returns the part of the range that a walk has seen when it stops at the key. */
export const through = ({ from, to, backwards }: Selection, key: Key): KeyRange =>
  backwards ? { from: key, to } : { from, to: successor(key) };
