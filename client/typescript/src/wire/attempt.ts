import { sha256 } from '@noble/hashes/sha2.js';
import type { Key, KeyRange, Span } from '../kernel/keys.js';
import type { Reader } from '../kernel/reader.js';
import { Writer } from '../kernel/writer.js';
import { type Write, writeWrite } from '../kernel/writes.js';
import { parseId, type TransactionId, writeId } from './id.js';

/** A condition that the leader checks against the current state, before any of the attempt's writes. */
export type Guard =
  | { kind: 'presence'; key: Key; present: boolean }
  | { kind: 'matches' | 'matchesExactly'; key: Key; fields: Uint8Array }
  | { kind: 'between'; key: Key; min: bigint; max: bigint }
  /** No object breaks it. It is a conflict if the range's first entry has gained a type beside these, which a write may have lost. */
  | { kind: 'sampledTypes'; key: Key; range: KeyRange; types: Uint8Array }
  /** No object breaks it. It is a conflict if a write would remove a field outside this tree, which has been stored since the snapshot. */
  | { kind: 'onlyKnownFields'; key: Key; tree: Uint8Array }
  /** No object breaks it, and its key is empty. The attempt passes only if the one that it names has committed, or if it names none. */
  | { kind: 'follows'; key: Key; earlier: { id: TransactionId; number: number } | undefined };

export const FIRST_VERSION_WITH_CHAINS = 12;
export const FIRST_VERSION_WITH_KNOWN_FIELDS = 11;

/** What an attempt did in one share. */
export interface Part {
  readonly share: number;
  readonly reads: readonly Span[];
  readonly guards: readonly Guard[];
  readonly writes: readonly Write[];
}

/** The births from the first number up to, and not including, the second. */
export interface Births {
  readonly from: number;
  readonly to: number;
}

export const MAX_RANGES = 8;

/** What has reached the sender of its origin's earlier outcomes. Ids of the application have the first form, and the library's the second. */
export type Acknowledgement = { readonly heardThrough: number } | { readonly delivered: readonly Births[] };

/** One run of a transaction's body. */
export interface Attempt {
  readonly id: TransactionId;
  readonly number: number;
  readonly rank: bigint;
  readonly snapshot: number;
  readonly acknowledgement: Acknowledgement;
  readonly parts: readonly Part[];
}

const MODES = ['read', 'commute', 'write'] as const;

/** Some keys that a turn is asked for, and how they will be used. */
export interface Claim {
  readonly share: number;
  readonly span: Span;
  readonly mode: (typeof MODES)[number];
}

export function writeAttempt(out: Writer, attempt: Attempt): Writer {
  const { acknowledgement } = attempt;
  writeId(out, attempt.id);
  if ('delivered' in acknowledgement) out.byte(0);
  out.varint(attempt.number).bigVarint(attempt.rank).varint(attempt.snapshot);
  if ('delivered' in acknowledgement) {
    writeDelivered(out, acknowledgement.delivered);
  } else {
    out.varint(acknowledgement.heardThrough);
  }
  return out.list(attempt.parts, writePart);
}

export function writeDelivered(out: Writer, delivered: readonly Births[]): Writer {
  out.byte(1 + delivered.length);
  for (const { from, to } of delivered) out.varint(from).varint(to - from);
  return out;
}

/** Returns what names the attempt's work to a gateway, without sending it again. */
export function fingerprintOf({ id, number, snapshot, parts }: Attempt): Uint8Array {
  return sha256(writeId(new Writer(), id).varint(number).varint(snapshot).list(parts, writePart).finish());
}

export function writeClaim(out: Writer, claim: Claim): Writer {
  return writeSpan(out.varint(claim.share), claim.span).byte(MODES.indexOf(claim.mode));
}

export function readSpan(input: Reader): Span {
  return input.byte() === 0 ? input.key() : { from: input.key(), to: input.key() };
}

function writeSpan(out: Writer, span: Span): Writer {
  return typeof span === 'string' ? out.byte(0).key(span) : out.byte(1).key(span.from).key(span.to);
}

function writePart(out: Writer, part: Part): Writer {
  return out.varint(part.share).list(part.reads, writeSpan).list(part.guards, writeGuard).list(part.writes, writeWrite);
}

function writeGuard(out: Writer, guard: Guard): Writer {
  switch (guard.kind) {
    case 'presence':
      return out.byte(1).key(guard.key).bool(guard.present);
    case 'matches':
      return out.byte(2).key(guard.key).bytes(guard.fields);
    case 'matchesExactly':
      return out.byte(4).key(guard.key).bytes(guard.fields);
    case 'between':
      return out.byte(3).key(guard.key).signed(guard.min).signed(guard.max);
    case 'sampledTypes':
      return out.byte(231).key(guard.key).key(guard.range.from).key(guard.range.to).bytes(guard.types);
    case 'onlyKnownFields':
      return out.byte(232).key(guard.key).bytes(guard.tree);
    case 'follows': {
      const { origin, birth } = guard.earlier ? parseId(guard.earlier.id) : { origin: 0n, birth: 0 };
      return out
        .byte(233)
        .key(guard.key)
        .i64(origin)
        .varint(birth)
        .varint(guard.earlier?.number ?? 0);
    }
  }
}
