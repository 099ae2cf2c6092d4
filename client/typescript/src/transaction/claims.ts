import { keyOfBytes, type KeyRange, rangeOf, withPrefix } from '../kernel/keys.js';
import { Writer } from '../kernel/writer.js';
import type { Write } from '../kernel/writes.js';
import { ListPart } from '../values/collection-keys.js';
import type { Attempt, Claim } from '../wire/attempt.js';

const MAX_CLAIMS = 512;

/** Returns all that the attempt uses. */
export function claimsOf({ parts, snapshot }: Attempt): Claim[] {
  return parts.flatMap(({ share, reads, guards, writes }) => [
    ...reads.map((span): Claim => ({ share, span, mode: 'read' })),
    ...guards.map(({ kind, key }): Claim => ({ share, span: key, mode: kind === 'between' ? 'commute' : 'read' })),
    ...writes.map((write): Claim => ({
      share,
      span: spanOf(write, snapshot),
      mode: write.kind === 'add' ? 'commute' : 'write',
    })),
  ]);
}

/** Drops repeats, and replaces a great many claims with one range for each share and mode. */
export function condensed(claims: readonly Claim[]): Claim[] {
  const distinct = new Map(claims.map((claim) => [JSON.stringify([claim.share, claim.span, claim.mode]), claim]));
  if (distinct.size <= MAX_CLAIMS) return [...distinct.values()];
  const widest = new Map<string, Claim & { span: KeyRange }>();
  for (const { share, span, mode } of distinct.values()) {
    const { from, to } = rangeOf(span);
    const sofar = widest.get(share + mode)?.span ?? { from, to };
    const widened = { from: from < sofar.from ? from : sofar.from, to: to > sofar.to ? to : sofar.to };
    widest.set(share + mode, { share, span: widened, mode });
  }
  return [...widest.values()];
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
