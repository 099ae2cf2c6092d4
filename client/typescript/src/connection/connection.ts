import { refusalFor, RefusedError } from '../errors.js';
import { type Refused, refused } from '../outcomes.js';
import type { ResumePoint } from '../wire/resume-point.js';
import { encode, NEWEST_VERSION, type ToGateway, VERSION } from '../wire/to-gateway.js';
import type { Incoming, Problem, ToProcess } from '../wire/to-process.js';
import { Addresses } from './addresses.js';
import { Bookmarks } from './bookmarks.js';
import { FarSide } from './far-side.js';
import { Moment } from './moment.js';
import { Probes } from './probes.js';
import { MAX_NAMED_SHARES, RouteChooser, type Succession } from './route-chooser.js';
import { Farewell } from './farewell.js';
import { Session, type SessionListener } from './session.js';
import type { SocketOpener } from './socket.js';
import type { Tokens } from './tokens.js';
import { Waking } from './waking.js';

/**
 * - `connected`: a gateway is answering.
 * - `degraded`: it cannot reach the group of some open share. Commits to that share are refused, and the view moves on with the others.
 * - `disconnected`: none is answering, and the client keeps trying. Snapshots can be read; commits are refused.
 * - `closed`: the connection has ended for good.
 */
export type ConnectionState = 'connected' | 'degraded' | 'disconnected' | 'closed';

/** The time in the last answer to a hello or probe, and when that was sent. The answer may have lain in the socket for long. */
export interface ClusterTime {
  readonly time: number;
  readonly askedAt: Moment;
}

export interface ConnectionListener {
  /** Says what the process holds, to start a session. */
  holdings(): { view: number; shares: number[] };
  /** Says the same, so that a gateway gets ready for it. This changes nothing in the process. */
  heldShares(): { view: number; shares: number[] };
  /** Tells whether a session which begins beside the present one could take over. It is asked again for shares that are joining. */
  canHandOver(): boolean;
  /** Such a session has become the main one, and its welcome follows. Its frames start at this view. */
  onSuccessor(view: number, shares: number[]): void;
  /** Says, in at most so many bytes, where the downloads stand that could not be finished. */
  resumePoints(roomBytes: number): ResumePoint[];
  /** A `welcome` begins a session, which knows nothing of what was sent before. */
  onMessage(message: ToProcess): void;
  /** Tells whether some attempt is unanswered whose deadline might pass before another session could ask again. */
  awaitsUrgentAnswer(): boolean;
  /** The session is about to be given up for another, at its gateway's wish. */
  onMovingAsAsked(): void;
  onSessionLost(): void;
  onNewLeader(group: number): void;
  /** Called four times a second, and when the state has changed. */
  onTick(): void;
}

// Silence is counted in ticks, so that a process which was itself frozen does not blame its gateway.
const TICK_MS = 250;
const DEAD_LINK_TICKS = 6;
const MAX_DEAD_LINK_TICKS = 24;
const DISCONNECTED_TICKS = 7;
/** One each for TCP, TLS, the upgrade to a WebSocket and the hello, and one to spare. */
const ROUND_TRIPS_TO_DIAL = 5;
const SETTLED_TICKS = 4;
const LEAST_PROBE_GAP_MS = 20;
/** A new id is born at the latest time that the process has heard of, and ids expire. */
const OLDEST_NEWS_OF_TIME_MS = 60_000;
/** Beside its bookmarks, a session's first message may have 16 KiB. */
const HELLO_BYTES = 16_000;
/** No gateway allows more. */
const LONGEST_ANNOUNCED_SILENCE_MS = 600_000;

/** Keeps a session with some gateway. The state follows how long none has answered, not whether a link is up. */
export class Connection {
  state: ConnectionState = 'disconnected';
  readonly bookmarks = new Bookmarks();
  readonly probes = new Probes();
  clusterTime: ClusterTime = { time: 0, askedAt: new Moment() };

