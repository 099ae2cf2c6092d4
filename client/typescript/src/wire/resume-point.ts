import type { Reader } from '../kernel/reader.js';
import type { Writer } from '../kernel/writer.js';

/** Says what a process has of a share whose download is not finished. Only gateways look inside it. */
export interface ResumePoint {
  readonly share: number;
  readonly position: Uint8Array;
}

/** The position is copied, since a view of the packet would keep all of it. */
export const readResumePoint = (input: Reader): ResumePoint => ({
  share: input.varint(),
  position: input.bytes().slice(),
});

export const writeResumePoint = (out: Writer, { share, position }: ResumePoint) => out.varint(share).bytes(position);
