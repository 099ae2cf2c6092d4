import { Moment } from '../connection/moment.js';
import { isReserved } from '../kernel/keys.js';
import { MalformedError, Reader } from '../kernel/reader.js';
import type { Tree } from '../kernel/tree.js';
import { applyChange, readChange } from '../kernel/writes.js';
import { readId, type TransactionId } from '../wire/id.js';
import type { Incoming } from '../wire/to-process.js';
import { ShareCopy } from './share-copy.js';
import { Snapshot } from './snapshot.js';

/**
 * Turns frames into snapshots.
 *
 * A frame's parts are *staged* as they come, and a broken link throws them away. Its end makes them the *received*
 * state, from which a new session resumes. That state is then *published*, unless some commit has arrived in one share
 * and is still a doubt in another.
 */
export class Views {
  latest = new Snapshot(0, new Map(), new Moment());
  receivedTime = 0;

  readonly #staged = new Map<number, { name: string; tree: Tree }>();
  readonly #stagedCommits = new Set<TransactionId>();
  readonly #received = new Map<number, ShareCopy>();
  #arrivedInPart = new Set<TransactionId>();
  #stagedCatchUp = false;
  /** The doubts that were open during a catch-up, which may have hidden their arrival in another share. */
  #perhapsArrived = new Set<TransactionId>();
  #freshAt = this.latest.freshAt;
  #copiesChanged = false;

  /** Whether frames have been received that the latest snapshot does not show. */
  get isHeldBack(): boolean {
    return this.#arrivedInPart.size > 0 || (this.#perhapsArrived.size > 0 && this.#mayHaveHalfACommit());
  }

  /** The shares of the last whole frame. */
  get receivedShares(): number[] {
    return [...this.#received.keys()];
  }

  /** The ids of the shares that the session has, by name, with those whose first copy is still to come. */
  sessionShares(): Map<string, number> {
    return new Map([...this.#received, ...this.#staged].map(([id, { name }]) => [name, id]));
  }

  /** Expects a copy of the share in the next frame. */
  join(id: number, name: string): void {
    this.#staged.set(id, { name, tree: undefined });
  }

  drop(id: number): void {
    this.#staged.delete(id);
    this.#received.delete(id);
    const { time, copies, freshAt } = this.latest;
    this.latest = new Snapshot(time, new Map([...copies].filter(([, copy]) => copy.id !== id)), freshAt);
  }

  dropStaged(): void {
    this.#staged.clear();
    this.#stagedCommits.clear();
    this.#stagedCatchUp = false;
  }

  onFramePart({ share, content, data }: Incoming<'framePart'>): void {
    const held = this.#staged.get(share) ?? this.#received.get(share);
    if (!held) return;
    this.#stagedCatchUp ||= content !== 'entries';
    const input = new Reader(data);
    const changes = content === 'entries' ? input.all((entry) => this.#readEntry(entry)).flat() : input.all(readChange);
    const tree = changes.reduce(applyChange, content === 'freshCopy' ? undefined : held.tree);
    this.#staged.set(share, { name: held.name, tree });
  }

  /** Takes the frame's view, and when the probe that it names was sent. */
  onFrameEnd(view: number, probeSentAt: Moment | undefined): void {
    if (view < this.receivedTime) throw new MalformedError(`the view goes back from ${this.receivedTime} to ${view}`);
    const copies = [...this.#staged].map(([id, { name, tree }]) => new ShareCopy(id, name, tree));
    for (const copy of copies) this.#received.set(copy.id, copy);
    this.#copiesChanged ||= copies.length > 0;
    this.receivedTime = view;
    if (probeSentAt?.isAfter(this.#freshAt)) this.#freshAt = probeSentAt;
    this.#findPartialCommits();
    this.dropStaged();
    if (!this.isHeldBack) this.#publish();
  }

  #readEntry(input: Reader) {
    input.varint(); // The commit's time.
    const id = readId(input);
    const changes = new Reader(input.bytes()).all(readChange);
    if (changes.some((change) => !isReserved(change.key))) this.#stagedCommits.add(id);
    return changes;
  }

  #findPartialCommits(): void {
    const inDoubt = [...this.#received.values()].flatMap((copy) => copy.doubts.map((doubt) => doubt.id));
    this.#arrivedInPart = new Set(inDoubt.filter((id) => this.#arrivedInPart.has(id) || this.#stagedCommits.has(id)));
    this.#perhapsArrived = new Set(inDoubt.filter((id) => this.#stagedCatchUp || this.#perhapsArrived.has(id)));
  }

  /** A catch-up names no commits, so a share that one writes must count as having it, unless it has the doubt too. */
  #mayHaveHalfACommit(): boolean {
    const lacksDoubt = (share: number, id: TransactionId) =>
      this.#received.get(share)?.doubts.every((doubt) => doubt.id !== id);
    return [...this.#received.values()]
      .flatMap((copy) => copy.doubts)
      .some(({ id, otherShares }) => this.#perhapsArrived.has(id) && otherShares.some((s) => lacksDoubt(s, id)));
  }

  #publish(): void {
    const copies = this.#copiesChanged
      ? new Map([...this.#received.values()].map((copy) => [copy.name, copy]))
      : this.latest.copies;
    this.#copiesChanged = false;
    this.latest = new Snapshot(this.receivedTime, copies, this.#freshAt);
  }
}
