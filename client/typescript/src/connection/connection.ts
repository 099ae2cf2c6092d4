import { refusalFor, RefusedError } from '../errors.js';
import { type Refused, refused } from '../outcomes.js';
import { encode, type ToGateway } from '../wire/to-gateway.js';
import type { Incoming, Problem, ToProcess } from '../wire/to-process.js';
import { Probes } from './probes.js';
import { Session } from './session.js';
import type { SocketOpener } from './socket.js';
import type { Tokens } from './tokens.js';
import { Waking } from './waking.js';

/**
 * - `connected`: a gateway is answering.
 * - `degraded`: it cannot reach the group of some open share. Commits to that share are refused, and the view stands still.
 * - `disconnected`: none is answering, and the client keeps trying. Snapshots can be read; commits are refused.
 * - `closed`: the connection has ended for good.
 */
export type ConnectionState = 'connected' | 'degraded' | 'disconnected' | 'closed';

export interface ConnectionListener {
  /** Says what the process holds, to start a session. */
  holdings(): { view: number; shares: number[] };
  /** A `welcome` begins a session, which knows nothing of what was sent before. */
  onMessage(message: ToProcess): void;
  onSessionLost(): void;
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
const FIRST_MOVE_TICKS = 8;
const MAX_MOVE_TICKS = 120;
const FIRST_REDIAL_MS = 40;
const MAX_REDIAL_MS = 1000;

/** Keeps a session with some gateway. The state follows how long none has answered, not whether a link is up. */
export class Connection {
  state: ConnectionState = 'disconnected';
  readonly probes = new Probes();

  readonly #waking = new Waking(DISCONNECTED_TICKS - 1);
  #trouble: Problem;
  #session: Session | undefined;
  #ticker: ReturnType<typeof setInterval> | undefined;
  #redial: ReturnType<typeof setTimeout> | undefined;
  #nextUrl: number;
  #cluster = 0n;
  #sessionToken = '';
  #unavailable = new Set<number>();
  #failedSessions = 0;
  #silentTicks = DISCONNECTED_TICKS;
  #degradedTicks = 0;
  #moveAfterTicks = FIRST_MOVE_TICKS;

  constructor(
    private readonly urls: readonly string[],
    private readonly openSocket: SocketOpener,
    private readonly tokens: Tokens,
    private readonly listener: ConnectionListener,
  ) {
    this.#nextUrl = Math.floor(Math.random() * urls.length);
    this.#trouble = { code: 'unavailable', text: `None of ${urls.join(', ')} has answered yet.` };
  }

  /** Whether there is a session to send on. */
  get isUp(): boolean {
    return this.#session?.isWelcomed ?? false;
  }

  /** Whether a gateway has answered lately. */
  get isAnswering(): boolean {
    return this.state === 'connected' || this.state === 'degraded';
  }

