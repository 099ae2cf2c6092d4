import type { Connection } from '../connection/connection.js';
import { MalformedError, Reader } from '../kernel/reader.js';
import { readId } from '../wire/id.js';
import type { Incoming } from '../wire/to-process.js';
import type { Views } from './views.js';

/** How long the view follows only the main session, after that has sent a catch-up which could not be used. */
const MAIN_ONLY_MICROS = 30_000_000;

/** All of one share's entries from some time up to `through`, which the share has closed. */
export type Run = Incoming<'excerpt'>['runs'][number];

/**
 * Makes one stream of frames for `Views` out of all that the process's sessions bring.
 *
 * The main session sends frames, which take all shares to one time. A shortcut brings a hot share sooner, and an excerpt brings the
 * other shares further than a frame could. Those entries are kept *ahead* of the view, share by share. Once every open share has
 * been brought beyond the view, the view moves to the lowest of those times, as if a frame had come. That is safe because a share's
 * entries up to a closed time are the same from any source. The copies that come later are trimmed off.
 */
export class Intake {
  /** How much is kept ahead of the view. */
  aheadBytes = 0;

  readonly #ahead = new Map<number, Run[]>();
  /** The main session's next frame starts here or later, and never beyond the received view. */
  #mainView = 0;
  #toldView = 0;
  #mainOnlyUntilView = 0;
  #isInMainFrame = false;
  #isJoining = false;

  constructor(
    private readonly views: Views,
    private readonly connection: Connection,
    /** Tells whether the main session has been asked for shares, and has not answered. */
    private readonly isOpening: () => boolean,
    /** Is called after one or more frames, when nothing here is half done, since it runs the application's watchers. */
    private readonly onView: () => void,
  ) {}

  /** The view that the frames of all sessions have reached. */
  get received(): number {
    return this.views.receivedTime;
  }

  get openShares(): number[] {
    return this.views.receivedShares;
  }

  /** Whether entries from elsewhere could move the view now. A share must not join below the view, so an open holds it still. */
  get takesEntriesAhead(): boolean {
    return this.mayGetAhead && !this.isOpening() && !this.#isJoining;
  }

  /** Whether a main session is likely to send only entries, which can be trimmed. */
  get mayGetAhead(): boolean {
    return this.received >= this.#mainOnlyUntilView;
  }

  /** Tells the main session of the received view, if that has got ahead of it. */
  tellMainSession(): void {
    if (!this.#isAhead || this.received <= this.#toldView) return;
    this.#toldView = this.received;
    this.connection.send({ kind: 'have', view: this.received });
  }

  /** The shortcuts end with the session, so the next one starts exactly at the received view. */
  onSessionLost(): void {
    this.#mainView = this.received;
    this.#isInMainFrame = this.#isJoining = false;
    this.#ahead.clear();
    this.aheadBytes = 0;
    this.views.dropStaged();
  }

  /** The last session has brought the view further than this one's hello, just as a shortcut would have. */
  onSuccessor(viewOfHello: number): void {
    this.#mainView = this.#toldView = viewOfHello;
    this.tellMainSession();
  }

  /** The session was told the view before the open was sent, and nothing else has moved it since. So the session has caught up. */
  onOpened(): void {
    this.#mainView = this.received;
    this.#isInMainFrame = this.#isJoining = true;
  }

  onMainPart(part: Incoming<'framePart'>): void {
    const { share, kind, data } = part.section;
    this.#isInMainFrame = true;
    if (kind !== 'entries' && (this.#isAhead || this.received < this.#mainOnlyUntilView)) {
      // A slow link gets one catch-up after another, and each would else cost it a new session.
      this.#mainOnlyUntilView = this.received + MAIN_ONLY_MICROS;
    }
    if (!this.#isAhead) this.views.onFramePart(part);
    else if (kind === 'entries') this.#stage(share, between(data, this.received, Infinity));
    // A catch-up has no times to trim by. It is rare, and a new session starts from the right view.
    else this.connection.reconnect("its frames have fallen far behind a shortcut's");
  }

  /** What a frame says of its probe holds for any later view too. */
  onMainFrameEnd({ view, probe }: Incoming<'frameEnd'>): void {
    if (view < this.#mainView) throw new MalformedError(`the view goes back from ${this.#mainView} to ${view}`);
    this.views.onFrameEnd(Math.max(view, this.received), this.connection.probes.sentAt(probe));
    this.#mainView = view;
    this.#isInMainFrame = this.#isJoining = false;
    this.#advance();
    this.onView();
  }

  /**
   * Takes runs of entries, and moves the view if it can. Each run must start no later than the received view, or than the end of a run
   * of its share that has been taken in this main session.
   */
  onRuns(runs: readonly Run[]): void {
    for (const { share, through, entries } of runs) {
      const known = this.#knownThrough(share);
      if (through <= known) continue;
      // A copy, since a view of the packet would keep all of it.
      const news = between(entries, known, through).slice();
      if (!this.#ahead.has(share)) this.#ahead.set(share, []);
      this.#ahead.get(share)!.push({ share, through, entries: news });
      this.aheadBytes += news.length;
    }
    const before = this.received;
    this.#advance();
    if (this.received > before) this.onView();
  }

  get #isAhead(): boolean {
    return this.received > this.#mainView;
  }

  /** Tells whether some shares have all been brought up to a time. */
  has(shares: readonly number[], time: number): boolean {
    return shares.every((share) => this.#knownThrough(share) >= time);
  }

  #knownThrough(share: number): number {
    return Math.max(this.received, this.#ahead.get(share)?.at(-1)?.through ?? 0);
  }

  #advance(): void {
    if (this.#ahead.size === 0 || this.#isInMainFrame) return;
    const shares = this.takesEntriesAhead ? this.openShares : [];
    const view = Math.min(...shares.map((share) => this.#knownThrough(share)));
    if (shares.length > 0 && view > this.received) this.#applyAhead(shares, view);
    for (const [share, runs] of this.#ahead) {
      while (runs[0] && runs[0].through <= this.received) this.aheadBytes -= runs.shift()!.entries.length;
      if (runs.length === 0) this.#ahead.delete(share);
    }
  }

  #applyAhead(shares: readonly number[], view: number): void {
    try {
      for (const share of shares) {
        for (const run of this.#ahead.get(share)!) this.#stage(share, between(run.entries, this.received, view));
      }
      this.views.onFrameEnd(view, undefined);
    } catch (failure) {
      // Half of a frame is staged, and the main session's next would publish it.
      this.connection.reconnect(`entries that came ahead of its frames could not be used (${failure})`);
      throw failure;
    }
  }

  #stage(share: number, data: Uint8Array): void {
    if (data.length > 0) this.views.onFramePart({ kind: 'framePart', section: { share, kind: 'entries', data } });
  }
}

/** Returns those of some entries, which are in time order, that lie after one time and no later than another. */
function between(entries: Uint8Array, after: number, through: number): Uint8Array {
  let [start, end] = [0, 0];
  for (const input = new Reader(entries); input.hasMore;) {
    const time = input.varint();
    if (time > through) break;
    readId(input);
    input.bytes();
    end = input.position;
    if (time <= after) start = end;
  }
  return entries.subarray(start, end);
}
