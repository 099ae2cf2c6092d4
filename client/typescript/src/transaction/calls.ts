import { Fetcher } from '../remote/extracts.js';
import type { Connection } from '../connection/connection.js';
import type { Requests } from '../connection/requests.js';
import { type Outcome, type Refused, refused, refusedFor } from '../outcomes.js';
import { Attempts } from '../safety/attempts.js';
import type { Shortcuts } from '../shortcut/shortcuts.js';
import { TUNING } from '../tuning.js';
import type { Views } from '../view/views.js';
import type { Part } from '../wire/attempt.js';
import type { TransactionId } from '../wire/id.js';
import type { Incoming } from '../wire/to-process.js';
import { Admission } from './admission.js';
import { Breather } from './breather.js';
import { Call } from './call.js';
import type { CallContext } from './call-context.js';
import type { CallObserver, TransactionOptions } from './call-options.js';
import { type Answer, Delivery } from './delivery.js';
import type { Transaction } from './transaction.js';
import type { Ids } from './ids.js';
import { KeptPlaces } from './kept-places.js';
import { Lines } from './lines.js';
import { OrderWaits } from './order-waits.js';
import { RecentOutages } from './recent-outages.js';
import { Reruns } from './reruns.js';
import { Wakeups } from './wakeups.js';

const MAX_CALLS = 100_000;
const MAX_UNANSWERED_BYTES = 128 << 20;
/** Five to dial, and the rest for a second copy and its answer. */
const ROUND_TRIPS_FOR_A_MOVE = 9;