  /** Whether commits are taken on. Just after a pause, they wait for a session rather than be refused on old news. */
  get takesCommits(): boolean {
    return this.isAnswering || (this.state === 'disconnected' && !this.isUp && this.#waking.isRecent);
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

  timeoutError(what: string): RefusedError {
    const cause = this.isAnswering ? refused('unavailable', "Check the cluster's status.") : this.refusal();
    return new RefusedError({ ...cause, message: `${what} took too long. ${cause.message}` });
  }

  start(): void {
    this.#ticker = setInterval(() => this.#tick(), TICK_MS);
    this.#dial();
  }

  /** Drops the message if there is no session. */
  send(message: ToGateway | Uint8Array): void {
    if (this.#session?.isWelcomed) this.#session.send(message instanceof Uint8Array ? message : encode(message));
  }

  close(why: string): void {
    if (this.state === 'closed') return;
    clearInterval(this.#ticker);
    clearTimeout(this.#redial);
    this.#session?.close();
    this.#session = undefined;
    this.#trouble = { code: 'unavailable', text: why };
    this.state = 'closed';
    this.listener.onTick();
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
    if (this.#session) this.#fail(why);
  }

  /** Hears that a shortcut has answered a probe. The process is then not cut off, so a stalled session has its full time to be replaced. */
  onAnsweredElsewhere(): void {
    if (this.isUp) this.#silentTicks = 0;
  }

  get #failedPasses(): number {
    return Math.floor(this.#failedSessions / this.urls.length);
  }

  /** How much longer than on a fast network it takes to be welcomed by another gateway. */
  get #dialTicks(): number {
    return Math.floor((ROUND_TRIPS_TO_DIAL * this.probes.leastRoundTripMs) / TICK_MS);
  }

  #dial(): void {
    const url = this.urls[this.#nextUrl++ % this.urls.length]!;
    try {
      this.#session = new Session(url, this.openSocket(url), {
        hello: () => this.#hello(),
        onMessage: (message) => this.#onMessage(message),
        onBroken: (why) => this.#fail(why),
      });
    } catch (failure) {
      this.#abandon({ code: 'unavailable', text: `Gateway ${url} could not be dialled: ${failure}` });
    }
  }

  #hello(): Uint8Array {
    this.#sessionToken = this.tokens.current;
    return encode({ kind: 'hello', cluster: this.#cluster, token: this.#sessionToken, ...this.listener.holdings() });
  }

  #tick(): void {
    this.#silentTicks++;
    this.tokens.refreshIfDue();
    // The back-off was earned by an outage that may be long over.
    if (this.#waking.tickAndWasPaused()) this.#failedSessions = 0;
    const session = this.#session;
    // Before the first welcome nothing is known of the distance, so patience has to grow.
    const patienceTicks =
      Math.min(DEAD_LINK_TICKS + this.#failedPasses, MAX_DEAD_LINK_TICKS) + (session?.isWelcomed ? 0 : this.#dialTicks);
    if (session && ++session.silentTicks >= patienceTicks) {
      this.#fail('it does not answer');
    } else if (session?.isWelcomed) {
      session.ageTicks++;
      this.#probe();
      this.#moveIfDegraded();
    }
    this.#updateState();
    this.listener.onTick();
  }

  #probe(): void {
    if (this.#sessionToken !== this.tokens.current) {
      this.#sessionToken = this.tokens.current;
      this.send({ kind: 'renew', token: this.#sessionToken });
    }
    if (this.#session?.isWelcomed) this.#session.giveReceipt();
    this.send({ kind: 'probe', number: this.probes.next() });
  }

  /** The gateway may be the one that is cut off. If it is the group, moving is useless, so it gets rarer. */
  #moveIfDegraded(): void {
    if (this.#unavailable.size === 0 || this.urls.length === 1) return;
    if (++this.#degradedTicks < this.#moveAfterTicks) return;
    this.#moveAfterTicks = Math.min((1.5 + Math.random()) * this.#moveAfterTicks, MAX_MOVE_TICKS);
    this.#fail('it cannot reach some of the open shares');
  }

  #onMessage(message: ToProcess): void {
    const session = this.#session!;
    if (message.kind === 'goodbye') return this.#onGoodbye(message);
    if (!session.isWelcomed && message.kind !== 'welcome') return this.#fail('a session starts with a welcome');
    if (session.isSignOfLife(message)) session.silentTicks = this.#silentTicks = 0;
    if (message.kind === 'welcome') {
      if (this.#cluster !== 0n && this.#cluster !== message.cluster) {
        return this.close(`Gateway ${session.url} belongs to another cluster.`);
      }
      this.#cluster = message.cluster;
      this.#degradedTicks = 0;
      session.isWelcomed = true;
    } else if (message.kind === 'pulse') {
      this.probes.onAnswered(message.probe);
      this.#unavailable = new Set(message.unavailable);
    } else if (message.kind === 'frameEnd' && session.ageTicks >= SETTLED_TICKS && this.#unavailable.size === 0) {
      this.#failedSessions = this.#degradedTicks = 0;
      this.#moveAfterTicks = FIRST_MOVE_TICKS;
    }
    // Browsers slow the timers of a hidden page, but still deliver its messages.
    if (message.kind === 'welcome' || this.probes.msSinceLatest > 2 * TICK_MS) this.#probe();
    const stateChanged = this.#updateState();
    this.listener.onMessage(message);
    if (stateChanged) this.listener.onTick();
  }

  #onGoodbye({ problem }: Incoming<'goodbye'>): void {
    const told = { ...problem, text: `Gateway ${this.#session?.url} says: ${problem.text}` };
    if (problem.code === 'wrongCluster') return this.close(told.text);
    if (refusalFor(problem).reason === 'denied') this.tokens.onRejected();
    this.#abandon(told);
    this.listener.onMessage({ kind: 'goodbye', problem: told });
  }

  #fail(why: string): void {
    this.#abandon({ code: 'unavailable', text: `Gateway ${this.#session?.url} failed: ${why}.` });
  }

  #abandon(problem: Problem): void {
    if (this.state === 'closed') return;
    this.#session?.close();
    this.#session = undefined;
    this.#trouble = problem;
    const spreadMs = Math.min(FIRST_REDIAL_MS * 2 ** this.#failedPasses, MAX_REDIAL_MS);
    this.#failedSessions++;
    this.#redial = setTimeout(() => this.#dial(), Math.random() * spreadMs);
    this.listener.onSessionLost();
  }

  #updateState(): boolean {
    const before = this.state;
    if (before === 'closed') return false;
    if (this.#silentTicks >= DISCONNECTED_TICKS + this.#dialTicks) this.state = 'disconnected';
    else this.state = this.#unavailable.size > 0 ? 'degraded' : 'connected';
    return this.state !== before;
  }
}