  readonly #waking = new Waking(DISCONNECTED_TICKS - 1);
  readonly #addresses: Addresses;
  readonly #chooser: RouteChooser;
  readonly #farSide = new FarSide(
    (url, listener) => this.#dialCandidate(url, listener),
    () => this.#candidateHello([]),
  );
  /** How each gateway last failed, since the last welcome. */
  readonly #failures = new Map<string, string>();
  /** The addresses that have led to another cluster, since the last welcome. */
  readonly #ofOtherClusters = new Set<string>();
  /** Where a recovered cluster has welcomed the process. The given addresses may all be those of old servers that run on. */
  #movedOverAt: string[] = [];
  #trouble: Problem;
  #session: Session | undefined;
  /** The session that a successor has replaced is heard for one more round trip, so that the confirmations on their way still count. */
  #former: Session | undefined;
  #ticker: ReturnType<typeof setInterval> | undefined;
  #redial: ReturnType<typeof setTimeout> | undefined;
  /** During an outage or a silence, a session may only ask whether its gateway would take one. */
  #onlyAsks = false;
  #cluster = 0n;
  #hasOverloadToReport = false;
  /** What the gateway has been told since the last probe. */
  #announcedSilenceMs = 0;
  #heldAnnouncement: Promise<void> | undefined;
  #sessionToken = '';
  #unavailable = new Set<number>();
  #silentTicks = DISCONNECTED_TICKS;
  #hasLastChance = false;
  #helloSentAt = new Moment();
  readonly #mainListener: SessionListener = {
    hello: () => (this.#onlyAsks ? this.#candidateHello([]) : this.#hello()),
    onMessage: (message) => this.#onMessage(message),
    onBroken: (why) => this.#onBroken(why),
    onCrashed: (failure) => this.crash(failure),
  };

  constructor(
    private readonly urls: readonly string[],
    private readonly openSocket: SocketOpener,
    private readonly tokens: Tokens,
    private readonly listener: ConnectionListener,
    private readonly learnsGateways: boolean,
  ) {
    this.#addresses = new Addresses(urls);
    this.#chooser = new RouteChooser(this.#addresses, {
      dial: (url, candidate) => this.#dialCandidate(url, candidate),
      candidateHello: (shares) => this.#candidateHello(shares),
      heldShares: () => listener.heldShares().shares,
      unavailableShares: () => this.#unavailable,
      dialTicks: () => this.#dialTicks(),
      expectRoundTrip: (ms) => void (this.probes.expectedMs = ms),
      awaitsUrgentAnswer: () => listener.awaitsUrgentAnswer(),
      send: (message) => this.send(message),
      succession: () => this.#succession(),
      onAnswerOf: (url) => this.#onAnswerOf(url),
      switchTo: (url, why, wasAsked) => this.#switchTo(url, why, wasAsked),
    });
    this.#trouble = { code: 'unavailable', text: `None of ${urls.join(', ')} has answered yet.` };
  }

  /** Whether there is a session to send on. */
  get isUp(): boolean {
    return this.#session?.isWelcomed ?? false;
  }

  /** Whether there is a session that is not about to be left, and the cluster's time is known well enough to send a new id. */
  get isReadyForAttempts(): boolean {
    return this.isUp && !this.#chooser.isLeaving && this.clusterTime.askedAt.elapsedMs() <= OLDEST_NEWS_OF_TIME_MS;
  }

  onCallEnded(): void {
    this.#chooser.onCallEnded();
  }

  /** Whether what the process knows of the cluster may be from before a pause of its own. */
  get hasJustWoken(): boolean {
    return this.#waking.isRecent;
  }

  /** Whether a gateway has answered lately. */
  get isAnswering(): boolean {
    return this.state === 'connected' || this.state === 'degraded';
  }

  /** Whether commits are taken on. Just after a pause, they wait for a session rather than be refused on old news. */
  get takesCommits(): boolean {
    return this.isAnswering || (this.state === 'disconnected' && !this.isUp && this.#waking.isRecent);
  }

  /** Whether a gateway has sent the process away since its last welcome. Mere silence may be the process's own network. */
  get wasSentAway(): boolean {
    return this.#addresses.hasBeenRefused;
  }

  /** The shares of which the gateway last said that it cannot reach their groups. */
  get unavailable(): ReadonlySet<number> {
    return this.#unavailable;
  }

  /** Whether the gateway has said that it cannot reach the share's group. After a pause, it is asked again. */
  isUnavailable(share: number): boolean {
    return this.#unavailable.has(share) && !this.#waking.isRecent;
  }

  /** Says why there is no session. */
  refusal(): Refused {
    if (this.state === 'closed') return refused('closed', this.#trouble.text);
    return refused(refusalFor(this.#trouble).reason === 'denied' ? 'denied' : 'unavailable', this.#trouble.text);
  }

  timeoutError(what: string, setback = ''): RefusedError {
    const cause = this.isAnswering ? refused('unavailable', "Check the cluster's status.") : this.refusal();
    return new RefusedError({ ...cause, message: `${what} took too long. ${setback}${cause.message}` });
  }

  start(): void {
    this.#ticker = setInterval(() => this.#tick(), TICK_MS);
    this.#dial();
  }

  /** Drops the message if there is no session. */
  send(message: ToGateway | Uint8Array): void {
    if (!this.#session?.isWelcomed) return;
    // The message may rest on what a shortcut has brought.
    const bookmarks = this.bookmarks.takeUnknownToMainSession();
    if (bookmarks.length > 0) this.#session.send(encode({ kind: 'bookmarks', bookmarks }));
    this.#session.send(message instanceof Uint8Array ? message : encode(message));
    if ('kind' in message && message.kind === 'keepLease') this.#farSide.repeat(message);
  }

  sendAtOnce(message: ToGateway): void {
    this.send(message);
    this.#session?.flush();
  }

  /** It is closed at once, and the last words are then taken to some gateway. */
  close(why: string, lastWords: readonly ToGateway[] = []): void {
    if (this.state === 'closed') return;
    clearInterval(this.#ticker);
    clearTimeout(this.#redial);
    this.#chooser.onSessionEnded();
    this.#farSide.setGateways([]);
    this.#closeFormer();
    if (lastWords.length > 0) this.#sayFarewell(lastWords);
    else this.#session?.close();
    this.#session = undefined;
    this.#trouble = { code: 'unavailable', text: why };
    this.state = 'closed';
    this.listener.onTick();
  }

  #sayFarewell(lastWords: readonly ToGateway[]): void {
    if (!this.isUp) this.#session?.close();
    new Farewell(lastWords, {
      urls: this.#addresses.all,
      welcomeMs: (DEAD_LINK_TICKS + this.#dialTicks()) * TICK_MS,
      silenceMs: MAX_DEAD_LINK_TICKS * TICK_MS,
      hello: () => this.#candidateHello([]),
      dial: (url, listener) => this.#dialCandidate(url, listener),
    }).begin(this.isUp ? this.#session : undefined);
  }

  /** Closes after an error inside the client. A copy may have half of a frame, and commits that were made on it would be accepted. */
  crash(failure: unknown): void {
    console.error('A Hawser connection has failed, and is closed.', failure);
    this.close(`The connection has been closed after an error, as its copies can no longer be trusted: ${failure}`);
  }

  /** The cluster of the last welcome, or 0. */
  get cluster(): bigint {
    return this.#cluster;
  }

  /** The address of the session, if there is one. */
  get url(): string | undefined {
    return this.#session?.url;
  }

  /** Gives up the session, for one that starts from what the process holds now. */
  reconnect(why: string): void {
    if (!this.#session) return;
    this.#addresses.turnTo(this.#session.url);
    this.#fail(why);
  }

  /** Hears that a shortcut has answered a probe. The process is then not cut off, so a stalled session has its full time to be replaced. */
  onAnsweredElsewhere(): void {
    if (this.isUp) this.#onSignOfLife();
  }

  /**
   * Returns how much longer than on a fast network it takes to be welcomed by another gateway. A long round trip is more often a queue or a
   * pause than a distance, so it is believed only up to a bound.
   */
  #dialTicks(lastDialWasUnanswered = false): number {
    const mostTicks = (lastDialWasUnanswered ? 4 : 2) * DEAD_LINK_TICKS;
    return Math.min(Math.floor((ROUND_TRIPS_TO_DIAL * this.probes.leastRoundTripMs) / TICK_MS), mostTicks);
  }

  #dial(): void {
    const url = this.#addresses.next();
    this.#onlyAsks = (this.#addresses.isInOutage || this.#addresses.mayBeCutOff) && !this.#addresses.isBest(url);
    try {
      this.#session = new Session(url, this.openSocket(url), this.#mainListener);
    } catch (failure) {
      this.#noteFailure(url, { code: 'unavailable', text: `Gateway ${url} could not be dialled: ${failure}` });
      this.#dialAgain();
    }
    this.#takeLastChanceIfDue();
  }

  #onSignOfLife(): void {
    this.#silentTicks = 0;
    this.#hasLastChance = true;
  }

  /** It comes once in each silence, from two ticks before commits would be refused on a fast network. */
  #takeLastChanceIfDue(): void {
    if (!this.#session || this.isUp || !this.#hasLastChance || this.#silentTicks < DEAD_LINK_TICKS - 1) return;
    this.#hasLastChance = false;
    this.#chooser.onLastChance(this.#session);
  }

  /** The present gateway may suit the process better, so it has two ticks before the one that has answered gets its turn. */
  #onAnswerOf(url: string): boolean {
    if (this.#session!.silentTicks >= 2) return false;
    this.#addresses.noteAnswerOf(url);
    this.#onSignOfLife();
    return true;
  }

  #dialCandidate(url: string, listener: SessionListener): Session | undefined {
    try {
      return new Session(url, this.openSocket(url), listener);
    } catch {
      return undefined;
    }
  }

  #candidateHello(shares: readonly number[]): Uint8Array {
    const preloads = shares.length > 0 && shares.length <= MAX_NAMED_SHARES;
    const named = preloads ? { view: this.listener.heldShares().view, shares } : { view: 0, shares: [] };
    return encode({
      kind: 'hello',
      newestVersion: NEWEST_VERSION,
      role: preloads ? 'preloading' : 'ordinary',
      cluster: this.#cluster,
      token: this.tokens.current,
      bookmarks: this.bookmarks.all,
      ...named,
    });
  }

  /** A candidate has answered, so the process is not cut off, and gets its full time to start the next session. */
  #switchTo(url: string, why: string, wasAsked: boolean): void {
    if (wasAsked) this.listener.onMovingAsAsked();
    this.#onSignOfLife();
    if (!this.isUp) this.#addresses.onOvertaken();
    this.#addresses.turnTo(this.#addresses.chooseAfterAnswerOf(url));
    this.#addresses.onAnswered();
    this.#abandon({ code: 'unavailable', text: `Left gateway ${this.#session?.url}, as ${why}.` }, 0);
  }

  #succession(): Succession | undefined {
    const { view, shares } = this.listener.heldShares();
    if (!this.listener.canHandOver() || shares.length > MAX_NAMED_SHARES) return undefined;
    const [token, bookmarks, madeAt] = [this.tokens.current, this.bookmarks.all, new Moment()];
    return {
      hello: this.#helloFor({ view, shares }),
      complete: (successor, welcome) => {
        const namesAll = this.listener.heldShares().shares.every((share) => shares.includes(share));
        if (!namesAll || !this.listener.canHandOver() || welcome.cluster !== this.#cluster) return false;
        this.listener.onMovingAsAsked();
        this.#retireSession();
        this.#addresses.turnTo(successor.url);
        this.#addresses.next();
        successor.listener = this.#mainListener;
        this.#session = successor;
        this.#sessionToken = token;
        this.#helloSentAt = madeAt;
        this.bookmarks.onMainSessionBegunAt(bookmarks);
        this.listener.onSuccessor(view, shares);
        this.#onMessage(welcome);
        return true;
      },
    };
  }

  #retireSession(): void {
    this.#closeFormer();
    this.#former = this.#session!;
    this.#former.listener = {
      ...this.#mainListener,
      onBroken: () => this.#closeFormer(),
      onMessage: (message) => {
        if (message.kind === 'committed') this.listener.onMessage(message);
        else if (message.kind === 'bookmarks' && !this.bookmarks.noteFromShortcut(message.bookmarks))
          this.#closeFormer();
      },
    };
    if (!this.listener.awaitsUrgentAnswer()) this.#closeFormer();
    this.#chooser.onSessionEnded();
    this.#farSide.setGateways([]);
    this.#session = undefined;
    this.bookmarks.onMainSessionEnded();
    this.listener.onSessionLost();
  }

  #closeFormer(): void {
    this.#former?.close();
    this.#former = undefined;
  }

  #onBroken(why: string): void {
    const { url, ageTicks } = this.#session!;
    // It may be only the link, and that gateway has the shares.
    if (ageTicks >= SETTLED_TICKS && this.#addresses.isBest(url)) this.#addresses.turnTo(url);
    this.#fail(why);
  }

  #hello(): Uint8Array {
    this.#helloSentAt = new Moment();
    this.#sessionToken = this.tokens.current;
    return this.#helloFor(this.listener.holdings());
  }

  #helloFor(holdings: { view: number; shares: number[] }): Uint8Array {
    const hello = {
      kind: 'hello' as const,
      newestVersion: NEWEST_VERSION,
      cluster: this.#cluster,
      token: this.tokens.current,
      ...holdings,
    };
    const resumePoints = this.listener.resumePoints(HELLO_BYTES - encode(hello).length);
    return encode({ ...hello, bookmarks: this.bookmarks.all, resumePoints });
  }

  #tick(): void {
    this.#silentTicks++;
    this.tokens.refreshIfDue();
    // The back-off was earned by an outage that may be long over.
    if (this.#waking.tickAndWasPaused()) this.#addresses.forgetFailures();
    const session = this.#session;
    // Before the first welcome nothing is known of the distance, so patience has to grow.
    const patienceTicks =
      Math.min(DEAD_LINK_TICKS + (session ? this.#addresses.failuresOf(session.url) : 0), MAX_DEAD_LINK_TICKS) +
      (session?.isWelcomed ? 0 : this.#dialTicks(this.#addresses.wasLastUnanswered));
    if (session && ++session.silentTicks >= patienceTicks) {
      if (!session.isWelcomed) this.#addresses.onUnanswered();
      this.#fail('it does not answer');
    } else if (session?.isWelcomed) {
      session.ageTicks++;
      this.#probe();
      session.unheardTicks++;
      this.#chooser.tick(session);
    } else if (session && this.#addresses.areManySilent) {
      this.#chooser.onManySilent(session);
    } else if (session && this.#addresses.firstToAnswer !== undefined) {
      this.#chooser.onAnotherHasAnswered(session, this.#addresses.firstToAnswer);
    } else if (session && !this.#addresses.mayDialsBeSlow && session.silentTicks % DEAD_LINK_TICKS === 0) {
      this.#chooser.onHelloMayBeLost(session, session.silentTicks / DEAD_LINK_TICKS - 1);
    }
    this.#takeLastChanceIfDue();
    this.#farSide.tick(DEAD_LINK_TICKS + this.#dialTicks());
    this.#updateState();
    this.listener.onTick();
  }

  /** Has the next probe tell the gateway that a call was refused as overload. */
  reportOverload(): void {
    this.#hasOverloadToReport = true;
  }

  /**
   * Must be called before the application gets the only thread for up to so long, or the gateway could take the process for dead.
   * If it returns a promise, the notice has yet to leave: wait for that and call again, since a probe may end the notice meanwhile.
   */
  announceSilence(ms: number): Promise<void> | undefined {
    const allowedMs = Math.min(ms, LONGEST_ANNOUNCED_SILENCE_MS);
    if (!this.#session?.isWelcomed || allowedMs <= this.#announcedSilenceMs) return this.#heldAnnouncement;
    this.#announcedSilenceMs = allowedMs;
    this.send({ kind: 'mayFallSilent', micros: Math.ceil(allowedMs * 1000) });
    const held = this.#session.flushBeforeSilence();
    this.#heldAnnouncement ??= held?.then(() => (this.#heldAnnouncement = undefined));
    return this.#heldAnnouncement;
  }

  /** Sends a probe ahead of the next tick, for a caller that waits for a fresh view. */
  probeEarly(): void {
    if (this.isUp && this.probes.msSinceLatest >= LEAST_PROBE_GAP_MS) this.#probe();
  }

  #probe(): void {
    // A hidden page has hardly any ticks, but its messages still cause probes.
    this.tokens.refreshIfDue();
    if (this.#sessionToken !== this.tokens.current) {
      this.#sessionToken = this.tokens.current;
      this.send({ kind: 'renew', token: this.#sessionToken });
      this.#farSide.send({ kind: 'renew', token: this.#sessionToken });
    }
    if (this.#session?.isWelcomed) this.#session.giveReceipt();
    if (this.#hasOverloadToReport) this.send({ kind: 'overloaded' });
    this.#hasOverloadToReport = false;
    this.#announcedSilenceMs = 0;
    this.send({ kind: 'probe', number: this.probes.next() });
    this.#farSide.probe();
  }

  #onMessage(message: ToProcess): void {
    const session = this.#session!;
    if (message.kind === 'goodbye') return this.#onGoodbye(message);
    if (!session.isWelcomed && message.kind !== 'welcome') return this.#fail('a session starts with a welcome');
    if (this.#onlyAsks) {
      if (!this.#addresses.isInOutage)
        return this.#switchTo(session.url, 'it was only asked whether it answers', false);
      this.#addresses.onOutageOver();
      return this.#dialAgain(0);
    }
    this.#chooser.onHeard();
    if (message.kind === 'frameEnd' || message.kind === 'framePart') this.#chooser.onFrame(session);
    if (session.isSignOfLife(message)) {
      session.silentTicks = 0;
      this.#onSignOfLife();
    }
    if (message.kind === 'welcome') {
      // It may name a new cluster, which was recovered without loss from ours. The old one then refuses that id.
      if (this.#cluster !== 0n && this.#cluster !== message.cluster) this.#movedOverAt = [session.url];
      this.#cluster = message.cluster;
      this.#addresses.onWelcomed();
      this.probes.onWelcome();
      this.#failures.clear();
      this.#ofOtherClusters.clear();
      session.isWelcomed = true;
      this.clusterTime = { time: message.time, askedAt: this.#helloSentAt };
      this.#onGateways(message.gateways);
    } else if (message.kind === 'gateways') {
      this.#addresses.advertised = message.addresses;
      this.#onGateways(message.addresses);
    } else if (message.kind === 'outOfTouch') {
      this.#chooser.onOutOfTouch(message.gateways);
      this.#farSide.setGateways(this.#addresses.mayLeadTo(message.gateways, this.#session?.url));
    } else if (message.kind === 'bookmarks') {
      const elected = this.bookmarks.groupsInANewEra(message.bookmarks);
      if (!this.bookmarks.noteFromMainSession(message.bookmarks)) {
        this.#fail('it has entered another era, and has yet to check what a shortcut has brought');
      }
      for (const group of elected) this.listener.onNewLeader(group);
    } else if (message.kind === 'closing') {
      this.#chooser.onNotice(session);
    } else if (message.kind === 'referral') {
      this.#chooser.onReferral(message, session);
    } else if (message.kind === 'fallbacks') {
      this.#addresses.rank(message.gateways, session.url);
      this.#chooser.isDearToMove = message.dearToMove ?? false;
    } else if (message.kind === 'pulse') {
      this.#closeFormer();
      this.probes.onAnswered(message.probe, (message.heldMicros ?? 0) / 1000);
      const askedAt = this.probes.sentAt(message.probe);
      if (askedAt) this.clusterTime = { time: message.time, askedAt };
      this.#unavailable = new Set(message.unavailable);
      this.#chooser.onPulse(session, message);
    } else if (message.kind === 'frameEnd' || message.kind === 'progress') {
      if (session.ageTicks >= SETTLED_TICKS && this.#unavailable.size === 0) this.#addresses.forgetFailures();
    }
    // Browsers slow the timers of a hidden page, but still deliver its messages.
    if (message.kind === 'welcome' || this.probes.msSinceLatest > 2 * TICK_MS) this.#probe();
    const stateChanged = this.#updateState();
    this.listener.onMessage(message);
    if (stateChanged) this.listener.onTick();
  }

  /** A gateway keeps only those of the given addresses that it knows, so it is told them again when it knows of more. */
  #onGateways(gateways: readonly string[]): void {
    if (this.learnsGateways) this.#addresses.learn(gateways);
    // A lone address that is no gateway's own may be a load balancer's.
    const mayLeadElsewhere = gateways.length > 0 && this.#addresses.given(gateways).length === 0;
    if (mayLeadElsewhere || this.urls.some((url) => url !== this.url))
      this.send({ kind: 'mayMove', gateways: this.#addresses.hosts });
  }

  #onGoodbye({ problem }: Incoming<'goodbye'>): void {
    // A gateway from before ranges of versions fails on the first byte of a hello, and so never compares them.
    if (problem.text === 'unknown kind of message 120') {
      const text = `the client speaks protocol versions ${VERSION} to ${NEWEST_VERSION}, and the gateway version 7 or older`;
      problem = { code: 'wrongVersion', text };
    }
    const told = { ...problem, text: `Gateway ${this.#session?.url} says: ${problem.text}` };
    if (problem.code === 'wrongCluster') return this.#onOtherCluster(told.text);
    if (refusalFor(problem).reason === 'denied') this.tokens.onRejected();
    this.#addresses.onRefused();
    this.#abandon(told);
    this.listener.onMessage({ kind: 'goodbye', problem: told });
  }

  /** A removed server's address may be given to another cluster, while the other addresses still work. */
  #onOtherCluster(text: string): void {
    this.#ofOtherClusters.add(this.#session!.url);
    if ([...this.urls, ...this.#movedOverAt].every((url) => this.#ofOtherClusters.has(url))) this.close(text);
    else this.#abandon({ code: 'unavailable', text });
  }

  #fail(why: string): void {
    this.#abandon({ code: 'unavailable', text: `Gateway ${this.#session?.url} failed: ${why}.` });
  }

  #abandon(problem: Problem, pauseMs?: number): void {
    if (this.#session) this.#noteFailure(this.#session.url, problem);
    this.#dialAgain(pauseMs);
  }

  /** The latest failure is often of a server that is down, and alone would hide what a running one has said. */
  #noteFailure(url: string, { code, text }: Problem): void {
    this.#failures.set(url, text.endsWith('.') ? text : `${text}.`);
    this.#trouble = { code, text: [...this.#failures.values()].sort().join(' ') };
  }

  #dialAgain(pauseMs = this.#addresses.failAndDrawMs()): void {
    if (this.state === 'closed') return;
    this.#chooser.onSessionEnded();
    this.#farSide.setGateways([]);
    this.#closeFormer();
    this.#session?.close();
    this.#session = undefined;
    this.bookmarks.onMainSessionEnded();
    this.#redial = setTimeout(() => this.#dial(), pauseMs);
    this.tokens.refreshIfDue();
    this.listener.onSessionLost();
  }

  #updateState(): boolean {
    const before = this.state;
    if (before === 'closed') return false;
    if (this.#silentTicks >= DISCONNECTED_TICKS + this.#dialTicks()) this.state = 'disconnected';
    else this.state = this.#unavailable.size > 0 ? 'degraded' : 'connected';
    return this.state !== before;
  }
}
