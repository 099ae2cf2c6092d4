import type { Place } from '../remote/extracts.js';
import { MAX_PROGRAMS } from '../compute/program.js';
import { Moment } from '../connection/moment.js';
import { MAX_OBJECT_BYTES } from '../kernel/fields.js';
import { type Refused, refused } from '../outcomes.js';
import type { Attempts } from '../safety/attempts.js';
import { describeKey } from '../values/collection-keys.js';
import type { Attempt } from '../wire/attempt.js';
import { encode } from '../wire/to-gateway.js';
import type { Incoming } from '../wire/to-process.js';
import type { CallContext } from './call-context.js';

const MAX_ATTEMPT_BYTES = 32 << 20;
/** A gateway takes 250,000 list items in a packet, and an attempt that is this large travels alone. */
const MAX_ATTEMPT_ITEMS = 250_000;
/** A gateway forgets an attempt whose group it cannot reach, and says nothing. */
const RESEND_MS = 2_000;
/** Nearly every attempt is answered within this part of its time, and so never needs to name its deadline. */
const QUIET_PART = 10;
export const OVER_THE_LIMIT =
  "the commit is too large for the memory that some server has left; split it, or raise the servers' 'memory'";
export type Answer = Incoming<'committed' | 'denied' | 'refused'>;

/** Gets one attempt answered, by sending the very same bytes again until it is. */
export class Delivery {
  answer: Answer | undefined;
  readonly message: Uint8Array;
  readonly writesNothing: boolean;

  #isDueAgain = false;
  #hasToldTimeLeft = false;
  #lastSentAt: Moment | undefined;

  constructor(
    private readonly calls: CallContext,
    private readonly attempts: Attempts,
    readonly attempt: Attempt,
    label = '',
    remote: readonly Place[] = [],
  ) {
    // The groups are part of the message, so that every copy goes to the same ones, whichever gateway passes it on.
    const groups = attempt.parts.map(
      ({ share }) => remote.find((place) => place.share === share)?.movedTo ?? calls.movedTo.get(share) ?? 0,
    );
    this.message = encode({ kind: 'submit', attempt, groups: label || groups.some(Boolean) ? groups : [], label });
    this.writesNothing = attempt.parts.every((part) => part.writes.length === 0);
  }

  /** Whether its last copy was refused or held back, and another will follow. */
  get isDueAgain(): boolean {
    return this.#isDueAgain;
  }

  get isTooLargeNow(): boolean {
    return this.message.length > this.calls.commitLimit;
  }

  /** Catches here what a gateway would end the whole session for. */
  oversize(): Refused | undefined {
    const { parts } = this.attempt;
    const items = parts.reduce(
      (sum, { reads, guards, writes }) => sum + reads.length + guards.length + writes.length,
      // Each share is an item in the list of parts, and one in that of groups.
      2 * parts.length,
    );
    if (this.message.length > MAX_ATTEMPT_BYTES || items > MAX_ATTEMPT_ITEMS) {
      return refused('tooLarge', 'The transaction reads and writes too much. Split the work into several.');
    }
    if (parts.flatMap((part) => part.writes).filter(({ kind }) => kind === 'compute').length > MAX_PROGRAMS) {
      return refused(
        'tooLarge',
        `It has over ${MAX_PROGRAMS} computed updates. Split the work into several transactions.`,
      );
    }
    const large =
      parts
        .flatMap((part) => part.writes)
        .find((write) => 'object' in write && write.object.length > MAX_OBJECT_BYTES) ??
      parts.flatMap((part) => part.guards).find((guard) => 'fields' in guard && guard.fields.length > MAX_OBJECT_BYTES);
    return large && refused('tooLarge', `${describeKey(large.key)} has over 1 MiB. Split it into several objects.`);
  }

  start(): void {
    this.attempts.open(this.attempt.number, !this.writesNothing);
    this.#send();
  }

  /** The first copy may have gone by a shortcut. Later ones go by the main session. */
  resend(): void {
    this.calls.shortcuts.stopCarrying(this.attempt.id);
    this.#send();
  }

  /** A gateway that holds the attempt back can then refuse it in time. */
  tellTimeLeftIfDue(leftMs: number): void {
    const waitedMs = this.#lastSentAt?.elapsedMs() ?? 0;
    const isDue = !this.#hasToldTimeLeft && waitedMs * QUIET_PART > waitedMs + leftMs;
    if (!isDue || this.answer || !this.calls.connection.isUp) return;
    this.#hasToldTimeLeft = true;
    const { id, number } = this.attempt;
    this.calls.connection.send({
      kind: 'timeLeft',
      id,
      attempt: number,
      micros: Math.max(0, Math.floor(leftMs * 1000)),
    });
  }

  onTick(): void {
    if (this.#isDueAgain || this.#isLongUnanswered()) this.resend();
  }

  onAnswer(answer: Answer, mayFindRoomLater = false): void {
    if (this.answer || !this.attempts.onAnswer(answer.kind, answer.attempt)) return;
    this.calls.shortcuts.stopCarrying(answer.id);
    if (this.attempts.isOutcomeUnknown || mayFindRoomLater) this.#isDueAgain = true;
    else this.answer = answer;
  }

  /** Takes what resolving the id has told, which is as final as a verdict. Another attempt that has committed is an adopter's, or a forgery. */
  onResolved({ resolution, time, attempt, returned }: Incoming<'resolved'>): void {
    const { id, number, rank } = this.attempt;
    if (resolution === 'expired') return;
    if (attempt === number) return this.onAnswer({ kind: 'committed', id, attempt, time, returned });
    const reason = resolution === 'committed' ? 'idUnusable' : 'shareDeleted';
    this.onAnswer({ kind: 'denied', id, attempt: number, rank, denial: { reason, share: 0, key: '' } });
  }

  /** A shortcut's reason for a refusal need not hold at the main gateway. */
  onRefusedByShortcut({ attempt: number }: Incoming<'refused'>): void {
    if (!this.answer && this.attempts.onAnswer('refused', number)) this.resend();
  }

  /** Until a later probe has been answered, the copy may still be on its way up a slow link, where another would only queue behind it. */
  #isLongUnanswered(): boolean {
    const sentAt = this.#lastSentAt;
    if (!sentAt || !this.calls.connection.clusterTime.askedAt.isAfter(sentAt)) return false;
    // A large attempt is given a millisecond more for each kilobyte.
    return sentAt.elapsedMs() >= RESEND_MS + this.message.length / 1000;
  }

  #send(): void {
    if (this.answer || !this.calls.connection.isUp) return;
    // The limit may have fallen since the attempt was made.
    this.#isDueAgain = this.isTooLargeNow && this.attempts.isOutcomeUnknown;
    if (this.#isDueAgain) return;
    if (this.isTooLargeNow) {
      const { id, number } = this.attempt;
      this.answer = { kind: 'refused', id, attempt: number, problem: { code: 'overloaded', text: OVER_THE_LIMIT } };
      return;
    }
    this.#lastSentAt = new Moment();
    this.#hasToldTimeLeft = false;
    this.attempts.beforeSendingCopy();
    this.calls.shortcuts.send(this.attempt.id, this.message);
  }
}
