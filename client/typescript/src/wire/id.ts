import type { Reader } from '../kernel/reader.js';
import type { Writer } from '../kernel/writer.js';

/** Names one transaction across all its reruns. It is the same text as in Java, so any process can resolve it. */
export type TransactionId = string;

export interface IdParts {
  readonly owner: bigint;
  readonly origin: bigint;
  readonly birth: number;
}

/** The owner is below 2^63, and has 8 digits if those suffice, so that an id has only one text. The birth is below 2^53. */
const FORM = /^([0-9a-f]{8}|(?!0{8})[0-7][0-9a-f]{15})-([0-9a-f]{16})-(00[01][0-9a-f]{13})$/;

export const hex = (value: number | bigint, digits: number) => value.toString(16).padStart(digits, '0');

export function formatId({ owner, origin, birth }: IdParts): TransactionId {
  return `${hex(owner, owner >> 32n === 0n ? 8 : 16)}-${hex(BigInt.asUintN(64, origin), 16)}-${hex(birth, 16)}`;
}

export function parseId(id: TransactionId): IdParts {
  const parts = FORM.exec(id);
  if (!parts) throw new TypeError(`'${id}' is not a transaction id.`);
  return { owner: BigInt(`0x${parts[1]}`), origin: BigInt(`0x${parts[2]}`), birth: parseInt(parts[3]!, 16) };
}

export function readId(input: Reader): TransactionId {
  return formatId({ owner: input.bigVarint(), origin: input.i64(), birth: input.varint() });
}

export function writeId(out: Writer, id: TransactionId): Writer {
  const { owner, origin, birth } = parseId(id);
  return out.bigVarint(owner).i64(origin).varint(birth);
}
