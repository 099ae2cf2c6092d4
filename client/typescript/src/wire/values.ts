// The values that Java encodes by hand too, under the names by which the generated messages know them.
import type { Key, KeyRange } from '../kernel/keys.js';
import type { Reader } from '../kernel/reader.js';
import type { Selection } from '../kernel/selection.js';
import type { Writer } from '../kernel/writer.js';
import { type Births, writeDelivered } from './attempt.js';
import { type HistoryPosition, readPosition } from './history.js';

export type { HistoryPosition, Key, KeyRange, Selection };
export { type Attempt, type Claim, writeAttempt, writeClaim } from './attempt.js';
export {
  type Bookmark as SignedBookmark,
  readBookmark as readSignedBookmark,
  writeBookmark as writeSignedBookmark,
} from './bookmark.js';
export { readPosition as readHistoryPosition, writePosition as writeHistoryPosition } from './history.js';
export { readId as readTxId, type TransactionId as TxId, writeId as writeTxId } from './id.js';
export { readResumePoint, type ResumePoint } from './resume-point.js';

export const readKey = (input: Reader): Key => input.key();

export const writeKey = (out: Writer, key: Key): Writer => out.key(key);

export const readKeyRange = (input: Reader): KeyRange => ({ from: input.key(), to: input.key() });

export const writeKeyRange = (out: Writer, { from, to }: KeyRange): Writer => out.key(from).key(to);

export function writeSelection(out: Writer, selection: Selection): Writer {
  writeKeyRange(out, selection).varint(Math.min(Math.ceil(selection.limit), 0x7fffffff));
  return selection.keys
    ? out.byte(173).list(selection.keys, (list, key) => list.key(key))
    : out.bool(selection.backwards);
}

/** It has one byte for each part of a collection's keys. */
export interface KeyForm {
  readonly prefix: Key;
  readonly parts: Uint8Array;
}

export const readKeyForm = (input: Reader): KeyForm => ({ prefix: input.key(), parts: input.bytes() });

export const writeKeyForm = (out: Writer, { prefix, parts }: KeyForm): Writer => out.key(prefix).bytes(parts);

/** Outside an attempt, this client acknowledges only by ranges. */
export interface Acknowledgement {
  readonly delivered: readonly Births[];
}

export const writeAcknowledgement = (out: Writer, { delivered }: Acknowledgement): Writer =>
  writeDelivered(out, delivered);

export type Returned = Uint8Array;

export const readReturned = (input: Reader): Returned => input.bytes();

export interface HistoryPage {
  readonly through: HistoryPosition;
  readonly names: Map<number, string>;
  readonly records: Uint8Array;
}

export const readHistoryPage = (input: Reader): HistoryPage => ({
  through: readPosition(input),
  names: new Map(input.list(() => [input.varint(), input.string()] as const)),
  records: input.bytes(),
});

const DENIALS = [
  'conflict',
  'blocked',
  'inDoubt',
  'snapshotTooOld',
  'abandoned',
  'guardFailed',
  'objectTooLarge',
  'fenced',
  'idUnusable',
  'impossibleTime',
  'tooMuchWork',
  'clusterFull',
  'moved',
  'shareDeleted',
  'outOfBounds',
  'readOnly',
  'duplicate',
  'quota',
] as const;

export interface Denial {
  readonly reason: (typeof DENIALS)[number];
  /** 0 if the reason concerns no key. */
  readonly share: number;
  readonly key: Key;
  /** What a failed guard met under its key, unless that was too large to send or has been forgotten. */
  readonly found?: { readonly object: Uint8Array | undefined };
}

export function readDenial(input: Reader): Denial {
  const denial = { reason: input.oneOf(DENIALS), share: input.varint(), key: input.key() };
  if (!['guardFailed', 'duplicate', 'quota'].includes(denial.reason) || input.byte() === 0) return denial;
  return { ...denial, found: { object: input.byte() === 0 ? undefined : input.bytes() } };
}
