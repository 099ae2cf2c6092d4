import type { Connection } from '../connection/connection.js';
import type { Requests } from '../connection/requests.js';
import { type Outcome, type Refused, refused } from '../outcomes.js';
import type { Views } from '../view/views.js';
import type { TransactionId } from '../wire/id.js';
import type { Incoming } from '../wire/to-process.js';
import { Call } from './call.js';
import type { Answer } from './delivery.js';
import type { Transaction } from './draft.js';
import { Door } from './door.js';
import type { Ids } from './ids.js';
import { KeptPlaces } from './kept-places.js';
import { Lines } from './lines.js';

const MAX_CALLS = 100_000;
const MAX_UNANSWERED_BYTES = 128 << 20;
/** A healthy view is vouched for four times a second. */
const STALE_VIEW_MS = 1000;
const MAX_LABEL_LENGTH = 60;

export interface TransactionOptions {
  /** Names the transaction in the cluster's list of hot objects. */
  readonly label?: string;
  /** How long it may run again, wait and reconnect. The default is the connection's. */
  readonly deadlineMs?: number;
  /** An id from `newTransactionId`, stored beforehand so that the outcome survives this process. It serves once. One from another connection is first adopted, which takes an answer from every group. */
  readonly id?: TransactionId;
  /** The time of a commit of any process, or of a snapshot. The body waits until the view has reached it, and so is ordered after it in every view. */
  readonly after?: number;
}

/** The transactions in progress. */
export class Calls {
  readonly door = new Door(() => this.#byId.size);
  readonly lines = new Lines(this.door);
  readonly places = new KeptPlaces();

  /** In order of arrival, and so of earliest time. */
  readonly #byId = new Map<TransactionId, Call<unknown>>();
  #unansweredBytes = 0;
  /** The latest commit for which a call has waited in vain to see it in the view. */
  #overdueCommitTime = 0;

  constructor(
    readonly connection: Connection,
    readonly requests: Requests,
    readonly views: Views,
    private readonly ids: Ids,
  ) {}

  async run<T>(
    body: (tx: Transaction) => T,
    options: TransactionOptions & { deadlineMs: number },
  ): Promise<Outcome<T>> {
    if (this.#byId.size >= MAX_CALLS)
      return refused('overloaded', `${MAX_CALLS} transactions are in progress already.`);
    if (this.door.isFull) {
      return refused('overloaded', 'Transactions are started faster than the cluster commits them. Slow down.');
    }
    if (options.id !== undefined && !this.ids.spend(options.id)) {
      return refused('invalid', 'Its id has been used, or is not from this cluster. Run it with a new id.');
    }
    const id = options.id ?? this.ids.mint();
    const call = new Call(this, id, body, (options.label ?? '').slice(0, MAX_LABEL_LENGTH), options.deadlineMs);
    this.#byId.set(id, call);
    try {
      const outcome = await call.outcome(!this.ids.isOwn(id), options.after ?? 0);
      if (outcome.status === 'unknown') this.ids.onUnknown(id);
      if (outcome.status === 'committed' && !outcome.visible)
        this.#overdueCommitTime = Math.max(this.#overdueCommitTime, outcome.time);
      return outcome;
    } finally {
      this.#byId.delete(id);
    }
  }

  /** Whether the view has stopped moving, or lags by more than the link's round trips explain. */
  get isViewStale(): boolean {
    const { ageMs, time } = this.views.latest;
    return ageMs > STALE_VIEW_MS + 2 * this.connection.probes.roundTripMs || time < this.#overdueCommitTime;
  }

  /** Returns a time up to which this process has heard of every commit of the id's origin. */
  heardThrough(id: TransactionId): number {
    const oldest = this.#byId.values().next().value;
    return oldest && this.ids.mayAcknowledge(id) ? oldest.earliestTime : 0;
  }

  /** Makes room for an attempt's bytes until `release`, or says that there is none. */
  retain(bytes: number): Refused | undefined {
    if (this.#unansweredBytes + bytes > MAX_UNANSWERED_BYTES) {
      return refused('overloaded', 'Too many bytes of earlier transactions are still unanswered.');
    }
    this.#unansweredBytes += bytes;
    return undefined;
  }

  release(bytes: number): void {
    this.#unansweredBytes -= bytes;
  }

  onMessage(message: Answer | Incoming<'turnGranted'>): void {
    this.#byId.get(message.id)?.onMessage(message);
  }

  onWelcome(): void {
    for (const call of this.#byId.values()) call.onWelcome();
  }

  onView(): void {
    for (const call of this.#byId.values()) call.onView();
  }

  onTick(): void {
    for (const call of this.#byId.values()) {
      if (this.connection.state === 'closed') call.waiter.expire();
      else call.onTick();
    }
  }
}
