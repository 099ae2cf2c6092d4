import { type Aborted, type Committed, type RefusalReason, type Refused, refused } from './outcomes.js';
import type { TransactionId } from './wire/id.js';
import type { Problem } from './wire/to-process.js';

export class HawserError extends Error {
  override name = 'HawserError';
}

/** The commits after a feed's position are gone, so it cannot go on without a gap. To seek to the oldest position is to accept that. */
export class NotRetainedError extends HawserError {
  override name = 'NotRetainedError';

  constructor(
    consumer: string | undefined,
    readonly oldestPosition: string,
  ) {
    super(
      consumer === undefined
        ? "The cluster's history does not reach back so far. 'hawser status' says how much it has."
        : `The consumer '${consumer}' would miss commits, which are no longer retained or were lost in a recovery or a restore. ` +
            `Copy the shares afresh, or accept the gap and go on after position ${oldestPosition}.`,
    );
  }
}

/** The transaction was not applied, and never will be. */
export class AbortedError extends HawserError {
  override name = 'AbortedError';
  readonly reason: Aborted['reason'];
  readonly conflict: Aborted['conflict'];

  constructor({ reason, conflict }: Aborted) {
    super(
      `The transaction was aborted: ${reason}${conflict ? ` at ${conflict.key} in share '${conflict.share}'` : ''}.`,
    );
    this.reason = reason;
    this.conflict = conflict;
  }
}

/** The cluster was out of reach, or said no, to a transaction or any other request. */
export class RefusedError extends HawserError {
  override name = 'RefusedError';
  readonly reason: RefusalReason;
  readonly retryAfterMs: Refused['retryAfterMs'];

  constructor({ reason, message, retryAfterMs }: Refused) {
    super(message);
    this.reason = reason;
    this.retryAfterMs = retryAfterMs;
  }
}

/** The transaction may have been applied. Resolve its id before running it again. */
export class OutcomeUnknownError<T = unknown> extends HawserError {
  override name = 'OutcomeUnknownError';

  constructor(
    readonly id: TransactionId,
    /** What the last run of the body returned. It counts only if the id resolves as committed. */
    readonly value?: T,
  ) {
    super(`The outcome of transaction ${id} is unknown. Resolve its id.`);
  }
}

/** The transaction has committed, so do not run it again. But this process's own copy did not show it by the deadline. */
export class CommittedNotInViewError<T = unknown> extends HawserError {
  override name = 'CommittedNotInViewError';
  readonly id: TransactionId;
  readonly time: number;
  /** What the last run of the body returned. */
  readonly value: T;

  constructor({ id, time, value }: Committed<T>) {
    super(`Transaction ${id} has committed, so do not run it again. This process's copy does not show it yet.`);
    this.id = id;
    this.time = time;
    this.value = value;
  }
}

/** A move or an insert would have destroyed the entry under its key. It has written nothing. */
export class KeyOccupiedError extends HawserError {
  override name = 'KeyOccupiedError';

  constructor(
    readonly share: string,
    readonly key: string,
  ) {
    super(`${share}:${key} is occupied. To replace that entry, remove it first in the same transaction.`);
  }
}

export class NoSuchShareError extends HawserError {
  override name = 'NoSuchShareError';
}

/** The consumer was never created, or it was removed, or a restore or a recovery has lost it. */
export class NoSuchConsumerError extends HawserError {
  override name = 'NoSuchConsumerError';

  constructor(consumer: string, pattern: string) {
    super(
      `There is no consumer '${consumer}'. If it is new, create it once, with createFeed or: hawser consumers --create ${consumer} ` +
        `'${pattern}'. If it has read before, it was removed or lost with its position, and a new one may miss commits.`,
    );
  }
}

export class ConsumerExistsError extends HawserError {
  override name = 'ConsumerExistsError';

  constructor(consumer: string) {
    super(`The consumer '${consumer}' exists already. Open its feed, or remove it first.`);
  }
}

export class ShareNotOpenError extends HawserError {
  override name = 'ShareNotOpenError';

  constructor(
    readonly share: string,
    message = `Share '${share}' is not open in this snapshot.`,
  ) {
    super(message);
  }
}

/** Only some ranges of a share are open, and a key outside them was read or written. It says nothing of whether the key exists. */
export class RangeNotOpenError extends ShareNotOpenError {
  override name = 'RangeNotOpenError';

  constructor(share: string, key: string) {
    super(
      share,
      `${share}:${key} lies outside the ranges that are open here. Keep within them, or open a range that has it.`,
    );
  }
}

/**
 * A share was used that has been deleted. A transaction that rejects with this has written nothing. The share's handles, collections and
 * references never work again, even if another share takes its name.
 */
export class ShareDeletedError extends ShareNotOpenError {
  override name = 'ShareDeletedError';

  constructor(share: string) {
    super(share, `Share '${share}' has been deleted. If another has taken its name, open that.`);
  }
}

/** An open share is out of the view, because its group has no majority or cannot be reached. It comes back by itself. */
export class ShareUnavailableError extends HawserError {
  override name = 'ShareUnavailableError';

  constructor(readonly share: string) {
    super(`Share '${share}' is unavailable: its group has no majority, or is cut off from this gateway.`);
  }
}

/** An object cannot be read for now, because a commit that writes it has long been undecided. */
export class InDoubtError extends HawserError {
  override name = 'InDoubtError';

  constructor(
    readonly share: string,
    readonly key: string,
  ) {
    super(`${key} in share '${share}' belongs to a commit that is in doubt.`);
  }
}

/** A stored object or key cannot be read, a collection holds another type of key than it was opened with, or a write could lose a field or its type. */
export class MappingError extends HawserError {
  override name = 'MappingError';

  constructor(
    readonly share: string,
    readonly key: string,
    cause: unknown,
    action: 'read' | 'write' = 'read',
  ) {
    super(`Cannot ${action} ${share}:${key}. ${cause instanceof Error ? cause.message : cause}`, { cause });
  }
}

const REFUSALS: Record<Problem['code'], RefusalReason> = {
  malformed: 'invalid',
  wrongVersion: 'invalid',
  wrongCluster: 'closed',
  unauthenticated: 'denied',
  forbidden: 'denied',
  noSuchShare: 'invalid',
  invalid: 'invalid',
  overloaded: 'overloaded',
  unavailable: 'unavailable',
  tryElsewhere: 'unavailable',
};

export const refusalFor = (problem: Problem): Refused => refused(REFUSALS[problem.code], problem.text);

export function errorFor(problem: Problem): HawserError {
  return problem.code === 'noSuchShare' ? new NoSuchShareError(problem.text) : new RefusedError(refusalFor(problem));
}

/** A transaction has required a lease that is not held. It has changed nothing. */
export class LeaseLostError extends HawserError {
  override name = 'LeaseLostError';

  constructor(
    readonly share: string,
    readonly key: string,
  ) {
    super(`The lease on ${share}:${key} has ended, or was never acquired.`);
  }
}
