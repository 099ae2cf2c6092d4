import { InDoubtError } from '../errors.js';
import { contains, type Key, type KeyRange, sameBytes, type Span, withPrefix } from '../kernel/keys.js';
import { count, diff, type Entry, get, put, remove, scan, type Tree } from '../kernel/tree.js';
import { applyChange, type Change, objectAfter, type Write } from '../kernel/writes.js';
import { describeKey } from '../values/collection-keys.js';
import { type ShareCopy, ShareReader } from '../view/share-copy.js';
import type { Guard, Part } from '../wire/attempt.js';
import type { OtherForms } from './other-forms.js';

const FEW_KEYS = 64;

/** A real append's key goes on with its commit's time, which is positive, so previews sort after them all. */
const PREVIEWED_APPEND = '\x80';

/** What one run reads, guards and writes in one share. Its reads see its own writes. */
export class ShareWriter extends ShareReader {
  /** The key in doubt that ended the run, if one did. */
  doubtful: Key | undefined;

  /** Whether it has a guard that is false if its reads are current. */
  hasFalseGuard = false;
  /** The conditions that its guards stand for. Any other guard means just what the leader checks. */
  readonly conditions = new Map<Key, (object: Uint8Array) => boolean>();

  base: ShareCopy;
  tree: Tree;
  readonly #keysRead = new Set<Key>();
  readonly #rangesRead: KeyRange[] = [];
  readonly #guards: Guard[] = [];
  readonly #writes = new Set<Write>();
  readonly #writesByKey = new Map<Key, Write[]>();
  readonly #appendsByPreviewKey = new Map<Key, Write>();

  constructor(
    base: ShareCopy,
    private readonly otherForms?: OtherForms,
  ) {
    super();
    this.base = base;
    this.tree = base.tree;
  }

  /** Returns an object without counting it as read. Nothing that must be serializable may rest on the answer. */
  peek(key: Key): Uint8Array | undefined {
    return get(this.tree, key);
  }

  /** In a share that is not open, tells whether `peek` has yet to learn what the key holds. */
  isUnfetched?(key: Key): boolean;

  /** Returns the first object of a range that its copy has, without counting it as read. If only the cluster can tell, it returns nothing. */
  sampleOf(range: KeyRange): Entry[] | undefined {
    const found = scan(this.base.tree, range, 1);
    return found.length > 0 || this.hasAllOf(range) ? found : undefined;
  }

  hasAllOf(range: KeyRange): boolean {
    return this.base.ranges.has(range);
  }

  /** Returns the keys that it has read, unless they are many, or it has read a range. */
  fewKeysRead(): Key[] | undefined {
    return this.#rangesRead.length === 0 && this.#keysRead.size <= FEW_KEYS ? [...this.#keysRead] : undefined;
  }

  /** The key that the body has last begun to write. A run may be cut short before it has. */
  aim: Key | undefined;

  /** In a share that is not open, fetches a key that shows a collection's type. That is no read, and makes no conflict. */
  loadSampleOf?(prefix: Key): void;

  hasRead(key: Key): boolean {
    return this.#keysRead.has(key) || this.#rangesRead.some((range) => contains(range, key));
  }

  /** Tells whether it has read the key, and there was an object. */
  hasFound(key: Key): boolean {
    return this.hasRead(key) && get(this.base.tree, key) !== undefined;
  }

  /** Returns an object, and counts it as read unless it is what this run has itself put, or has been deleted by it. */
  getUnlessWritten(key: Key): Uint8Array | undefined {
    return this.#hasReplaced(key) ? this.peek(key) : this.get(key);
  }

  /** Tells whether the key may hold something at commit that this run knows nothing of. */
  isUnseen(key: Key): boolean {
    return !this.#hasReplaced(key) && !this.hasRead(key);
  }

