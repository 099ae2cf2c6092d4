import type { Reader } from '../kernel/reader.js';
import type { Writer } from '../kernel/writer.js';

/** How far the process has followed a group's history. By these a gateway can tell that the cluster has lost some of it. */
export interface Bookmark {
  readonly group: number;
  readonly era: bigint;
  readonly index: number;
  /** Shows that a gateway gave it out. The process only hands it back. */
  readonly signature: bigint;
}

export const writeBookmark = (out: Writer, { group, era, index, signature }: Bookmark): Writer =>
  out.varint(group).i64(era).varint(index).i64(signature);

export const readBookmark = (input: Reader): Bookmark => ({
  group: input.varint(),
  era: input.i64(),
  index: input.varint(),
  signature: input.i64(),
});
