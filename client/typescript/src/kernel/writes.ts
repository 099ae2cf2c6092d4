import { counterHolding, countIn, patched } from './fields.js';
import type { Key } from './keys.js';
import { MalformedError, type Reader } from './reader.js';
import { get, put, remove, type Tree } from './tree.js';
import type { Writer } from './writer.js';

/** What frames hold. */
export type Change =
  | { kind: 'put'; key: Key; object: Uint8Array }
  | { kind: 'delete'; key: Key }
  | { kind: 'patch'; key: Key; object: Uint8Array }
  | { kind: 'add'; key: Key; delta: bigint };

/** What attempts hold. The key of an append, a place or an unplace is the prefix of its collection. */
export type Write =
  | Change
  | { kind: 'patchIfPresent'; key: Key; object: Uint8Array }
  | { kind: 'replace'; key: Key; object: Uint8Array }
  | {
      kind: 'compute';
      key: Key;
      object: Uint8Array;
      program: Uint8Array;
      /** Returns the program for a cluster that has no safe integers. */
      olderProgram?: () => Uint8Array;
      /** Returns the patch that a leader would make of an object, or why it would deny the attempt. */
      atLeader: (object: Uint8Array | undefined) => Uint8Array | 'falseGuard' | 'error';
    }
  | { kind: 'append'; key: Key; object: Uint8Array }
  | { kind: 'place'; key: Key; element: Key; where: Where; anchor: Key; moveOnly: boolean }
  | { kind: 'unplace'; key: Key; element: Key };

const KINDS = {
  put: 1,
  delete: 2,
  patch: 3,
  add: 4,
  patchIfPresent: 5,
  append: 6,
  place: 7,
  unplace: 8,
  replace: 9,
  compute: 10,
};
const PLACES = ['first', 'last', 'before', 'after'] as const;

export type Where = (typeof PLACES)[number];

export function writeWrite(out: Writer, write: Write): void {
  out.byte(KINDS[write.kind]).key(write.key);
  if ('object' in write) out.bytes(write.object);
  if (write.kind === 'compute') out.bytes(write.program);
  if (write.kind === 'add') out.signed(write.delta);
  if ('element' in write) out.key(write.element);
  if (write.kind === 'place') out.byte(PLACES.indexOf(write.where)).key(write.anchor).bool(write.moveOnly);
}

export function readChange(input: Reader): Change {
  const [kind, key] = [input.byte(), input.key()];
  switch (kind) {
    case KINDS.put:
      // Copied, or each object would keep its whole packet alive.
      return { kind: 'put', key, object: input.bytes().slice() };
    case KINDS.delete:
      return { kind: 'delete', key };
    case KINDS.patch:
      return { kind: 'patch', key, object: input.bytes() };
    case KINDS.add:
      return { kind: 'add', key, delta: input.signed() };
    default:
      throw new MalformedError(`${kind} is no kind of change`);
  }
}

export function applyChange(tree: Tree, change: Change): Tree {
  if (change.kind === 'delete') return remove(tree, change.key);
  return put(tree, change.key, change.kind === 'put' ? change.object : objectAfter(change, get(tree, change.key))!);
}

export function objectAfter(change: Change, before: Uint8Array | undefined): Uint8Array | undefined {
  switch (change.kind) {
    case 'put':
      return change.object;
    case 'delete':
      return undefined;
    case 'patch':
      return patched(before, change.object);
    case 'add':
      return counterHolding(countIn(before) + change.delta);
  }
}
