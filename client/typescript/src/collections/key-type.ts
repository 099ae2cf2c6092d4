import { MappingError } from '../errors.js';
import { type Key, withPrefix } from '../kernel/keys.js';
import { scan, type Tree } from '../kernel/tree.js';
import type { ShareWriter } from '../transaction/share-writer.js';
import { describeKey, keyTypeOf, prefixOf, withOtherKeys } from '../values/collection-keys.js';
import type { ShareReader } from '../view/share-copy.js';

/**
 * Keys of each type are stored apart, so a map or set that is opened with the wrong type would look empty. Every use passes this check. It
 * answers for the snapshot, and the leader for what has been written since.
 */
export class KeyTypeCheck {
  readonly #prefix: Key;
  readonly #others: Key[];

  constructor(
    private readonly name: string,
    private readonly kind: number,
  ) {
    this.#prefix = prefixOf(name, kind);
    this.#others = withOtherKeys(kind).map((other) => prefixOf(name, other));
  }

  toRead<Reader extends ShareReader>(reader: Reader): Reader {
    if (this.#others.length > 0) this.#require(reader, this.#sampleFor(reader));
    return reader;
  }

  /** No read may follow a write, so it fetches a sample. An empty collection takes its type from the run's own writes. */
  toWrite(writer: ShareWriter): ShareWriter {
    if (this.#others.length === 0) return writer;
    writer.loadSampleOf?.(this.#prefix);
    this.#require(writer, this.#sampleFor(writer) ?? this.#sampleIn(writer.tree));
    return writer;
  }

  #sampleFor(reader: ShareReader): Key | undefined {
    return reader.samples ? reader.samples.get(this.#prefix) : this.#sampleIn(reader.base.tree);
  }

  #sampleIn(tree: Tree): Key | undefined {
    const firstWith = (prefix: Key) => scan(tree, withPrefix(prefix), 1)[0]?.key;
    return firstWith(this.#prefix) ?? this.#others.map(firstWith).find(Boolean);
  }

  #require(reader: ShareReader, sample: Key | undefined): void {
    if (!sample || sample.startsWith(this.#prefix)) return;
    // The refusal holds only while that key is there, so a body or a live query must run again once it has gone.
    if (!reader.samples && reader !== reader.base) reader.dependOn(sample);
    const held = keyTypeOf(sample.charCodeAt(this.#prefix.length - 1));
    const why = `'${this.name}' was opened with ${keyTypeOf(this.kind)} keys, but holds ${held} keys.`;
    throw new MappingError(reader.base.name, describeKey(sample), why);
  }
}
