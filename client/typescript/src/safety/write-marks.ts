import { OPS } from '../compute/program.js';
import { readFields } from '../kernel/fields.js';
import type { Key } from '../kernel/keys.js';
import { Reader } from '../kernel/reader.js';
import type { Guard, Part } from '../wire/attempt.js';

/**
 * How a call writes an entry or a field.
 *
 * - `commutes`: it adds or computes. On an entry, this also stands for an update, whose fields have marks of their own.
 * - `checks`: it is an update too, but has read the entry or has a condition on it, and so must follow all earlier writes of it.
 * - `overwrites`: it leaves nothing of what was there, and has not read that.
 * - `alone`: it does anything else.
 */
export type Mode = 'commutes' | 'checks' | 'overwrites' | 'alone';

/** What a run writes, as the `WriteOrder` needs it. */
export interface Marks {
  /** By the names of entries and fields. */
  readonly modes: ReadonlyMap<string, Mode>;
  /** Whether the run has read nothing and has no condition on what it writes, so that no other commit can change its writes. */
  readonly isBlind: boolean;
}

export const NO_MARKS: Marks = { modes: new Map(), isBlind: true };

/** No share's name has a star, and no key a character beyond a byte. */
const [AFTER_SHARE, AFTER_KEY] = ['*', '\u0100'];

export const entryName = (share: string, key: Key): string => share + AFTER_SHARE + key;
export const shareIn = (name: string): string => name.slice(0, name.indexOf(AFTER_SHARE));
export const keyIn = (name: string): Key => entryIn(name).slice(name.indexOf(AFTER_SHARE) + 1);

export function entryIn(name: string): string {
  const end = name.indexOf(AFTER_KEY, name.indexOf(AFTER_SHARE));
  return end < 0 ? name : name.slice(0, end);
}

/** Takes a run's parts, each with its share's name and what tells whether a key there has been read. */
export function marksOf(parts: readonly [string, Part, (key: Key) => boolean][]): Marks {
  const modes = new Map<string, Mode>();
  const mark = (name: string, mode: Mode) => modes.set(name, (modes.get(name) ?? mode) === mode ? mode : 'alone');
  let isBlind = true;
  for (const [share, { reads, guards, writes }, hasRead] of parts) {
    const conditioned = new Set(guards.filter(isCondition).map(({ key }) => key));
    isBlind &&= reads.length === 0;
    for (const write of writes) {
      const [entry, hasCondition] = [entryName(share, write.key), conditioned.has(write.key)];
      isBlind &&= !hasCondition;
      // An append gets a key of its own, and the order of a list counts as one entry.
      if (write.kind === 'append') continue;
      if ('element' in write) {
        mark(entry, write.kind === 'place' && (write.moveOnly || write.where !== 'last') ? 'alone' : 'commutes');
      } else if (write.kind === 'add') {
        mark(entry, hasRead(write.key) ? 'checks' : 'commutes');
      } else if (write.kind === 'patchIfPresent' || write.kind === 'compute') {
        mark(entry, hasRead(write.key) || (hasCondition && write.object.length > 0) ? 'checks' : 'commutes');
        for (const field of readFields(write.object).keys()) mark(entry + AFTER_KEY + field, 'overwrites');
        for (const [field, mode] of write.kind === 'compute' ? modesOfFields(write.program) : [])
          if (mode === 'overwrites' || !modes.has(entry + AFTER_KEY + field)) mark(entry + AFTER_KEY + field, mode);
      } else {
        mark(entry, hasCondition || hasRead(write.key) ? 'alone' : 'overwrites');
      }
    }
  }
  return { modes, isBlind };
}

/**
 * Returns those marks of a rerun by which its call is ordered. They are the entries by which it was ordered before, and those that it
 * overwrites unread beside all that its first run wrote. Any other is one that it has picked by what it has read, as a move picks an empty slot.
 */
export function marksOfRerun({ modes, isBlind }: Marks, first: Marks, former: Marks): Marks {
  const hasAllOfFirst = [...first.modes.keys()].every((name) => modes.has(entryIn(name)));
  const added = new Set<string>();
  for (const [name, mode] of hasAllOfFirst ? modes : [])
    if (mode === 'overwrites' && modes.get(entryIn(name)) !== 'checks') added.add(entryIn(name));
  const kept = new Map<string, Mode>();
  for (const [name, mode] of modes) {
    if (!former.modes.has(entryIn(name)) && !added.has(entryIn(name))) continue;
    // An update that reads only when it runs again still writes just its fields.
    kept.set(name, mode === 'checks' && former.modes.get(name) === 'commutes' ? 'commutes' : mode);
  }
  return { modes: kept, isBlind };
}

/** Every update has a guard on the field with no name, which only says that the object is a record. */
function isCondition(guard: Guard): boolean {
  if ('fields' in guard) return [...readFields(guard.fields).keys()].some((field) => field !== '');
  return guard.kind === 'presence' || guard.kind === 'between';
}

/** A program overwrites a field if what it leaves there does not rest on what was there. */
function modesOfFields(program: Uint8Array): [Key, Mode][] {
  const input = new Reader(program);
  input.varint();
  const names = input.list((field) => {
    const name = field.key();
    field.byte();
    field.byte();
    return name;
  });
  // Each field and each operand has a bit for every field on whose former value it rests.
  const [sources, stack] = [names.map((_, index) => 1 << index), [] as number[]];
  for (let left = input.varint(); left > 0; left--) {
    const op = OPS[input.byte()]!;
    if (op === 'constant') {
      input.bytes();
      stack.push(0);
    } else if (op === 'load') stack.push(sources[input.varint()]!);
    else if (op === 'store') sources[input.varint()] = stack.pop()!;
    else if (op === 'return') input.varint();
    // What a comparison or a return leaves on the stack is never used.
    else stack.push(stack.pop()! | stack.pop()!);
  }
  return names.map((name, index) => [name, sources[index]! & (1 << index) ? 'commutes' : 'overwrites']);
}
