import type { Reader } from '../kernel/reader.js';
import type { Writer } from '../kernel/writer.js';
import { hex } from './id.js';

/** A point in the order of the history's records. */
export interface HistoryPosition {
  /** The commit's time, and the birth, origin and owner of its id, in 16 hexadecimal digits each. These sort as the commits do. */
  readonly commit: string;
  /** Tells apart the records of one commit. */
  readonly part: number;
}

/** It lies after all the records of a commit. */
export const LAST_PART = 2 ** 52 - 1;

/** The commit at which a consumer stands that a restore has brought back. */
export const BEFORE_RESTORE = '0'.repeat(64);

const LAST_ID = '7fffffffffffffffffffffffffffffff7fffffffffffffff';

/** Returns what follows all the commits of a time. */
export const endOfTime = (time: number): string => hex(time, 16) + LAST_ID;

/** Tells whether it follows all the commits up to a time. The highest birth says so, and the rest of the id is then for the servers. */
export const covers = (commit: string, time: number): boolean => commit >= endOfTime(time).slice(0, 32);

const field = (commit: string, index: number) => BigInt(`0x${commit.slice(16 * index, 16 * index + 16)}`);

export const timeOf = (commit: string): number => parseInt(commit.slice(0, 16), 16);

export const idOf = (commit: string) => ({
  birth: Number(field(commit, 1)),
  origin: field(commit, 2),
  owner: field(commit, 3),
});

export function readPosition(input: Reader): HistoryPosition {
  const [time, owner, origin, birth] = [input.varint(), input.bigVarint(), input.i64(), input.bigVarint()];
  const commit = hex(time, 16) + hex(birth, 16) + hex(BigInt.asUintN(64, origin), 16) + hex(owner, 16);
  return { commit, part: input.varint() };
}

export const writePosition = (out: Writer, { commit, part }: HistoryPosition): Writer =>
  out
    .bigVarint(field(commit, 0))
    .bigVarint(field(commit, 3))
    .i64(field(commit, 2))
    .bigVarint(field(commit, 1))
    .varint(part);
