import { withOrderAfter } from '../collections/list-order.js';
import { countIn, matches } from '../kernel/fields.js';
import type { Key } from '../kernel/keys.js';
import { get, put } from '../kernel/tree.js';
import { MAX_I64, MIN_I64 } from '../kernel/writer.js';
import type { Write } from '../kernel/writes.js';
import type { Outcome } from '../outcomes.js';
import type { CallObserver } from '../transaction/call-options.js';
import type { Draft } from '../transaction/draft.js';
import { isExecuting } from '../transaction/running-body.js';
import { ShareWriter } from '../transaction/share-writer.js';
import { PENDING_MARK, ShareCopy } from '../view/share-copy.js';
import type { Snapshot } from '../view/snapshot.js';
import type { Frame, Views } from '../view/views.js';
import type { Guard } from '../wire/attempt.js';

type Copies = Snapshot['copies'];

/** An optimistic call, with its latest run. */
interface Run {
  /** Has the body run on a confirmed snapshot only to show what it writes. */
  readonly runForShow: (snapshot: Snapshot) => Draft | undefined;
  draft?: Draft | undefined;
  /** Whether an attempt has been sent, and not denied. */
  isSent: boolean;
  /** Snapshots of this time and later hold its commit. */
  arrivedBy: number;
  /** Whether its attempt has been sent, and neither an answer nor a frame has told what became of that. */
  isUndecided: boolean;
  /** Set once a catch-up, which names no ids, may have brought its commit. */
  catchUp?: {
    readonly time: number;
    /** The last snapshot that surely lacks the commit. A run that has ceased to show needs none. */
    before: Snapshot | undefined;
  };
}

/**
 * A confirmed snapshot with the writes of optimistic transactions on top. Each shows whole or not at all, only while its reads and guards
 * hold there, and only until the snapshot has its commit. So the view is always one that those transactions could have left behind.
 *
 * A call that waits may not have run yet, or its last run may be out of date. It then runs at once, so that it shows all the same. No body
 * ever reads a pending write.
 *
 * A commit can come ahead of its outcome, and is then known by its id. After a catch-up only the outcome tells whether it has come, so
 * the view stays on the snapshot from before until then. What is opened meanwhile is in doubt there.
 */
export class PendingView {
  /** In the order in which their calls began, which is that of their writes. */
  readonly #runs = new Set<Run>();
  #built: { copies: Copies; on: Copies; latest: Snapshot } | undefined;

  constructor(
    private readonly views: Views,
    private readonly onChange: () => void,
  ) {
    views.onFrame = (frame) => this.#onFrame(frame);
  }

