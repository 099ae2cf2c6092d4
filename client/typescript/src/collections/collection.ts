import { matches } from '../kernel/fields.js';
import { type Key, type KeyRange, withPrefix } from '../kernel/keys.js';
import { diff, type Entry } from '../kernel/tree.js';
import type { Transaction } from '../transaction/draft.js';
import { prefixOf } from '../values/collection-keys.js';
import { decodeObject, encodeObject, encodePatch, holdsPlainValue } from '../values/objects.js';
import { isRecord } from '../values/values.js';
import type { Changes, ReadContext } from '../view/snapshot.js';

/** Some fields of a record. Null stands for a field that is not there. */
export type SomeFields<V> = { readonly [Name in keyof V]?: V[Name] | null };

/** Sets some fields of a record without reading it. The leader aborts if it is absent, or differs from `onlyIf`. */
export interface Update<V> {
  readonly set: SomeFields<V>;
  readonly onlyIf?: SomeFields<V>;
}

/** What all collections have in common: a share, and a prefix in it. A collection holds no data, and is cheap to make. */
export abstract class SharedCollection {
  protected readonly prefix: Key;
  protected readonly range: KeyRange;

  constructor(
    readonly share: string,
    readonly name: string,
    kind: number,
  ) {
    this.prefix = prefixOf(name, kind);
    this.range = withPrefix(this.prefix);
  }

  changedIn(changes: Changes): boolean {
    return !this.changed(changes).next().done;
  }

  /** Closing a share deletes nothing, so one that is no longer open has no changes. */
  protected *changed({ before, after }: Changes): Generator<Key> {
    const copy = after.copies.get(this.share);
    if (copy) yield* diff(before.copies.get(this.share)?.tree, copy.tree, this.range);
  }

  protected stored(context: ReadContext, range = this.range, limit?: number): Entry[] {
    return context.reader(this.share).scan(range, limit);
  }

  protected getObject<V>(context: ReadContext, key: Key): V | undefined {
    const object = context.reader(this.share).get(key);
    return object && decodeObject<V>(object);
  }

  /** A record is sent as a patch, so that fields which only another version of the program knows survive. */
  protected putObject(tx: Transaction, key: Key, value: unknown): void {
    const writer = tx.writer(this.share);
    const wasRead = writer.hasRead(key);
    const stored = writer.peek(key);
    if (!isRecord(value) || (wasRead && (!stored || holdsPlainValue(stored)))) {
      return writer.write({ kind: 'put', key, object: encodeObject(value) });
    }
    const patch = encodePatch(value, wasRead ? stored : undefined);
    if (!wasRead || patch.length > 0) writer.write({ kind: 'patch', key, object: patch });
  }

  protected updateObject<V>(tx: Transaction, key: Key, { set, onlyIf = {} }: Update<V>): void {
    const writer = tx.writer(this.share);
    const [fields, patch] = [encodePatch(onlyIf), encodePatch(set)];
    if (writer.writesTo(key).length === 0) {
      writer.guard({ kind: 'matches', key, fields });
    } else if (!matches(writer.get(key), fields)) {
      // The leader would check the guard before this transaction's earlier writes, so it was checked here. That rests
      // on a read that may be stale, so the abort is left to the leader, which checks reads first.
      writer.guard({ kind: 'presence', key, present: true });
      writer.guard({ kind: 'presence', key, present: false });
    }
    writer.write({ kind: 'patchIfPresent', key, object: patch });
  }
}
