import type { Connection } from '../connection/connection.js';
import { Session } from '../connection/session.js';
import type { Socket } from '../connection/socket.js';
import type { Tokens } from '../connection/tokens.js';
import { Writer } from '../kernel/writer.js';
import type { Intake } from '../view/intake.js';
import type { TransactionId } from '../wire/id.js';
import type { Bookmark } from '../wire/bookmark.js';
import { encode, type ToGateway } from '../wire/to-gateway.js';
import type { Incoming, ToProcess } from '../wire/to-process.js';

export const TICK_MS = 250;
const IDLE_TICKS_PER_PROBE = 8;
/** Hundreds may wait, and their probes would be most of what the leader's lane does. It ends their turns after twice as long a silence. */
const WAITING_TICKS_PER_PROBE = 3;
const WELCOME_PATIENCE_TICKS = 12;
const IDLE_PATIENCE_TICKS = 6;
/** The main session is at hand, so a transaction does not wait long for a gateway that has fallen silent. */
const BUSY_PATIENCE_TICKS = 2;
/** What may be held of an incomplete frame, and of entries that the view has not reached. */
const MAX_HELD_BYTES = 8 << 20;

export type AskTurn = Extract<ToGateway, { kind: 'askTurn' }>;
export type KeepUp = Extract<ToGateway, { kind: 'keepUp' }>;
export type ShortcutAnswer = Incoming<
  | 'committed'
  | 'denied'
  | 'refused'
  | 'turnIsNext'
  | 'turnGrantedAt'
  | 'turnGranted'
  | 'hotKey'
  | 'queues'
  | 'newLeader'
  | 'moved'
>;

/** A grant, and the view that it needs. */
interface WaitingGrant {
  readonly grant: Incoming<'turnGranted'>;
  readonly view: number;
  readonly cameAtMs: number;
  /** Whether the excerpt had come, and did not reach far enough. No lag would make up for one that is late. */
  readonly lagFellShort: boolean;
}

/** What all shortcuts of a process work with. */
export interface Surroundings {
  readonly connection: Connection;
  readonly intake: Intake;
  readonly tokens: Tokens;
  readonly awaitsExcerpt: boolean;
  /** The bookmarks that a shortcut must know before it is sent anything. */
  readonly bookmarksToShare: readonly Bookmark[];
  isIdleAtFollower(shortcut: Shortcut): boolean;
  askForExcerpt(): void;
  onView(): void;
  onAnswer(answer: ShortcutAnswer): void;
  onFailed(shortcut: Shortcut): void;
  closeUntilNextTick(shortcut: Shortcut): void;
}

/** An early grant that came before the other shares had reached its view. */
interface Lacking {
  readonly early: Incoming<'turnGrantedAt'>;
  onlyOthersSinceMs?: number;
}

/**
 * A second session, with the gateway on a replica's server, for the process's shares in a hot share's group. It gets only the frames that
 * its own turns and commits wait for, so it is silent while none does. One to the leader carries a transaction from the request for its turn
 * until that turn or its attempt is over.
 *
 * A turn needs a view of all the open shares, and the others come from the main session. So that nobody waits for those, the process
 * fetches an excerpt of them before it asks for the turn, and again when it hears that its turn is next. The leader stamps its commits
 * far enough in the past for that excerpt to do. If it does not, the grant waits for a frame, and the leader is told.
 */
export class Shortcut {
  readonly carried = new Set<TransactionId>();
  /** Whether the gateway has the shares and hears their leader, so that a turn would not wait for it. */
  isReady = false;
  /** Whether its shares are no longer the process's. It then takes no new turn, or in a long queue it would never be free. */
  isOutdated = false;
  /** The time of the latest commit that it has confirmed, or 0. */
  latestCommit = 0;

  readonly #session: Session;
  readonly #awaitingExcerpt = new Map<TransactionId, AskTurn>();
  readonly #awaitingGrant = new Set<TransactionId>();
  /** In order of the views that they need. */
  readonly #awaitingView = new Map<TransactionId, WaitingGrant>();
  readonly #frame = new Map<number, Writer>();
  #lacking: Lacking | undefined;
  #frameBytes = 0;
  #frameEnd = 0;
  #knownView = 0;
  #knownBookmarks: readonly Bookmark[] = [];
  #token = '';
  #probes = 0;
  #isProbeOut = false;
  #ticksSinceProbe = 0;

