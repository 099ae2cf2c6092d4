import { OPS } from '../compute/program.js';
import { readFields } from '../kernel/fields.js';
import type { Key } from '../kernel/keys.js';
import { Reader } from '../kernel/reader.js';
import type { Guard, Part } from '../wire/attempt.js';

/**
 * How a call writes an entry or a field.
 *
 * - `commutes`: it adds. On an entry, this also stands for an update, whose fields have marks of their own.
 * - `commutes by …`: it computes in another way, and commutes only with its like.
 * - `checks`: it is an update too, but has read the entry or has a condition on it, and so must follow all earlier writes of it.
 * - `overwrites`: it leaves nothing of what was there, and has not read that.
 * - `alone`: it does anything else.
 */
export type Mode = 'commutes' | `commutes by ${string}` | 'checks' | 'overwrites' | 'alone';

export const commutes = (mode: Mode): boolean => mode.startsWith('commutes');

/** What a run writes, as the `WriteOrder` needs it. */
export interface Marks {
  /** By the names of entries and fields. */
  readonly modes: ReadonlyMap<string, Mode>;
  /** Whether the run has read nothing and has no condition on what it writes, so that no other commit can change its writes. */
  readonly isBlind: boolean;
  /** Whether the run has read no object or order that it writes. One that has would only lose behind an earlier write of that. */
  readonly suitsChain?: boolean | undefined;
  /** The orders of lists, whose fields are elements and anchors. */
  readonly lists?: ReadonlySet<string> | undefined;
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

type KeyTest = (key: Key) => boolean;

/** Takes a run's parts, each with its share's name and what tells whether a key there has been read, and whether it held an object. */
export function marksOf(parts: readonly [string, Part, KeyTest, KeyTest][]): Marks {
  const modes = new Map<string, Mode>();
  const mark = (name: string, mode: Mode) => modes.set(name, both(modes.get(name) ?? mode, mode));
  let lists: Set<string> | undefined;
  let [isBlind, suitsChain] = [true, true];
  for (const [share, { reads, guards, writes }, hasRead, hasFound] of parts) {
    const conditioned = new Set(guards.filter(isCondition).map(({ key }) => key));
    isBlind &&= reads.length === 0;
    for (const write of writes) {
      const [entry, hasCondition] = [entryName(share, write.key), conditioned.has(write.key)];
      isBlind &&= !hasCondition;
      suitsChain &&= isBlind || !('element' in write ? hasRead : hasFound)(write.key);
      // An append gets a key of its own.
      if (write.kind === 'append') continue;
      if ('element' in write) {
        // Changes to a list commute unless they name the same element, anchor or end. So those count as the fields of its order.
        const moves = write.kind === 'place' && (write.moveOnly || write.where !== 'last');
        const named = [write.element];
        if (write.kind === 'place') named.push(['first', 'last'].includes(write.where) ? write.where : write.anchor);
        (lists ??= new Set()).add(entry);
        mark(entry, moves && hasRead(write.key) ? 'checks' : 'commutes');
        for (const each of named) mark(entry + AFTER_KEY + each, moves ? 'alone' : 'commutes');
      } else if (write.kind === 'add') {
        mark(entry, hasRead(write.key) ? 'checks' : 'commutes');
      } else if (write.kind === 'patchIfPresent' || write.kind === 'compute') {
        mark(entry, hasRead(write.key) || (hasCondition && write.object.length > 0) ? 'checks' : 'commutes');
        for (const field of readFields(write.object).keys()) mark(entry + AFTER_KEY + field, 'overwrites');
        for (const [field, mode] of write.kind === 'compute' ? modesOfFields(write.program) : [])
          if (modes.get(entry + AFTER_KEY + field) !== 'overwrites') mark(entry + AFTER_KEY + field, mode);
      } else {
        mark(entry, hasCondition || hasRead(write.key) ? 'alone' : 'overwrites');
      }
    }
  }
  return { modes, isBlind, suitsChain, lists };
}

const updates = (mode: Mode): boolean => mode === 'commutes' || mode === 'checks';
const both = (one: Mode, other: Mode): Mode =>
  one === other ? one : updates(one) && updates(other) ? 'checks' : 'alone';

/**
 * Returns those marks of a rerun by which its call is ordered. They are the entries by which it was ordered before, and those that it
 * overwrites unread beside all that its first run wrote. Any other is one that it has picked by what it has read, as a move picks an empty slot.
 * Each element of a list counts as an entry.
 */
export function marksOfRerun({ modes, isBlind, suitsChain, lists }: Marks, first: Marks, former: Marks): Marks {
  const hasAllOfFirst = [...first.modes.keys()].every((name) => modes.has(entryIn(name)));
  const added = new Set<string>();
  for (const [name, mode] of hasAllOfFirst ? modes : [])
    if (mode === 'overwrites' && modes.get(entryIn(name)) !== 'checks') added.add(entryIn(name));
  const kept = new Map<string, Mode>();
  for (const [name, mode] of modes) {
    const entry = lists?.has(entryIn(name)) ? name : entryIn(name);
    if (!former.modes.has(entry) && !added.has(entry)) continue;
    // An update that reads only when it runs again still writes just its fields.
    kept.set(name, mode === 'checks' && former.modes.get(name) === 'commutes' ? 'commutes' : mode);
  }
  return { modes: kept, isBlind, suitsChain };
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
  const code = input.list((instruction) => {
    const op = OPS[instruction.byte()]!;
    if (op === 'constant') instruction.bytes();
    return { op, field: op === 'load' || op === 'store' || op === 'return' ? instruction.varint() : 0 };
  });
  return names.map((name, field) => {
    const effect = effectOn(field, code);
    if (effect === 'constant') return [name, 'overwrites'];
    if (effect === 'load' || effect === 'plus') return [name, 'commutes'];
    // Any other program commutes only with itself.
    return [name, `commutes by ${['times', 'max', 'min'].includes(effect) ? effect : program.join()}`];
  });
}

/**
 * Returns the one operator that the code applies to a field's former value. It is `constant` if the result does not rest on that value,
 * `load` if it is that value, and `store` if no one operator tells.
 */
function effectOn(target: number, code: readonly { op: string; field: number }[]): string {
  const [effects, stack] = [new Map([[target, 'load']]), [] as string[]];
  for (const { op, field } of code) {
    if (op === 'constant') stack.push(op);
    else if (op === 'load') stack.push(effects.get(field) ?? 'constant');
    else if (op === 'store') effects.set(field, stack.pop()!);
    // What a comparison or a return leaves on the stack is never used.
    else if (op !== 'return') stack.push(effectOf(op, stack.pop()!, stack.pop()!));
  }
  return effects.get(target)!;
}

function effectOf(op: string, right: string, left: string): string {
  if (right !== 'constant' && (left !== 'constant' || op === 'minus')) return 'store';
  const [before, applied] = [left === 'constant' ? right : left, op === 'minus' ? 'plus' : op];
  if (before === 'constant') return before;
  return ['load', 'orElse', applied].includes(before) ? applied : 'store';
}
