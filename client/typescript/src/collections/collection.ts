import { Program } from '../compute/program.js';
import type { UpdateResult } from '../compute/results.js';
import { compile, type Update } from '../compute/update.js';
import { Handle } from '../handle.js';
import { NO_BYTES, patched, readFields } from '../kernel/fields.js';
import { type Key, type KeyRange, sameBytes, withPrefix } from '../kernel/keys.js';
import { count, type Entry } from '../kernel/tree.js';
import type { Transaction } from '../transaction/draft.js';
import type { Site } from '../transaction/edits.js';
import type { ShareWriter } from '../transaction/share-writer.js';
import { KEY_CODECS, LEASE_NOTES, noteKeyOf, prefixOf } from '../values/collection-keys.js';
import { decodeAt, difference, namesIn, objectOf, patchOf, PLAIN_FIELD } from '../values/objects.js';
import type { Layout } from '../values/shape.js';
import { hasParts } from '../values/values.js';
import type { ShareCopy, ShareReader } from '../view/share-copy.js';
import { type Changes, copyBefore } from '../view/changes.js';
import type { ReadContext } from '../view/snapshot.js';
import type { ShareIdentity } from '../view/share-identity.js';
import { ComputedUpdate, explaining } from './computed-update.js';
import { KeyTypeCheck } from './key-type.js';
import { guardUpdate } from './update-guard.js';

/** What all collections have in common: a share, and a prefix in it. A collection holds no data, and is cheap to make. */
export abstract class SharedCollection extends Handle {
  readonly share: string;
  /** @internal */
  protected readonly identity: ShareIdentity;
  protected readonly prefix: Key;
  protected readonly range: KeyRange;
  readonly #keyCheck: KeyTypeCheck;

  constructor(
    identity: ShareIdentity,
    readonly name: string,
    kind: number,
    /** @internal */
    protected readonly layout?: Layout,
  ) {
    super();
    this.share = identity.name;
    this.identity = identity;
    this.#keyCheck = new KeyTypeCheck(name, kind);
    this.prefix = prefixOf(name, kind);
    this.range = withPrefix(this.prefix);
  }

  /** Tells whether the changes touch this collection, if only in that some of it goes into doubt or comes out of it. */
  changedIn(changes: Changes): boolean {
    const doubted = this.#copyAfter(changes)?.spansDoubtedDifferently(copyBefore(changes, this.share), this.range);
    return Boolean(doubted?.length) || !this.changed(changes).next().done;
  }

  protected *changed(changes: Changes): Generator<Key> {
    const after = this.#copyAfter(changes);
    if (!after) return;
    let isUnchanged = true;
    for (const key of after.keysChangedSince(copyBefore(changes, this.share), this.range)) {
      isUnchanged = false;
      yield key;
    }
    // A watcher must still hear that its last keys have gone, if those of another type have taken their place.
    if (isUnchanged) this.#keyCheck.toRead(after);
  }