  #hasReplaced(key: Key): boolean {
    return this.writesTo(key).some(({ kind }) => kind === 'put' || kind === 'delete' || kind === 'replace');
  }

  writesTo(key: Key): readonly Write[] {
    return this.#writesByKey.get(key) ?? [];
  }

  /** Returns what its writes of the key so far would make of a stored object. */
  replayOf(key: Key): (stored: Uint8Array) => Uint8Array | undefined {
    const writes = [...this.writesTo(key)];
    return (stored) =>
      writes.reduce<Uint8Array | undefined>((object, write) => {
        const change = changeBy(write, () => object);
        return change ? objectAfter(change, object) : object;
      }, stored);
  }

  /** Tells whether it has deleted a leased entry since it last wrote the note, which ends the lease. */
  endsLease(entry: Key, note: Key): boolean {
    const deletion = this.writesTo(entry)
      .filter(({ kind }) => kind === 'delete')
      .at(-1);
    if (!deletion) return false;
    const writes = [...this.#writes];
    return !writes.slice(writes.indexOf(deletion)).some(({ key }) => key === note);
  }

  guard(guard: Guard): void {
    this.base.requireOpen(guard.key);
    this.#guards.push(guard);
  }

  /**
   * Dooms the run for a guard that is false on what it has read. That may be stale, so the abort is left to the leader, with guards that
   * cannot both hold. It checks reads first, and so has the body run again if the object has changed.
   */
  failGuard(key: Key): void {
    this.hasFalseGuard = true;
    this.guard({ kind: 'presence', key, present: true });
    this.guard({ kind: 'presence', key, present: false });
  }

  /** Tells whether a condition on the key is left to the leader, which sees the object as it is before this run's writes. */
  leavesGuardToLeader(key: Key): boolean {
    return !this.otherForms?.readsInstead && !this.#writesByKey.has(key) && !this.hasRead(key);
  }

  /** Tells the same of a computed update, which also sees those that the run has left to the leader before. */
  leavesUpdateToLeader(key: Key): boolean {
    return this.leavesGuardToLeader(key) || (this.writesTo(key).at(-1)?.kind === 'compute' && !this.hasRead(key));
  }

  /** Returns the object that the leader most likely has, without counting it as read. */
  likelyAtLeader(key: Key): Uint8Array | undefined {
    return this.otherForms?.at(this.base.id, key) ?? this.peek(key);
  }

  write(write: Write): void {
    this.base.requireOpen(write.key);
    // An append has no key until it commits, so a delete of the key that it is previewed under would miss it.
    const append = write.kind === 'delete' && this.#appendsByPreviewKey.get(write.key);
    if (append) {
      this.#writes.delete(append);
      this.tree = remove(this.tree, write.key);
      return;
    }
    this.#writes.add(write);
    if (!this.#writesByKey.get(write.key)?.push(write)) this.#writesByKey.set(write.key, [write]);
    this.#preview(write);
  }

  /** Tells whether a later copy would answer some read differently. */
  isOutdatedBy(later: ShareCopy): boolean {
    return !later.ranges.equals(this.base.ranges) || this.#hasReadWhatDiffersIn(later);
  }

  /** Tells whether a copy, which may have other ranges, has all that it has read, and unchanged. */
  readsStandIn(other: ShareCopy): boolean {
    const areOpen = other.ranges.isAll || this.toPart().reads.every((span) => other.ranges.has(span));
    return areOpen && !this.#hasReadWhatDiffersIn(other);
  }

  #hasReadWhatDiffersIn(later: ShareCopy): boolean {
    const [before, after] = [this.base.tree, later.tree];
    if (before === after) return false;
    // A new doubt outdates a read too, as what was read may by now have moved on, and be in another share.
    const hasDoubts = this.base.doubts.length + later.doubts.length > 0;
    const isDoubtChanged = (span: Span) => this.base.firstInDoubt(span) !== later.firstInDoubt(span);
    if (hasDoubts && [...this.#keysRead, ...this.#rangesRead].some(isDoubtChanged)) return true;
    const changed = later.fewChangesSince(this.base);
    if (changed) return changed.some((key) => this.hasRead(key));
    return (
      [...this.#keysRead].some((key) => !sameBytes(get(before, key), get(after, key))) ||
      this.#rangesRead.some((range) => !diff(before, after, range).next().done)
    );
  }

  /** Lets go of its copy, for a later one that does not outdate its reads. */
  moveTo(later: ShareCopy): void {
    [this.base, this.tree] = [later, later.tree];
  }

  toPart(): Part {
    const reads = [...this.#keysRead, ...this.#rangesRead];
    return { share: this.base.id, reads, guards: this.#guards, writes: [...this.#writes] };
  }

  dependOn(span: Span): void {
    // With other objects in the open parts, a scan would reach its limit there, and not throw.
    if (typeof span !== 'string' && !this.base.ranges.has(span))
      for (const part of this.base.ranges.within(span)) this.#addRange(part);
    this.base.requireOpen(span);
    if (typeof span === 'string') this.#keysRead.add(span);
    else this.#addRange(span);
    const doubtful = this.base.firstInDoubt(span);
    if (doubtful === undefined) return;
    this.doubtful = doubtful;
    throw new InDoubtError(this.base.name, describeKey(doubtful));
  }

  /** Polling a queue again and again reads ever longer ranges from one start. */
  #addRange(range: KeyRange): void {
    const at = this.#rangesRead.findIndex((other) => other.from === range.from);
    if (at < 0) this.#rangesRead.push(range);
    else if (range.to > this.#rangesRead[at]!.to) this.#rangesRead[at] = range;
  }

  #preview(write: Write): void {
    switch (write.kind) {
      case 'place':
      case 'unplace':
        return; // A list replays these when its order is read.
      case 'append': {
        // The copy of a pending view has the previews of the transactions before this one.
        const previews = withPrefix(write.key + PREVIEWED_APPEND);
        const ordinals = [count(this.base.tree, previews), this.#appendsByPreviewKey.size];
        const key = previews.from + ordinals.map((ordinal) => String(ordinal).padStart(10, '0')).join('');
        this.#appendsByPreviewKey.set(key, write);
        this.tree = put(this.tree, key, write.object);
        return;
      }
      default: {
        const change = changeBy(write, () => this.peek(write.key));
        if (change) this.tree = applyChange(this.tree, change);
      }
    }
  }
}

/** Returns what a write does to the key that it names, if anything. */
function changeBy(write: Write, met: () => Uint8Array | undefined): Change | undefined {
  switch (write.kind) {
    case 'place':
    case 'unplace':
    case 'append':
      return undefined;
    case 'patchIfPresent':
      return met() && { ...write, kind: 'patch' };
    case 'compute': {
      const object = write.atLeader(met());
      return typeof object === 'string' ? undefined : { kind: 'patch', key: write.key, object };
    }
    case 'replace':
      return { ...write, kind: 'patch' };
    default:
      return write;
  }
}