  constructor(
    readonly gateway: string,
    readonly shares: readonly number[],
    socket: Socket,
    private readonly around: Surroundings,
  ) {
    this.#session = new Session(gateway, socket, {
      hello: () => this.#hello(),
      onMessage: (message) => this.#onMessage(message),
      onBroken: () => around.onFailed(this),
      onCrashed: (failure) => around.connection.crash(failure),
    });
  }

  /** Whether all that it carries are requests for turns, which keep their places if it is closed. */
  get carriesOnlyRequests(): boolean {
    return [...this.carried].every((id) => this.#awaitingGrant.has(id));
  }

  ask(request: AskTurn): void {
    // The first probe of a wait goes with the next tick.
    if (this.carried.size === 0 && !this.#isProbeOut) this.#ticksSinceProbe = WAITING_TICKS_PER_PROBE;
    this.carried.add(request.id);
    this.#awaitingGrant.add(request.id);
    this.#awaitingExcerpt.set(request.id, request);
    if (!this.#fetchOtherShares()) this.onExcerpt();
  }

  /** Sends the requests that were waiting for the other shares. */
  onExcerpt(): void {
    if (this.#awaitingExcerpt.size === 0) return;
    this.#tellView();
    for (const request of this.#awaitingExcerpt.values()) this.send(request);
    this.#awaitingExcerpt.clear();
  }

  /** Passes on the grants whose view has come. */
  onView(): void {
    if (this.#lacking) this.#reportEarlyWait(this.#lacking);
    for (const [id, { grant, view, cameAtMs, lagFellShort }] of this.#awaitingView) {
      if (view > this.around.intake.received) return;
      this.#awaitingView.delete(id);
      if (lagFellShort) this.#reportWait(id, cameAtMs);
      this.around.onAnswer(grant);
    }
  }

  /** Forgets a transaction's request or grant, since something later is about to be sent for it. */
  dropWaitsOf(id: TransactionId): void {
    this.#awaitingExcerpt.delete(id);
    this.#awaitingGrant.delete(id);
    this.#awaitingView.delete(id);
  }

  keepUp(request: KeepUp): void {
    this.#tellView();
    this.send(request);
  }

  send(message: ToGateway | Uint8Array): void {
    const bookmarks = this.around.bookmarksToShare;
    if (bookmarks.some((bookmark) => !this.#knownBookmarks.includes(bookmark))) {
      this.#knownBookmarks = bookmarks;
      this.#session.send(encode({ kind: 'bookmarks', bookmarks: [...bookmarks] }));
    }
    this.#session.send(message instanceof Uint8Array ? message : encode(message));
  }

  tick(): void {
    this.#ticksSinceProbe++;
    if (!this.#session.isWelcomed || this.#isProbeOut) {
      if (this.#ticksSinceProbe >= this.#patienceTicks) this.around.onFailed(this);
      return;
    }
    const token = this.around.tokens.current;
    if (token !== this.#token) this.send({ kind: 'renew', token: (this.#token = token) });
    if (this.#ticksSinceProbe < this.#ticksPerProbe) return;
    // Some grants come unannounced, and would bring all the entries of the wait a second time.
    if (this.carried.size > 0) this.#tellView();
    this.#probe();
  }

  get #ticksPerProbe(): number {
    if (!this.isReady || !this.carriesOnlyRequests) return 1;
    return this.carried.size > 0 ? WAITING_TICKS_PER_PROBE : IDLE_TICKS_PER_PROBE;
  }

  close(): void {
    this.#session.close();
  }

  /** A page can be far from its cluster, and is then about as far from the leader as from its gateway. */
  get #patienceTicks(): number {
    const distanceTicks = Math.floor((2 * this.around.connection.probes.leastRoundTripMs) / TICK_MS);
    if (!this.#session.isWelcomed) return WELCOME_PATIENCE_TICKS + distanceTicks;
    return (this.carried.size > 0 ? BUSY_PATIENCE_TICKS : IDLE_PATIENCE_TICKS) + distanceTicks;
  }

  #hello(): Uint8Array {
    const { connection, intake, tokens } = this.around;
    [this.#token, this.#knownView] = [tokens.current, intake.received];
    const holdings = { view: this.#knownView, shares: this.shares, bookmarks: connection.bookmarks.all };
    return encode({ kind: 'hello', role: 'shortcut', cluster: connection.cluster, token: this.#token, ...holdings });
  }

  #probe(): void {
    this.#isProbeOut = true;
    this.#ticksSinceProbe = 0;
    this.send({ kind: 'probe', number: ++this.#probes });
  }

  #tellView(): void {
    const { received } = this.around.intake;
    if (received > this.#knownView) this.send({ kind: 'have', view: (this.#knownView = received) });
  }

  /** Asks the main session for an excerpt, and returns false if the process has no shares that would need one. */
  #fetchOtherShares(): boolean {
    const own = new Set(this.shares);
    if (this.around.intake.openShares.every((share) => own.has(share))) return false;
    this.around.askForExcerpt();
    return true;
  }

  #onMessage(message: ToProcess): void {
    const { around } = this;
    if (!this.#session.isWelcomed) {
      if (message.kind !== 'welcome' || message.cluster !== around.connection.cluster) return around.onFailed(this);
      this.#session.isWelcomed = true;
      return this.#probe();
    }
    switch (message.kind) {
      case 'goodbye':
      case 'closing':
        return around.onFailed(this);
      case 'deleted':
        // Its frames would pass for proof that the share has had no more commits.
        return around.onFailed(this);
      case 'pulse':
        return this.#onPulse(message);
      case 'bookmarks':
        if (!around.connection.bookmarks.noteFromShortcut(message.bookmarks)) around.closeUntilNextTick(this);
        return;
      case 'fragment':
        return this.#hold(message.data.length);
      case 'framePart':
        return this.#collect(message);
      case 'frameEnd':
        return this.#onFrameEnd(message.view);
      case 'newLeader':
        return around.onAnswer(message);
      case 'turnIsNext':
        // There is just time for both to arrive. The view keeps the grant's frame short.
        this.#fetchOtherShares();
        // Even an old view shows that the process has not stalled.
        this.#knownView = Math.max(this.#knownView, around.intake.received);
        this.send({ kind: 'have', view: around.intake.received });
        return around.onAnswer(message);
      case 'turnGrantedAt':
        this.#awaitingGrant.delete(message.id);
        this.#awaitOtherShares(message);
        return around.onAnswer(message);
      case 'turnGranted':
        return this.#onGrant(message);
      case 'committed':
        this.latestCommit = Math.max(this.latestCommit, message.time);
        return around.onAnswer(message);
      case 'denied':
      case 'refused':
      case 'moved':
      case 'hotKey':
      case 'queues':
        return around.onAnswer(message);
    }
  }

  /** Has the other shares brought to the grant's view while the hot group replicates its commit. */
  #awaitOtherShares(early: Incoming<'turnGrantedAt'>): void {
    const { intake, connection } = this.around;
    const others = intake.openShares.filter((share) => !this.shares.includes(share));
    if (intake.has(others, early.view)) return;
    this.#lacking = { early };
    connection.send({ kind: 'hurry', time: early.view });
  }

  /** Times the wait of an early grant for the other shares, and tells the leader of it. */
  #reportEarlyWait(lacking: Lacking): void {
    const { early, onlyOthersSinceMs } = lacking;
    const { intake, awaitsExcerpt } = this.around;
    if (early.view <= intake.received) {
      this.#lacking = undefined;
      if (onlyOthersSinceMs !== undefined && this.carried.has(early.id)) this.#reportWait(early.id, onlyOthersSinceMs);
    } else if (!awaitsExcerpt && intake.has(this.shares, early.view)) {
      lacking.onlyOthersSinceMs ??= performance.now();
    }
  }

  #reportWait(id: TransactionId, sinceMs: number): void {
    this.send({ kind: 'waited', id, micros: Math.round(1000 * (performance.now() - sinceMs)) });
  }

  #onGrant(grant: Incoming<'turnGranted'>): void {
    this.#awaitingGrant.delete(grant.id);
    const { around } = this;
    if (this.#frameEnd <= around.intake.received) return around.onAnswer(grant);
    const lagFellShort = !around.awaitsExcerpt;
    this.#awaitingView.delete(grant.id);
    this.#awaitingView.set(grant.id, { grant, view: this.#frameEnd, cameAtMs: performance.now(), lagFellShort });
  }

  #onPulse({ unavailable }: Incoming<'pulse'>): void {
    this.#isProbeOut = false;
    this.around.connection.onAnsweredElsewhere();
    this.isReady = unavailable.length === 0;
    if (this.#holdsTooMuch) this.around.onFailed(this);
    else if (!this.isReady && this.carried.size > 0) this.around.closeUntilNextTick(this);
  }

  #collect({ section: { share, kind: content, data } }: Incoming<'framePart'>): void {
    // A catch-up means that the gateway's entries do not reach back to the process's view.
    if (content !== 'entries') return this.around.onFailed(this);
    this.#frame.set(share, (this.#frame.get(share) ?? new Writer()).raw(data));
    this.#hold(data.length);
  }

  #hold(moreBytes: number): void {
    this.#frameBytes += moreBytes;
    if (this.#holdsTooMuch) this.around.onFailed(this);
  }

  get #holdsTooMuch(): boolean {
    return this.#frameBytes + this.around.intake.aheadBytes > MAX_HELD_BYTES;
  }

  /** A frame starts at the end of the last, or at a view that the process has said it has, which is what the intake needs. */
  #onFrameEnd(view: number): void {
    const { connection, intake } = this.around;
    const entriesOf = (share: number) => this.#frame.get(share)?.finish() ?? new Uint8Array();
    const runs = this.shares.map((share) => ({ share, through: view, entries: entriesOf(share) }));
    this.#frame.clear();
    this.#frameBytes = 0;
    this.#frameEnd = view;
    this.#knownView = Math.max(this.#knownView, view);
    intake.onRuns(runs);
    // Another shortcut may carry a turn that now lacks only the other shares.
    if (view > intake.received) this.around.onView();
    if (this.around.isIdleAtFollower(this)) return;
    if (view > intake.received) connection.send({ kind: 'hurry', time: view });
    // Nobody waits for this process now, so there is time to spare the main session the same entries.
    else if (this.carried.size === 0) intake.tellMainSession();
  }
}
