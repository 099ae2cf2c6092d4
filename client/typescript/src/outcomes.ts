import type { TransactionId } from './wire/id.js';

/**
 * - `conflict`: it lost to other transactions, or queued behind them, until its deadline.
 * - `guardFailed`: the condition of an update did not hold, or its object was absent.
 * - `outOfBounds`: a counter would have left its bounds.
 * - `duplicate`: two objects would have had one value in a unique index. The conflict names the other, if the token may read it.
 * - `nothingChanged`: it called `awaitChange`, and nothing that it read changed by the deadline.
 * - `inDoubt`: it needed an object whose latest commit stayed in doubt until the deadline.
 * - `fenced`: its id was resolved before it could commit.
 */
export type AbortReason =
  'conflict' | 'guardFailed' | 'outOfBounds' | 'duplicate' | 'nothingChanged' | 'inDoubt' | 'fenced';

/**
 * - `tooLate`: its body took most of its deadline, or the deadline was too short for it to be sent at all.
 * - `tooSlow`: it needs a longer turn on a busy object than it may have. See the option `longRunning`. Or a call that was started later
 *   has written the same entry first.
 * - `staleView`: this process's view stood still or lagged, so it had no snapshot that was recent enough.
 * - `slowLink`: round trips to the gateway take too long for its deadline.
 * - `clusterFull`: it would grow the data, and some server's memory is full. Reads and deletes go on.
 * - `quota`: it would grow a share beyond the size that an operator has allowed.
 * - `readOnly`: an operator has made the cluster read-only, or is archiving the share. Reads and resolves go on.
 */
export type RefusalReason =
  | 'unavailable'
  | 'overloaded'
  | 'tooLate'
  | 'tooSlow'
  | 'staleView'
  | 'slowLink'
  | 'clusterFull'
  | 'quota'
  | 'readOnly'
  | 'denied'
  | 'tooLarge'
  | 'invalid'
  | 'closed';

export interface Committed<T> {
  readonly status: 'committed';
  readonly id: TransactionId;
  readonly value: T;
  /** The cluster's time of the commit. It is no date, and only its order matters. It is the token for the option `after`. */
  readonly time: number;
  /** How many times the body ran. */
  readonly runs: number;
  /** False if the commit is durable, but had not reached this process's view by the deadline. */
  readonly visible: boolean;
}

/** It was not applied, and never will be. */
export interface Aborted {
  readonly status: 'aborted';
  readonly id: TransactionId;
  readonly reason: AbortReason;
  /** The object that is to blame, if one is, with its key as `collection/key`. */
  readonly conflict: { readonly share: string; readonly key: string } | undefined;
}

/** It was not applied, and trying again later is safe. */
export interface Refused {
  readonly status: 'refused';
  readonly reason: RefusalReason;
  readonly message: string;
  /** How long to wait before trying again, if it was refused as `overloaded` or for a view that stood still. Calls that are tried again sooner count as more overload. */
  readonly retryAfterMs?: number;
}

/** It may have been applied. `Hawser.resolve` tells. */
export interface Unknown<T = unknown> {
  readonly status: 'unknown';
  readonly id: TransactionId;
  /** What the last run of the body returned, such as the job that it took. It counts only if the id resolves as committed. */
  readonly value: T;
}

export type Outcome<T> = Committed<T> | Aborted | Refused | Unknown<T>;

/**
 * - `committed`: it committed its writes. This is final.
 * - `nothingWritten`: it has changed nothing, and never will. It may have failed, or have committed without writing, which leaves no record. This is final.
 * - `expired`: the cluster has forgotten it. An id that the library made may expire as soon as its call has ended with a definite outcome. Any other is kept for at least an hour.
 * - `unknown`: the cluster did not answer. Ask again.
 */
export type Resolution =
  | {
      readonly status: 'committed';
      readonly time: number;
      /** The values of each update that was `returning` some, in the order in which the body made them. */
      readonly results?: readonly Readonly<Record<string, unknown>>[];
    }
  | { readonly status: 'nothingWritten' | 'expired' | 'unknown' };

export const refused = (reason: RefusalReason, message: string): Refused => ({ status: 'refused', reason, message });

export function refusedFor(retryAfterMs: number, reason: RefusalReason, cause: string): Refused {
  return { ...refused(reason, `${cause} Try again in ${retryAfterMs} ms.`), retryAfterMs };
}
