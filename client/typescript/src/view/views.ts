import { Moment } from '../connection/moment.js';
import { KeyRanges } from '../kernel/key-ranges.js';
import { isReserved } from '../kernel/keys.js';
import { MalformedError, Reader } from '../kernel/reader.js';
import type { Tree } from '../kernel/tree.js';
import { applyChange, readChange } from '../kernel/writes.js';
import { readId, type TransactionId } from '../wire/id.js';
import type { ResumePoint } from '../wire/resume-point.js';
import type { Incoming } from '../wire/to-process.js';
import { Downloads } from './downloads.js';
import { type Doubt, mayAlsoWrite, ShareCopy } from './share-copy.js';
import { Snapshot } from './snapshot.js';
import { ShareIdentity } from './share-identity.js';

/** A share's copy at the view at which it was set aside. It is kept only so that its return can be a net change. */
export interface ShareAside {
  readonly copy: ShareCopy;
  readonly view: number;
}

/** What a whole frame has brought. */
export interface Frame {
  readonly view: number;
  readonly commits: readonly [TransactionId, share: number][];
  /** The shares that have changed by commits which it does not name. */
  readonly catchUps: ReadonlySet<number>;
}

function changesIn(input: Reader, ranges: KeyRanges) {
  const changes = input.all(readChange);
  return ranges.isAll ? changes : changes.filter(({ key }) => ranges.has(key));
}

/**
 * Turns frames into snapshots.
 *
 * A frame's parts are *staged* as they come, and a broken link throws them away, apart from the `Downloads`. Its end makes them the
 * *received* state, from which a new session resumes. That state is then *published*, unless some commit has arrived in one share
 * and is still a doubt in another.
 *
 * A share whose group is lost is *set aside*. To the frames that is a close, and its return is an open, so neither can tear a view.
 * Snapshots leave it out as *unavailable* until it is back, and no doubt stands between it and the others.
 */
export class Views {
  latest = new Snapshot(Symbol(), 0, new Map(), new Moment());
  receivedTime = 0;
  /** Counts the steps to the latest snapshot that did not come commit by commit. */
  catchUps = 0;
  readonly downloads = new Downloads();
  /** Tells whether a snapshot of these shares would have one that the application holds, or all that some open waits for. */
  isOfUse: (names: ReadonlySet<string>) => boolean = (names) => names.size > 0;
  /** Whether transactions on shares that are not open need the view to move on, though no open share is in reach. */
  servesUnopenedShares = false;
  /** Hears that a copy of other ranges has taken the place of an earlier one. */
  onReplaced: (copy: ShareCopy) => void = () => {};
  /** Tells whether no range may be dropped just now. */
  isWatched: () => boolean = () => false;
  /** Hears of a frame while the latest snapshot is still without it. */
  onFrame: (frame: Frame) => void = () => {};

  readonly #staged = new Map<number, { identity: ShareIdentity; tree: Tree; ranges: KeyRanges }>();
  /** For each staged copy that replaces another, the ranges that it need keep. */
  readonly #stagedNeeds = new Map<number, KeyRanges>();
  readonly #stagedCommits: [TransactionId, share: number][] = [];
  readonly #stagedCatchUps = new Set<number>();
  readonly #idsByName = new Map<string, number>();
  readonly #received = new Map<number, ShareCopy>();
  /** The shares that snapshots leave out. Those that are neither received nor staged are aside. */
  readonly #unavailable = new Map<number, ShareAside>();
  /** The snapshot before the first that had an unavailable share, until all are back. */
  #lastWhole: Snapshot | undefined;
  /** For each commit that is still in doubt somewhere, the shares that have it. */
  #arrivals = new Map<TransactionId, Set<number>>();
  #stagedCatchUp = false;
  #receivedCatchUp = false;
  /** The doubts that were open during a catch-up, which may have hidden their arrival in another share. */
  #perhapsArrived = new Set<TransactionId>();
  #freshAt = this.latest.freshAt;
  #copiesChanged = false;

  /** Whether frames have been received that the latest snapshot does not show. */
  get isHeldBack(): boolean {
    return this.#wouldTear((share) => !this.#unavailable.has(share));
  }

  /** The newest snapshot in which no share was unavailable. */
  get lastWhole(): Snapshot {
    return this.#lastWhole ?? this.latest;
  }

  get sharesAside(): ShareAside[] {
    return [...this.#unavailable.values()].filter(
      ({ copy }) => !this.#received.has(copy.id) && !this.#staged.has(copy.id),
    );
  }