  /** Closing a share deletes nothing, so one that is no longer open, or unavailable, has no changes. */
  #copyAfter(changes: Changes): ShareCopy | undefined {
    const copy = changes.after.copies.get(this.share);
    return copy?.identity.generation === this.identity.generation ? copy : undefined;
  }

  protected reader(context: ReadContext): ShareReader {
    return this.#keyCheck.toRead(this.identity.find((name, share) => context.reader(name, share)));
  }

  protected writer(tx: Transaction): ShareWriter {
    return this.#keyCheck.toWrite(this.identity.find((name, share) => tx.writer(name, share)));
  }

  protected stored(context: ReadContext, range = this.range, limit?: number, backwards?: boolean): Entry[] {
    return this.reader(context).scan(range, limit, backwards);
  }

  protected count(context: ReadContext, range = this.range): number {
    const reader = this.reader(context);
    reader.dependOn(range);
    return count(reader.tree, range);
  }

  protected decode<V>({ key, object }: Entry): V {
    return decodeAt(this.share, key, object, this.layout);
  }

  /** Decodes a value that is handed to the program, which may build another from it. */
  protected read<V>(context: ReadContext, entry: Entry): V {
    const value = this.decode<V>(entry);
    context.edits?.meet(this.#siteOf(context, entry.key), entry.object, 'read');
    return value;
  }

  protected getObject<V>(context: ReadContext, key: Key): V | undefined {
    const object = this.reader(context).get(key);
    return object && this.read<V>(context, { key, object });
  }

  /** Writes a value by the rule of `SharedMap.put`. */
  protected putObject(tx: Transaction, key: Key, value: unknown): void {
    const [writer, site] = [this.writer(tx), this.#siteOf(tx, key)];
    const stored = tx.edits.remove(site, writer);
    if (!stored) tx.edits.sample(site, writer, this.prefix, this.valueRange);
    const [encoded, built] = tx.edits.encode(site, value, 'put');
    const object = objectOf(encoded);
    const [first] = built;
    if (
      first?.at.path === '' &&
      !first.names.has(PLAIN_FIELD) &&
      !writer.hasRead(key) &&
      writer.writesTo(key).length === 0
    ) {
      // Nested records come first, so none was built. The leader checks that the object has no other fields, so the key need not be read.
      const names = [PLAIN_FIELD, ...first.names, ...(this.layout?.fields?.keys() ?? [])];
      const patch = patchOf(encoded, names);
      if (!stored || sameBytes(object, patched(stored, patch))) {
        tx.edits.removeBlindly(site, false, names);
        return writer.write({ kind: 'replace', key, object: patch });
      }
    }
    // That nothing is lost rests on the stored object, and so holds only if that is still there at commit.
    if (first) writer.getUnlessWritten(key);
    if (writer.isUnseen(key)) tx.edits.removeBlindly(site, hasParts(encoded));
    writeWhole(writer, key, object);
  }

  protected overwriteObject(tx: Transaction, key: Key, value: unknown): void {
    const [writer, site] = [this.writer(tx), this.#siteOf(tx, key)];
    const object = objectOf(tx.edits.encode(site, value, 'new')[0]);
    this.#discard(tx, key, 'overwritten');
    writeWhole(writer, key, object);
  }

  protected appendObject(tx: Transaction, value: unknown): void {
    const [writer, site] = [this.writer(tx), this.#siteOf(tx, this.prefix)];
    tx.edits.sample(site, writer, this.prefix, this.valueRange);
    writer.write({
      kind: 'append',
      key: this.prefix,
      object: objectOf(tx.edits.encode(site, value, 'put')[0]),
    });
  }

  protected deleteObject(tx: Transaction, key: Key): void {
    this.#discard(tx, key, 'removed');
    this.writer(tx).write({ kind: 'delete', key });
  }

  /** Notes an object that goes, and that no value takes the place of. So it has a site of its own. */
  #discard(tx: Transaction, key: Key, meeting: 'removed' | 'overwritten'): void {
    const [writer, site] = [this.writer(tx), this.#siteOf(tx, key)];
    tx.edits.remove(site, writer, meeting);
    if (writer.isUnseen(key)) tx.edits.removeBlindly(site, true);
  }

  /** The keys under which the collection has its values. */
  protected get valueRange(): KeyRange {
    return this.range;
  }

  #siteOf(context: ReadContext, key: Key): Site {
    return { reader: this.reader(context), collection: this.name, layout: this.layout, key };
  }

  protected updateObject<V, R extends keyof V>(
    tx: Transaction,
    key: Key,
    update: Update<V, R>,
  ): UpdateResult<Pick<V, R>> {
    const writer = this.writer(tx);
    const { set, setByCode, onlyIf, code } = explaining(this.share, key, () => compile<V>(update));
    if (code.length === 0) {
      // A record that was read brings its stored forms, so it is not copied.
      const patch = this.#patchFor(tx, key, update.set ?? {});
      guardUpdate(writer, key, onlyIf, this.layout);
      writer.write({ kind: 'patchIfPresent', key, object: patch });
    } else {
      const program = explaining(this.share, key, () => new Program(code, this.layout));
      // The leader checks the type only of a field that it loads.
      const computed = namesIn(update.set ?? {}).filter((name) => program.names.includes(name));
      if (this.layout && computed.length > 0) tx.edits.remove(this.#siteOf(tx, key), writer, 'removed', computed);
      // These go into no patch, but must fit the stored types like any that do.
      if (namesIn(setByCode).length > 0) this.#patchFor(tx, key, setByCode);
      new ComputedUpdate(writer, key, this.layout, program, this.#patchFor(tx, key, set)).write(
        onlyIf,
        tx.results.count,
      );
    }
    return update.returning?.length ? tx.results.add(this.layout) : { values: {} as Pick<V, R> };
  }

  #patchFor(tx: Transaction, key: Key, set: object): Uint8Array {
    const [writer, site, names] = [this.writer(tx), this.#siteOf(tx, key), namesIn(set)];
    if (names.length === 0) return NO_BYTES;
    const stored = readFields(tx.edits.remove(site, writer, 'removed', names));
    if (!names.every((name) => stored.has(name))) tx.edits.sample(site, writer, this.prefix, this.valueRange);
    const [encoded, built] = tx.edits.encode(site, set, 'patch');
    if (built.length > 0) writer.getUnlessWritten(key);
    if (writer.isUnseen(key)) tx.edits.removeBlindly(site, false, names);
    return patchOf(encoded, names);
  }
}

/** Even an equal value ends a lease. In a share that is not open, sending it costs less than asking. */
function mayBeLeased(writer: ShareWriter, key: Key): boolean {
  const note = prefixOf(LEASE_NOTES, KEY_CODECS.string.kinds.map) + KEY_CODECS.string.encode(noteKeyOf(key));
  return writer.isUnfetched?.(note) === true || writer.peek(note) !== undefined;
}

/** If the key has been read, its object is still there at commit, and only the difference needs to be sent. */
function writeWhole(writer: ShareWriter, key: Key, object: Uint8Array): void {
  const stored = writer.hasRead(key) ? writer.peek(key) : undefined;
  const patch = stored && difference(stored, object);
  if (patch?.length === 0 && !mayBeLeased(writer, key)) return;
  writer.write(
    patch?.length && patch.length < object.length
      ? { kind: 'patch', key, object: patch }
      : { kind: 'put', key, object },
  );
}
