import type { Moment } from '../connection/moment.js';
import { ShareDeletedError } from '../errors.js';
import { contains, type Key } from '../kernel/keys.js';
import { type Extracts, NOTHING } from '../remote/extracts.js';
import type { Glimpses } from '../remote/glimpses.js';
import { RemoteWriter } from '../remote/remote-writer.js';
import type { ShareIdentity } from '../view/share-identity.js';
import { withProgramsFor } from '../compute/program.js';
import { Results } from '../compute/results.js';
import type { Snapshot } from '../view/snapshot.js';
import type { ReadContext } from '../view/read-context.js';
import type { Part } from '../wire/attempt.js';
import { parseId, type TransactionId } from '../wire/id.js';
import type { OtherForms } from './other-forms.js';
import { Edits } from './edits.js';
import { UnknownFields } from './unknown-fields.js';
import { setExecuting } from './running-body.js';
import { ShareWriter } from './share-writer.js';
import type { Transaction } from './transaction.js';

/** Reads a snapshot, and remembers what was read. */
export class TrackedReads implements ReadContext {
  /** The unavailable shares that it tried to read. They are recorded as well as thrown, like a doubt. */
  readonly unavailable = new Set<string>();
  protected readonly writers = new Map<string, ShareWriter>();
  readonly #notOpen = new Set<string>();

  constructor(
    public snapshot: Snapshot,
    protected readonly otherForms?: OtherForms,
  ) {}

  get time(): number {
    return this.snapshot.time;
  }

  get freshAt(): Moment {
    return this.snapshot.freshAt;
  }

  /** The share in which a read met a doubt. It is recorded as well as thrown, since a body may swallow the error. */
  get inDoubt(): ShareWriter | undefined {
    return [...this.writers.values()].find((writer) => writer.doubtful !== undefined);
  }

  reader(share: string): ShareWriter {
    if (this.snapshot.unavailableShares.includes(share)) this.unavailable.add(share);
    else if (!this.snapshot.copies.has(share)) this.#notOpen.add(share);
    let writer = this.writers.get(share);
    if (!writer) this.writers.set(share, (writer = new ShareWriter(this.snapshot.copyOf(share), this.otherForms)));
    return writer;
  }

  /**
   * Moves on to a later snapshot, unless that would answer some read differently, and tells whether it has. Reads that stayed behind
   * would keep an old copy of every share alive.
   */
  moveTo(later: Snapshot): boolean {
    if (later.copies !== this.snapshot.copies && this.#isOutdatedBy(later)) return false;
    this.rebase(later);
    return true;
  }

  /** Moves to any snapshot that has the same shares, and returns its reads. */
  rebase(snapshot: Snapshot): ShareWriter[] {
    for (const [share, writer] of this.#writersOfOpenShares()) writer.moveTo(snapshot.copyOf(share));
    this.snapshot = snapshot;
    return [...this.writers.values()];
  }

  #writersOfOpenShares(): [string, ShareWriter][] {
    return [...this.writers].filter(([, writer]) => !(writer instanceof RemoteWriter));
  }

  #isOutdatedBy(later: Snapshot): boolean {
    for (const share of this.unavailable) if (!later.unavailableShares.includes(share)) return true;
    for (const share of this.#notOpen)
      if (later.copies.has(share) || later.unavailableShares.includes(share)) return true;
    for (const [share, writer] of this.#writersOfOpenShares()) {
      const copy = later.copies.get(share);
      if (!copy || copy.id !== writer.base.id || writer.isOutdatedBy(copy)) return true;
    }
    return false;
  }
}

/** How a body ended that did not have to wait. */
export type Ending<T> = { readonly value: T } | { readonly failure: unknown };

/** A transaction's private work on one snapshot. */
export class Draft extends TrackedReads implements Transaction {
  readonly edits: Edits;
  readonly unknownFields = new UnknownFields();
  readonly remoteWriters: RemoteWriter[] = [];
  readonly results = new Results();
  awaitsChange = false;
  misuse: Error | undefined;
  #isOver = false;
  #hasFailed = false;

  constructor(
    snapshot: Snapshot,
    readonly id: TransactionId,
    readonly run: number,
    otherForms?: OtherForms,
    private readonly remotes?: {
      extracts(snapshot: Snapshot): Extracts;
      readonly suspects: ReadonlySet<Key> | undefined;
      readonly glimpses: Glimpses;
    },
  ) {
    super(snapshot, otherForms);
    this.edits = new Edits(remotes?.glimpses);
  }