/** The transactions in progress. */
export class Calls implements CallContext {
  readonly admission = new Admission(
    () => this.#isLongWithoutNews(performance.now() - this.#viewMoved.atMs),
    () => this.connection.probes.overdueMs > TUNING.overdueProbeMs,
  );
  readonly #outages = new RecentOutages();
  readonly lines = new Lines(this.#outages);
  readonly places = new KeptPlaces();
  readonly reruns = new Reruns();
  readonly wakeups = new Wakeups();
  readonly order: OrderWaits;
  readonly fetcher: Fetcher;
  /** By share, the group to which a gateway has last said that it has moved. */
  readonly movedTo = new Map<number, number>();
  /** The servers lack the memory for an attempt of more bytes, and a gateway might end the session rather than read it. */
  commitLimit = Infinity;
  /** The session's version of the protocol, or 0 if it is the oldest. */
  version = 0;
  /** When a line last refused a call that could not have got through it in time. */
  lineRefusedAtMs = -Infinity;

  /** In order of arrival, and so of earliest time. */
  readonly #byId = new Map<TransactionId, Call<unknown>>();
  readonly #checks = new Map<TransactionId, Delivery>();
  readonly #breather = new Breather();
  #unansweredBytes = 0;
  #sweeps = 0;
  #viewMoved = { time: 0, atMs: performance.now() };
  /** The latest commit for which a call has waited in vain to see it in the view. */
  #overdueCommitTime = 0;

  constructor(
    readonly connection: Connection,
    readonly shortcuts: Shortcuts,
    readonly requests: Requests,
    readonly views: Views,
    readonly ids: Ids,
    /** Closes a share that has been deleted, without waiting for the gateway's notice. */
    readonly dropDeleted: (share: number) => void,
  ) {
    this.fetcher = new Fetcher(requests);
    this.order = new OrderWaits(requests);
  }

  onVersion(version: number): void {
    this.version = version;
  }

  async run<T>(
    body: (tx: Transaction) => T,
    options: TransactionOptions & { deadlineMs: number },
    observer?: CallObserver,
  ): Promise<Outcome<T>> {
    options.signal?.throwIfAborted();
    const refusal = this.#refusalAtOnce(options.deadlineMs, options.id);
    if (refusal) {
      await this.#breather.afterUnsentCall();
      return refusal;
    }
    const call = new Call(
      this,
      options.id,
      body,
      options.label ?? '',
      options.deadlineMs,
      options.onDurable,
      options.longRunning,
      options.signal,
      observer,
    );
    this.#byId.set(call.id, call);
    let isKnown = true;
    try {
      const outcome = await call.outcome(!this.ids.isOwn(call.id), options.after ?? 0);
      isKnown = outcome.status !== 'unknown';
      if (outcome.status !== 'refused') this.admission.onServed();
      if (outcome.status === 'unknown') this.ids.onUnknown(call.id);
      if (outcome.status === 'committed' && !outcome.visible)
        this.#overdueCommitTime = Math.max(this.#overdueCommitTime, outcome.time);
      return outcome;
    } finally {
      this.#byId.delete(call.id);
      this.connection.onCallEnded();
      if (!call.hasSent) await this.#breather.afterUnsentCall();
      call.onTold(isKnown);
    }
  }

  get count(): number {
    return this.#byId.size;
  }

  #refusalAtOnce(deadlineMs: number, id: TransactionId | undefined): Refused | undefined {
    if (this.#byId.size >= MAX_CALLS) return this.overloaded(`${MAX_CALLS} transactions are in progress already.`);
    this.#review();
    this.#outages.onNewCall();
    if (this.admission.refusesNew(deadlineMs)) return this.refusalByAdmission();
    if (id === undefined || this.ids.spend(id)) return undefined;
    return refused('invalid', 'Its id has been used, or is not from this cluster. Run it with a new id.');
  }

  /** Hears that a call has taken a new id, and a new earliest time with it. */
  onRenamed(oldId: TransactionId, newId: TransactionId): void {
    const call = this.#byId.get(oldId)!;
    this.#byId.delete(oldId);
    this.#byId.set(newId, call);
  }

  /** Asks the leaders once, while the wait lasts, whether some reads are current. Returns the wait's result, and whether they were. */
  async checkDuring<T>(wait: Promise<T>, snapshot: number, parts: Part[]): Promise<[T, boolean]> {
    const [id, attempts] = [this.ids.mint(), new Attempts()];
    const check = new Delivery(this, attempts, {
      id,
      number: attempts.nextNumber,
      rank: 0n,
      snapshot,
      acknowledgement: { heardThrough: 0 },
      parts,
    });
    this.#checks.set(id, check);
    if (!check.oversize()) check.start();
    const result = await wait;
    this.#checks.delete(id);
    return [result, check.answer?.kind === 'committed'];
  }

  /** Tells whether a change of gateway might leave an outcome unknown. */
  awaitsUrgentAnswer(): boolean {
    const moveMs = Math.max(TUNING.lastSendMarginMs, ROUND_TRIPS_FOR_A_MOVE * this.connection.probes.roundTripMs);
    return [...this.#byId.values()].some((call) => call.needsAnswerWithin(moveMs));
  }

  /** Whether the view has stopped moving, or lags by more than the link's round trips explain. */
  get isViewStale(): boolean {
    const { ageMs, time } = this.views.latest;
    return this.#isLongWithoutNews(ageMs) || time < this.#overdueCommitTime;
  }

  overloaded(cause: string, retryAfterMs = this.admission.retryAfterMs): Refused {
    this.connection.reportOverload();
    return refusedFor(retryAfterMs, 'overloaded', cause);
  }

  staleView(): Refused {
    const advice = 'The group of some open share may be down, or the link may not carry all changes.';
    return refusedFor(
      TUNING.staleViewMs,
      'staleView',
      `The view is ${Math.round(this.views.latest.ageMs)} ms old. ${advice}`,
    );
  }

  /** Refuses a call that cannot get through the process's queue in time. */
  refusalByAdmission(): Refused {
    if (this.admission.viewStandsStill()) return this.staleView();
    return this.overloaded('Transactions are started faster than the cluster commits them.');
  }

  /** Returns a time up to which this process has heard of every commit of the id's origin. */
  heardThrough(id: TransactionId): number {
    const oldest = this.#byId.values().next().value;
    return oldest && this.ids.mayAcknowledge(id) ? oldest.earliestTime : 0;
  }

  /** Makes room for an attempt's bytes until `release`, or says that there is none. */
  retain(bytes: number): Refused | undefined {
    if (this.#unansweredBytes + bytes > MAX_UNANSWERED_BYTES) {
      return this.overloaded('Too many bytes of earlier transactions are still unanswered.');
    }
    this.#unansweredBytes += bytes;
    return undefined;
  }

  release(bytes: number): void {
    this.#unansweredBytes -= bytes;
  }

  onMessage(message: Answer | Incoming<'turnGranted'>): void {
    this.#byId.get(message.id)?.onMessage(message);
    if (message.kind === 'committed') this.#checks.get(message.id)?.onAnswer(message);
  }

  onRefusedByShortcut(refusal: Incoming<'refused'>): void {
    this.#byId.get(refusal.id)?.onRefusedByShortcut(refusal);
  }

  onShortcutLost(id: TransactionId): void {
    this.#byId.get(id)?.resume();
  }

  onWelcome(): void {
    for (const call of this.#byId.values()) call.resume();
  }

  onView(): void {
    const { time, ageMs } = this.views.latest;
    const newsAtMs = performance.now() - (time > this.#viewMoved.time ? 0 : ageMs);
    this.#viewMoved = { time, atMs: Math.max(this.#viewMoved.atMs, newsAtMs) };
    this.#review();
    for (const call of this.#byId.values()) call.onView();
  }

  onTick(): void {
    this.admission.onMostAwaitingTurns(this.lines.mostAwaitingTurns);
    this.#review();
    if (this.connection.isUp) this.order.onTick();
    this.#sweeps++;
    this.admission.beginSweep();
    for (const call of [...this.#byId.values()]) call.refuseIfHopeless(this.#sweeps);
    for (const call of this.#byId.values()) {
      if (this.connection.state === 'closed') call.waiter.expire();
      else call.onTick();
    }
  }

  #review(): void {
    this.admission.review();
    this.admission.reviewGrowth();
    this.#outages.review(this.connection, this.admission.viewStandsStill());
  }

  /** Tells whether a healthy view would have had news in so long, on this process's link. */
  #isLongWithoutNews(ms: number): boolean {
    return ms > TUNING.staleViewMs + 2 * this.connection.probes.roundTripMs;
  }
}
