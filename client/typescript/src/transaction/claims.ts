import { contains, type Key, keyOfBytes, rangeOf, withPrefix } from '../kernel/keys.js';
import { Writer } from '../kernel/writer.js';
import type { Write } from '../kernel/writes.js';
import { ListPart } from '../values/collection-keys.js';
import type { Attempt, Claim } from '../wire/attempt.js';

const MAX_BYTES = 32 << 20;
/** A gateway takes so many list items in a packet. */
const MAX_CLAIMS = 250_000;
/** The most that a claim takes on the wire, beside its keys. */
const CLAIM_BYTES = 12;
const UPDATES: readonly Write['kind'][] = ['patchIfPresent', 'compute', 'add', 'append', 'place', 'unplace'];

/** Returns all that the attempt uses. */
export function claimsOf({ parts, snapshot }: Attempt): Claim[] {
  return parts.flatMap(({ share, reads, guards, writes }) => [
    ...reads.map((span): Claim => ({ share, span, mode: 'read' })),
    ...guards.map(({ kind, key }): Claim => ({ share, span: key, mode: kind === 'between' ? 'commute' : 'read' })),
    ...writes.map((write): Claim => ({
      share,
      span: spanOf(write, snapshot),
      mode: write.kind === 'add' || write.kind === 'append' ? 'commute' : 'write',
    })),
  ]);
}

/**
 * Returns the claims for the first turn of an attempt. Updates leave no marks where their group votes last. So all that read nothing, and
 * have met a mark, can go on together once it has gone.
 */
export function firstClaimsOf(attempt: Attempt): Claim[] {
  const onlyUpdates = attempt.parts.every(
    ({ reads, writes }) => reads.length === 0 && writes.every(({ kind }) => UPDATES.includes(kind)),
  );
  return claimsOf(attempt).map((claim) =>
    onlyUpdates && claim.mode === 'write' ? { ...claim, mode: 'commute' } : claim,
  );
}

export const claimsOn = (claims: readonly Claim[], share: number, key: Key): Claim[] =>
  claims.filter((claim) => claim.share === share && contains(claim.span, key));

/** Tells whether they are all adds or appends, of which any number can go at once. */
export const commute = (claims: readonly Claim[]): boolean =>
  claims.length > 0 && claims.every(({ mode }) => mode === 'commute');

/**
 * Returns the first claims, without repeats: so many at most, and no more than one message can carry. They are never joined into
 * ranges, which would hold off the writers of keys that the transaction has not touched.
 */
export function firstDistinct(claims: readonly Claim[], most: number): Claim[] {
  const distinct = new Map<string, Claim>();
  let bytes = 0;
  for (const claim of claims) {
    if (distinct.size >= Math.min(most, MAX_CLAIMS) || bytes >= MAX_BYTES) break;
    const { from, to } = rangeOf(claim.span);
    distinct.set(JSON.stringify([claim.share, claim.span, claim.mode]), claim);
    bytes += CLAIM_BYTES + from.length + to.length;
  }
  return [...distinct.values()];
}

function spanOf(write: Write, snapshot: number): Claim['span'] {
  if (write.kind === 'append') {
    const earliest = new Writer().i64(BigInt(snapshot + 1)).finish();
    return { from: write.key + keyOfBytes(earliest), to: withPrefix(write.key).to };
  }
  const ordersList = write.kind === 'place' || write.kind === 'unplace';
  return ordersList
    ? { from: write.key + ListPart.elements, to: withPrefix(write.key + ListPart.positions).to }
    : write.key;
}
