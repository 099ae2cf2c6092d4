import { Reader } from '../kernel/reader.js';
import { readToProcess, type ToProcess } from './messages.js';

export type { Problem, ToProcess } from './messages.js';
export type { Denial } from './values.js';

/** The messages of some kinds. */
export type Incoming<Kind extends ToProcess['kind']> = Extract<ToProcess, { kind: Kind }>;

export function decodePacket(packet: Uint8Array): ToProcess[] {
  return new Reader(packet).all(readToProcess);
}