  get latest(): Snapshot {
    const [base, { latest }] = [this.#base(), this.views];
    for (const run of this.#runs) if (run.arrivedBy <= base.time) this.#remove(run);
    if (this.#runs.size === 0) return base;
    if (this.#built?.on !== base.copies || !haveSameKeysOpen(this.#built.latest, latest)) {
      const copies = new Map(
        Array.from(latest.copies, ([name, copy]) => [name, copy.rewoundTo(base.copies.get(name))]),
      );
      for (const draft of this.#draftsToShowOn(latest.withCopies(new Map(copies), base))) tryToShow(draft, copies);
      this.#built = { copies, on: base.copies, latest };
    }
    this.#built.latest = latest;
    return latest.withCopies(this.#built.copies, base);
  }

  /** Shows the writes of the call that the function makes. */
  show<T>(commit: (observer: CallObserver) => Promise<Outcome<T>>): Promise<Outcome<T>> {
    let run: Run;
    const forget = () => this.#runs.has(run) && this.#remove(run);
    const outcome = commit({
      onBegin: (runForShow) => {
        this.#runs.add((run = { runForShow, arrivedBy: Infinity, isSent: false, isUndecided: false }));
        this.#changed();
      },
      onRun: (draft) => {
        [run.draft, run.isSent] = [draft, false];
        this.#decide(run, Infinity);
        this.#changed();
      },
      onSent: () => (run.isSent = run.isUndecided = true),
      onAnswer: (answer) => {
        run.isSent = answer.kind === 'committed';
        this.#decide(run, answer.kind === 'committed' ? answer.time : Infinity);
      },
    });
    outcome.then(() => this.#runs.has(run) && run.arrivedBy === Infinity && forget(), forget);
    return outcome;
  }

  /** Of calls that rewrite the same entries, only the last shows. Each has read what is confirmed, so it could not show on top of the others. */
  #draftsToShowOn(confirmed: Snapshot): Draft[] {
    const drafts: Draft[] = [];
    const lastRewriters = new Map<string, Draft>();
    for (const run of [...this.#runs].reverse()) {
      // What it writes unread beside them, such as a count of the edits, does not keep it in view.
      const rewritten = entriesWrittenBy(run.draft).filter(({ name, isRead }) => isRead || lastRewriters.has(name));
      const rewriters = new Set(rewritten.map(({ name }) => lastRewriters.get(name)));
      if (mayBeIn(run, confirmed) || (rewriters.size === 1 && !rewriters.has(undefined))) continue;
      const stands = () => run.draft !== undefined && standsIn(confirmed.copies, run.draft);
      if (!stands() && this.#mayRunAgain(run)) run.draft = run.runForShow(confirmed) ?? run.draft;
      if (!stands()) continue;
      drafts.push(run.draft!);
      for (const { name, isRead } of entriesWrittenBy(run.draft)) if (isRead) lastRewriters.set(name, run.draft!);
    }
    return drafts.reverse();
  }

  /** No run follows one that may commit, since a program may rely on that being its body's last. */
  #mayRunAgain(run: Run): boolean {
    return !isExecuting() && !run.draft?.remoteWriters.length && (!run.isSent || this.#mustLose(run));
  }

  /** Tells whether the view, which surely lacks the run's commit, has overwritten what the run has read. */
  #mustLose({ draft, catchUp, isUndecided }: Run): boolean {
    const isOverwritten = (writer: ShareWriter) => {
      const copy = this.views.latest.copies.get(writer.base.name);
      return copy?.doubts.length === 0 && copy.ranges.equals(writer.base.ranges) && !writer.readsStandIn(copy);
    };
    return isUndecided && !catchUp && draft!.shareWriters.some(isOverwritten);
  }

  #onFrame({ view, commits, catchUps }: Frame): void {
    if (this.#runs.size === 0) return;
    const ids = new Set(commits.map(([id]) => id));
    for (const run of this.#runs) {
      if (!run.draft) continue;
      if (ids.has(run.draft.id)) this.#decide(run, view);
      if (!run.isUndecided || run.catchUp || catchUps.size === 0) continue;
      if (run.draft.parts().some(({ share, writes }) => writes.length > 0 && catchUps.has(share)))
        run.catchUp = { time: view, before: this.views.latest };
    }
  }

  #decide(run: Run, arrivedBy: number): void {
    run.isUndecided = false;
    run.arrivedBy = Math.min(run.arrivedBy, arrivedBy);
    if (!run.catchUp) return;
    delete run.catchUp;
    this.#changed();
  }

  /** Returns the latest snapshot of which it is known, for each run that shows, whether it has its commit. */
  #base(): Snapshot {
    const { latest } = this.views;
    let base = latest;
    for (const run of this.#runs) {
      const { catchUp, draft } = run;
      if (!catchUp?.before || !draft) continue;
      // Neither of these outcomes will come soon, and a lost group must not hold the other shares still.
      if (latest.time === this.views.receivedTime && latest.isInDoubt(draft.id)) delete run.catchUp;
      else if (draft.shareWriters.some(({ base }) => !latest.copies.has(base.name))) catchUp.before = undefined;
      else if (catchUp.before.time <= base.time) base = catchUp.before;
    }
    return base;
  }

  #remove(run: Run): void {
    this.#runs.delete(run);
    this.#changed();
  }

  #changed(): void {
    this.#built = undefined;
    this.onChange();
  }
}

const mayBeIn = ({ catchUp }: Run, base: Snapshot): boolean =>
  catchUp !== undefined && catchUp.time <= base.time && !catchUp.before;

const haveSameKeysOpen = (a: Snapshot, b: Snapshot): boolean =>
  a.copies === b.copies ||
  (a.copies.size === b.copies.size &&
    [...a.copies].every(([name, { identity, ranges }]) => {
      const other = b.copies.get(name);
      return other?.identity === identity && other.ranges === ranges;
    }));

const standsIn = (copies: Copies, { shareWriters, remoteWriters }: Draft): boolean =>
  remoteWriters.length === 0 &&
  shareWriters.every((writer) => {
    const copy = copies.get(writer.base.name);
    return copy?.id === writer.base.id && writer.readsStandIn(copy);
  });

const entriesWrittenBy = (draft: Draft | undefined) =>
  (draft?.parts() ?? []).flatMap(({ share, writes }) => {
    const writer = draft!.shareWriters.find(({ base }) => base.id === share)!;
    return writes.map(({ key }) => ({ name: `${share}:${key}`, isRead: writer.hasRead(key) }));
  });

function tryToShow(draft: Draft, copies: Map<string, ShareCopy>): void {
  if (draft.parts().every(({ writes }) => writes.length === 0) || !standsIn(copies, draft)) return;
  const edited = draft.shareWriters.map((writer) => {
    const [copy, { guards, writes }] = [copies.get(writer.base.name)!, writer.toPart()];
    return guards.every((guard) => holds(guard, copy)) ? withWrites(copy, writes) : undefined;
  });
  if (!edited.includes(undefined)) for (const copy of edited) copies.set(copy!.name, copy!);
}

const changesAnOrder = ({ kind }: Write): boolean => kind === 'place' || kind === 'unplace';

function holds(guard: Guard, copy: ShareCopy): boolean {
  const object = get(copy.tree, guard.key);
  if (copy.isInDoubt(guard.key)) return false;
  if (guard.kind === 'presence') return guard.present === (object !== undefined);
  if (guard.kind === 'between') return guard.min <= countIn(object) && countIn(object) <= guard.max;
  return !('fields' in guard) || matches(object, guard.fields);
}

function withWrites(copy: ShareCopy, all: readonly Write[]): ShareCopy | undefined {
  // A range may have been dropped since the body ran.
  const writes = all.filter(({ key }) => copy.ranges.has(key));
  const writer = new ShareWriter(copy);
  for (const write of writes) {
    if (write.kind === 'compute' && typeof write.atLeader(writer.peek(write.key)) === 'string') return undefined;
    const count = write.kind === 'add' ? countIn(writer.peek(write.key)) + write.delta : 0n;
    if (count < MIN_I64 || count > MAX_I64) return undefined;
    writer.write(write);
  }
  const lists = new Set<Key>(writes.filter(changesAnOrder).map(({ key }) => key));
  const ordered = [...lists].reduce((tree, list) => withOrderAfter(tree, list, writer.writesTo(list)), writer.tree);
  const marked = writes.reduce((tree, { key }) => put(tree, PENDING_MARK + key, new Uint8Array()), ordered);
  return new ShareCopy(copy.id, copy.identity, marked, copy.ranges, copy.unknown);
}
