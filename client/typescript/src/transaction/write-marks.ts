import { readFields } from '../kernel/fields.js';
import type { Key } from '../kernel/keys.js';
import { Reader } from '../kernel/reader.js';
import type { Draft } from './draft.js';
import { splitKey } from '../values/collection-keys.js';
import type { Marks, Mode } from './write-order.js';

/** Returns what a run writes. One that a doubt or a fetch has stopped at an entry, or at the first of a collection, may be about to write there too. */
export function marksOf(draft: Draft): Marks {
  const marks: Marks = new Map();
  const mark = (name: string, mode: Mode) => marks.set(name, (marks.get(name) ?? mode) === mode ? mode : 'alone');
  const remotes = new Set(draft.remoteWriters.map(({ base }) => base.name));
  for (const writer of draft.shareWriters) {
    const [share, { reads, guards, writes }] = [writer.base.name, writer.toPart()];
    const read = new Set(reads);
    const guarded = new Set(guards.filter((guard) => 'fields' in guard).map(({ key }) => key));
    for (const write of writes) {
      if (write.kind === 'append' || 'element' in write) continue;
      const entry = `${share}*${write.key}`;
      if (remotes.has(share)) marks.set(collectionOf(share, write.key), 'commutes');
      if (read.has(write.key)) {
        mark(entry, 'alone');
      } else if (write.kind === 'patchIfPresent' || write.kind === 'compute') {
        mark(entry, write.object.length > 0 && guarded.has(write.key) ? 'guarded' : 'commutes');
        const set = readFields(write.object);
        for (const field of set.keys()) mark(`${entry}\u0100${field}`, 'overwrites');
        for (const field of write.kind === 'compute' ? fieldsOf(write.program) : [])
          if (!set.has(field)) mark(`${entry}\u0100${field}`, 'commutes');
      } else {
        mark(entry, write.kind === 'add' ? 'commutes' : 'overwrites');
      }
    }
  }
  for (const { need, base, needsSample } of draft.remoteWriters) {
    if (need?.selection.limit !== 1) continue;
    const { from } = need.selection;
    marks.set(needsSample ? collectionOf(base.name, from) : `${base.name}*${from}`, 'alone');
  }
  const { inDoubt } = draft;
  if (inDoubt) marks.set(`${inDoubt.base.name}*${inDoubt.doubtful}`, 'alone');
  return marks;
}

/** No share's name has a star. */
export const onlyIn = (marks: Marks, shares: ReadonlySet<string>): Marks =>
  new Map([...marks].filter(([name]) => shares.has(name.slice(0, name.indexOf('*')))));

const collectionOf = (share: string, key: Key) => `${share}*\u0100${splitKey(key)?.name}`;

function fieldsOf(program: Uint8Array): Key[] {
  const input = new Reader(program);
  input.varint();
  return input.list((field) => {
    const name = field.key();
    field.byte();
    field.byte();
    return name;
  });
}