  /** What a new session is asked to hold: the shares of the last whole frame, and those that are unavailable. */
  get wantedShares(): number[] {
    return [...new Set([...this.#received.keys(), ...this.#unavailable.keys()])];
  }

  /** The shares of the last whole frame. */
  get receivedShares(): number[] {
    return [...this.#received.keys()];
  }

  /** Tells whether the next frame brings a share for the first time, or brings it back. */
  isJoining(name: string): boolean {
    const id = this.#idsByName.get(name);
    return id !== undefined && this.#staged.has(id) && !this.#received.has(id);
  }

  /** The ids of the shares that the session has, by name, with those that are aside, or whose first copy is still to come. */
  sessionShares(): ReadonlyMap<string, number> {
    return this.#idsByName;
  }

  /** Expects a copy of the share in the next frame. */
  join(id: number, name: string, generation: number, ranges = KeyRanges.ALL): void {
    this.#idsByName.set(name, id);
    this.#staged.set(id, { identity: new ShareIdentity(name, generation), tree: undefined, ranges });
  }

  /** Expects a copy of more ranges in the next frame. If that is lost on the way, the share goes on with the copy that it has. */
  replace({ id, identity }: ShareCopy, ranges: KeyRanges, needed: KeyRanges): void {
    this.#stagedNeeds.set(id, needed);
    this.rejoin(new ShareCopy(id, identity, undefined, ranges));
  }

  /** Returns a share's copy of the last whole frame, unless one of other ranges is arriving. */
  settledCopy(id: number): ShareCopy | undefined {
    const [copy, staged] = [this.#received.get(id), this.#staged.get(id)];
    return !staged || staged.ranges === copy?.ranges ? copy : undefined;
  }

  /** Expects in the next frame what has changed in a share since it was set aside. */
  rejoin({ id, identity, tree, ranges }: ShareCopy): void {
    this.#staged.set(id, { identity, tree, ranges });
    this.#stagedCatchUp = true;
  }

  /** Tells whether the frames go on without a share. The latest snapshot may still have it. */
  isUnavailable(id: number): boolean {
    return this.#unavailable.has(id);
  }

  /** Returns the identity of one of the session's shares. */
  identityOf(id: number): ShareIdentity | undefined {
    return (this.#received.get(id) ?? this.#staged.get(id) ?? this.#unavailable.get(id)?.copy)?.identity;
  }

  /** Takes the time through which the frames have had the last commits of these shares, if they have had them. */
  beforeDeletion(shares: readonly number[], through: number | undefined): void {
    const names = shares.flatMap((id) => this.identityOf(id)?.name ?? []);
    const isReached = through !== undefined && through > 0 && through <= this.latest.time;
    if (names.some((name) => !isReached || !this.latest.copies.has(name))) this.catchUps++;
  }

  drop(id: number, name: string): void {
    this.#idsByName.delete(name);
    this.#staged.delete(id);
    this.#stagedNeeds.delete(id);
    this.#received.delete(id);
    this.#unavailable.delete(id);
    this.latest = this.latest.without(name);
    this.#lastWhole = this.latest.unavailableShares.length > 0 ? this.#lastWhole?.without(name) : undefined;
  }

  /** Lets the frames go on without a received share. The latest snapshot keeps it until the next frame has come. */
  setAside(id: number): void {
    this.#unavailable.set(id, { copy: this.#received.get(id)!, view: this.receivedTime });
    this.#staged.delete(id);
    this.#stagedNeeds.delete(id);
    this.#received.delete(id);
    this.#copiesChanged = true;
  }

  dropStaged(): void {
    for (const [id, { identity }] of this.#staged)
      if (!this.#received.has(id) && !this.#unavailable.has(id)) this.#idsByName.delete(identity.name);
    this.#staged.clear();
    this.#stagedNeeds.clear();
    this.#stagedCommits.length = 0;
    this.#stagedCatchUps.clear();
    this.#stagedCatchUp = false;
  }

  onFramePart({ section: { share, kind: content, data } }: Incoming<'framePart'>): void {
    const held = this.#staged.get(share) ?? this.#received.get(share);
    if (!held) return;
    this.#stagedCatchUp ||= content !== 'entries';
    const input = new Reader(data);
    const changes =
      content === 'entries'
        ? input.all((entry) => this.#readEntry(share, entry, held.ranges)).flat()
        : changesIn(input, held.ranges);
    if (content === 'entries' && changes.length === 0) return;
    const before = content === 'resumedCopy' ? this.downloads.treeOf(share, held.ranges) : held.tree;
    const tree = changes.reduce(applyChange, content === 'freshCopy' ? undefined : before);
    this.#staged.set(share, { identity: held.identity, tree, ranges: held.ranges });
    if (content !== 'entries') this.#stagedCatchUps.add(share);
  }

  /** Keeps what is staged of a share, and returns its name, or nothing if the frames are no longer followed for it. */
  keepDownload(point: ResumePoint): string | undefined {
    const staged = this.#staged.get(point.share);
    if (staged) this.downloads.keep(point, staged.ranges, staged.tree);
    return staged?.identity.name;
  }

  /** Takes the frame's view, and when the probe that it names was sent. */
  onFrameEnd(view: number, probeSentAt: Moment | undefined): void {
    if (view < this.receivedTime) throw new MalformedError(`the view goes back from ${this.receivedTime} to ${view}`);
    const copies = [...this.#staged].map(
      ([id, { identity, tree, ranges }]) => new ShareCopy(id, identity, tree, ranges),
    );
    this.#receivedCatchUp ||= this.#stagedCatchUp || copies.some(({ id }) => !this.#received.has(id));
    for (const copy of copies) {
      if ((this.#received.get(copy.id) ?? copy).ranges !== copy.ranges) this.onReplaced(copy);
      this.#received.set(copy.id, copy);
      this.downloads.forget(copy.id);
    }
    this.#copiesChanged ||= copies.length > 0;
    this.receivedTime = view;
    if (probeSentAt?.isAfter(this.#freshAt)) this.#freshAt = probeSentAt;
    this.#findPartialCommits();
    this.onFrame({ view, commits: this.#stagedCommits, catchUps: this.#stagedCatchUps });
    const needs = [...this.#stagedNeeds];
    this.dropStaged();
    this.#showThoseThatAreBack();
    if (this.isHeldBack || this.#wouldLoseAllShares) return;
    // This is decided only now, as a watcher may begin at any snapshot that still has the ranges.
    if (!this.isWatched()) for (const [share, needed] of needs) this.#narrow(share, needed);
    this.#publish();
  }

  #narrow(share: number, needed: KeyRanges): void {
    const copy = this.#received.get(share)!.narrowedTo(needed);
    this.#received.set(share, copy);
    this.onReplaced(copy);
  }

  /** The last shares are set aside only to make way for an open, which may yet fail. */
  get #wouldLoseAllShares(): boolean {
    if (this.#unavailable.size === 0 || this.latest.copies.size === 0 || this.servesUnopenedShares) return false;
    const shown = [...this.#received.values()].filter(({ id }) => !this.#unavailable.has(id));
    return !this.isOfUse(new Set(shown.map(({ name }) => name)));
  }

  #readEntry(share: number, input: Reader, ranges: KeyRanges) {
    input.varint(); // The commit's time.
    const id = readId(input);
    const changes = changesIn(new Reader(input.bytes()), ranges);
    if (changes.some((change) => !isReserved(change.key))) this.#stagedCommits.push([id, share]);
    return changes;
  }

  #findPartialCommits(): void {
    const inDoubt = [...this.#received.values()].flatMap((copy) => copy.doubts.map((doubt) => doubt.id));
    this.#arrivals = new Map(inDoubt.map((id) => [id, this.#arrivals.get(id) ?? new Set()]));
    for (const [id, share] of this.#stagedCommits) this.#arrivals.get(id)?.add(share);
    this.#perhapsArrived = new Set(inDoubt.filter((id) => this.#stagedCatchUp || this.#perhapsArrived.has(id)));
  }

  /**
   * A share may return with a commit that another still has in doubt, or the other way round. It then stays out a little longer, rather
   * than hold back the view of all.
   */
  #showThoseThatAreBack(): void {
    const back = [...this.#unavailable.keys()].filter((share) => this.#received.has(share));
    if (back.length === 0 || this.#wouldTear(() => true)) return;
    for (const share of back) this.#unavailable.delete(share);
    this.#receivedCatchUp = true;
    this.#copiesChanged = true;
  }

  /** Tells whether a snapshot of some of the received shares might show a commit in one of them and its doubt in another. */
  #wouldTear(isShown: (share: number) => boolean): boolean {
    if (this.#arrivals.size === 0) return false;
    const shown = new Map([...this.#received].filter(([share]) => isShown(share)));
    // A catch-up names no commits, so a share that one writes must count as having it, unless it has the doubt too.
    const mayBeInAnother = (doubt: Doubt) =>
      [...shown].some(([share, copy]) => mayAlsoWrite(doubt, share) && copy.doubts.every(({ id }) => id !== doubt.id));
    return [...shown.values()]
      .flatMap((copy) => copy.doubts)
      .some(
        (doubt) =>
          [...(this.#arrivals.get(doubt.id) ?? [])].some((share) => shown.has(share)) ||
          (this.#perhapsArrived.has(doubt.id) && mayBeInAnother(doubt)),
      );
  }

  #publish(): void {
    const shown = () => [...this.#received.values()].filter((copy) => !this.#unavailable.has(copy.id));
    const copies = this.#copiesChanged ? new Map(shown().map((copy) => [copy.name, copy])) : this.latest.copies;
    this.#copiesChanged = false;
    if (this.#receivedCatchUp) this.catchUps++;
    this.#receivedCatchUp = false;
    this.#lastWhole = this.#unavailable.size > 0 ? this.lastWhole : undefined;
    const unavailable = [...this.#unavailable.values()].map(({ copy }) => copy.identity);
    this.latest = new Snapshot(this.latest.origin, this.receivedTime, copies, this.#freshAt, unavailable);
  }
}
