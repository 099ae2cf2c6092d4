import type { ValueKind } from './shape.js';

export const Tag = {
  null: 0x00,
  false: 0x01,
  true: 0x02,
  integer: 0x03,
  float: 0x04,
  string: 0x05,
  bytes: 0x06,
  list: 0x07,
  set: 0x08,
  map: 0x09,
  record: 0x0a,
  uuid: 0x0b,
  instant: 0x0c,
  duration: 0x0d,
  decimal: 0x0e,
  ref: 0x0f,
} as const;

/** The kind of each tag's values. Null, and a tag that this version lacks, fit any shape. */
export const KINDS: readonly (ValueKind | undefined)[] = [
  undefined,
  ...(['boolean', 'boolean', 'number', 'number', 'string', 'bytes'] as const),
  ...(['collection', 'collection', 'collection', 'record', 'uuid', 'instant', 'duration', 'decimal', 'ref'] as const),
];
