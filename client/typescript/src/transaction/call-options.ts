import type { Snapshot } from '../view/snapshot.js';
import type { TransactionId } from '../wire/id.js';
import type { Answer } from './delivery.js';
import type { Draft } from './draft.js';
import type { Transaction } from './transaction.js';

export interface TransactionOptions {
  /** Names the transaction in the cluster's list of hot objects. It has at most 64 characters. */
  readonly label?: string;
  // Off by default, as a page then shows writes that may yet fail. It takes the round trip out of what the user waits
  // for; that gain was not measured (journal/decisions/client/everyday.md). Turn it on for a gesture that seldom loses,
  // on a page that marks what is pending.
  /** Has this connection's live queries show the writes at once, as pending, until the transaction is in the view or has failed. */
  readonly optimistic?: boolean;
  /** How long it may run again, wait and reconnect. The default is the connection's. */
  readonly deadlineMs?: number;
  /** Is told the commit's time as soon as it is durable. On a slow link that is well before the view has it, and the call ends. */
  readonly onDurable?: (time: number) => void;
  /** An id from `newTransactionId`, stored beforehand so that the outcome survives this process. It serves once. One from another connection is first adopted, which takes an answer from every group. */
  readonly id?: TransactionId;
  /** The time of a commit of any process, or of a snapshot. The body waits until the view has reached it, and so is ordered after it in every view. */
  readonly after?: number;
  /**
   * Stops the call, which then rejects with the signal's reason and has written nothing. If its commit is on its way already, that cannot
   * be called back, and the call ends with its outcome as usual. So keep awaiting the call after an abort.
   */
  readonly signal?: AbortSignal;
  // Off by default, as it needs an outline and keeps other writers waiting. It lets a slow body commit among quick
  // rivals; that gain was not measured as a rate (journal/decisions/store/slow-holders.md). Turn it on for a body that
  // may take over a second on objects that others write.
  /**
   * Says that the body takes long. The transaction then waits for its turn before the body runs at all, and may keep other writers
   * waiting for as long as it has said. Without this, a body that overruns a turn of a second and loses is refused as `tooSlow`.
   */
  readonly longRunning?: LongRunning;
}

export interface LongRunning {
  /** The longest that the body takes. It is added to the connection's deadline, and the operator limits it, to 10 s by default. */
  readonly bodyMs: number;
  /** Quickly reads and writes the objects that the body will, so that the turn can claim them. What it writes is thrown away. */
  readonly outline: (tx: Transaction) => void;
}

/** Hears of a call's steps as they happen, and so before any listener of the application runs. */
export interface CallObserver {
  /** Is given a way to run the body for show. The call then runs it once more before it is sent. */
  onBegin(runForShow: (snapshot: Snapshot) => Draft | undefined): void;
  onRun(draft: Draft): void;
  onSent(): void;
  /** Is told the final answer to the last run's attempt. */
  onAnswer(answer: Answer): void;
}