  /** Returns how the body ended, or nothing if the run has to wait and be repeated. It throws only for a misuse. */
  execute<T>(body: (tx: Transaction) => T): Ending<T> | undefined {
    setExecuting(this);
    try {
      const value = body(this);
      this.#requireFinished(value);
      if (this.misuse) throw this.misuse;
      this.unknownFields.check();
      this.edits.check();
      return this.#isStopped ? undefined : { value };
    } catch (failure) {
      if (this.misuse) throw this.misuse;
      this.#hasFailed = true;
      return this.#isStopped ? undefined : { failure };
    } finally {
      setExecuting(undefined);
      this.#isOver = true;
    }
  }

  unchecked(): ReadContext {
    return this.snapshot.unchecked();
  }

  awaitChange(): never {
    this.awaitsChange = true;
    throw new Error('This run of the transaction has ended, to wait for a change. A body must not catch this.');
  }

  override reader(share: string, identity?: ShareIdentity): ShareWriter {
    if (this.#isOver) throw new Error("This transaction's body has returned. Use a transaction only inside its body.");
    const { snapshot, remotes } = this;
    if (!identity?.isRemote || !remotes || snapshot.copies.has(share) || snapshot.unavailableShares.includes(share))
      return super.reader(share);
    const known = this.writers.get(share);
    if (known) return known;
    const writer = new RemoteWriter(
      identity,
      remotes.extracts(snapshot).of(identity),
      this.otherForms,
      remotes.suspects,
      remotes.glimpses,
    );
    this.remoteWriters.push(writer);
    // A share that is gone must not take its name from its successor.
    if (writer.fetched.setback instanceof ShareDeletedError) throw writer.fetched.setback;
    if (!writer.fetched.place) writer.load(NOTHING);
    this.writers.set(share, writer);
    return writer;
  }

  writer(share: string, identity?: ShareIdentity): ShareWriter {
    return this.reader(share, identity);
  }

  /** Of a run that threw or waits, only the reads count. */
  parts(): Part[] {
    const onlyReads = this.#hasFailed || this.#isStopped;
    return [...this.writers.values()]
      .map((writer) => (onlyReads ? { ...writer.toPart(), guards: [], writes: [] } : writer.toPart()))
      .filter(({ reads, guards, writes }) => reads.length + guards.length + writes.length > 0)
      .sort((a, b) => a.share - b.share);
  }

  /** Adds what the leader needs to judge blind writes, as far as this version of the protocol has it. */
  withDeclarations(part: Part, version: number): Part {
    const typed = this.edits.withSampledTypes(withProgramsFor(version, part));
    return this.unknownFields.withGuards(typed, version);
  }

  /** Returns the name of a share that the parts use and that has been deleted, if there is one. */
  deletedShareOf(parts: readonly Part[]): string | undefined {
    const isUsed = (id: number) => parts.some(({ share }) => share === id);
    return [...this.writers.values()].find(({ base }) => base.identity.isDeleted && isUsed(base.id))?.base.name;
  }

  /** How long ago the commit began whose doubt has stopped the run. */
  get doubtsAgeMs(): number {
    const { base, doubtful } = this.inDoubt!;
    const births = base.doubts
      .filter(({ id, spans }) => id !== '' && spans.some((span) => contains(span, doubtful!)))
      .map(({ id }) => parseId(id).birth);
    return (this.time - Math.min(this.time, ...births)) / 1000;
  }

  get lacksRemoteObjects(): boolean {
    return this.remoteWriters.some(({ need, lostOn }) => need || lostOn !== undefined);
  }

  get writesItsReads(): boolean {
    return this.shareWriters.some((writer) => writer.toPart().writes.some(({ key }) => writer.hasRead(key)));
  }

  get shareWriters(): ShareWriter[] {
    return [...this.writers.values()];
  }

  nameOf(share: number): string | undefined {
    return [...this.writers.values()].find(({ base }) => base.id === share)?.base.name;
  }

  /** It goes by the value's shape, since `Promise` may have been replaced, and the body may come from another realm. */
  #requireFinished(value: unknown): void {
    const shape = value as Partial<PromiseLike<unknown> & { [Symbol.toStringTag]: string }> | null | undefined;
    if (typeof shape?.then === 'function') {
      shape.then(undefined, () => {}); // Its next use of the transaction fails, for the reason that is given here.
      this.misuse = new TypeError("A transaction's body cannot be async. Await what it needs before the transaction.");
    } else if (['Generator', 'AsyncGenerator'].includes(shape?.[Symbol.toStringTag] ?? '')) {
      this.misuse = new TypeError("A transaction's body cannot be a generator, as it must be done when it returns.");
    }
  }

  get #isStopped(): boolean {
    return this.awaitsChange || this.inDoubt !== undefined || this.unavailable.size > 0 || this.lacksRemoteObjects;
  }
}
