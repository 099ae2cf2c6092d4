/** An adopter numbers its attempts on from this, so that none has the name of one of the minter's. */
const ADOPTED_BASE = 2 ** 30;

/**
 * Knows whether one transaction may have been applied. This decides *refused* against *unknown*, and keeps a commit from being
 * applied twice. It has no clock: when to send, to wait or to give up is none of its business.
 *
 * A transaction makes numbered *attempts*, and may send each in several *copies*.
 *
 * 1. The cluster gives all copies of one attempt one verdict, committed or denied, and applies the attempt once at most. So
 *    sending a copy is always safe.
 * 2. Two different attempts could both commit. So the next attempt begins only after a denial of the one before, or once step 3
 *    shows that it was not applied. An answer counts only if it names the attempt that is open, since the answer to a copy of an
 *    earlier one can come at any time.
 * 3. A refusal is no verdict. It says that one copy was never passed on, and nothing about the others, and no copy gets two. So
 *    the open attempt may have been applied exactly if it writes, and more copies were sent than refused.
 * 4. No earlier attempt was applied. So the transaction is *committed* if the last attempt has that verdict, *unknown* if that
 *    attempt may have been applied, and otherwise it was not applied. Once its caller has been told, no copy is sent, so it never will be.
 */
export class Attempts {
  #state: 'noneOpen' | 'open' | 'committed' | 'reported' = 'noneOpen';
  #number = 0;
  #writes = false;
  #copiesNotRefused = 0;

  /** The number that the next attempt must carry. */
  get nextNumber(): number {
    return this.#number + 1;
  }

  /** Whether the outcome would be unknown, if the transaction ended now. */
  get isOutcomeUnknown(): boolean {
    return this.#state === 'open' && this.#writes && this.#copiesNotRefused > 0;
  }

  onIdAdopted(): void {
    this.#check(this.#state === 'noneOpen' && this.#number === 0, 'an id is adopted');
    this.#number = ADOPTED_BASE;
  }

  /** Opens the next attempt, before its first copy is sent. */
  open(number: number, writes: boolean): void {
    this.#check(this.#state === 'noneOpen' && number === this.nextNumber, `attempt ${number} begins`);
    this.#state = 'open';
    this.#number = number;
    this.#writes = writes;
    this.#copiesNotRefused = 0;
  }

  beforeSendingCopy(): void {
    this.#check(this.#state === 'open', 'a copy is sent');
    this.#copiesNotRefused++;
  }

  /** Takes the answer to one copy, and tells whether that was a copy of the open attempt. */
  onAnswer(kind: 'committed' | 'denied' | 'refused', number: number): boolean {
    if (this.#state !== 'open' || number !== this.#number) return false;
    if (kind === 'refused') this.#check(this.#copiesNotRefused-- > 0, 'a copy is refused that was not sent');
    else this.#state = kind === 'committed' ? 'committed' : 'noneOpen';
    return true;
  }

  /** Closes an open attempt that cannot have been applied. No copy of it is sent any more, so the next may begin. */
  abandon(): void {
    this.#check(this.#state === 'open' && !this.isOutcomeUnknown, 'an attempt is abandoned');
    this.#state = 'noneOpen';
  }

  /** Ends the transaction, and checks what its caller is told. */
  onReported(status: 'committed' | 'aborted' | 'refused' | 'unknown'): void {
    // A run that touches nothing commits without an attempt.
    // One that is too large is refused once its reads have committed.
    const isCommitRight =
      this.#state === 'noneOpen' ||
      (status === 'refused' && !this.#writes) ||
      (status === 'committed') === (this.#state === 'committed');
    this.#check(isCommitRight && (status === 'unknown') === this.isOutcomeUnknown, `'${status}' is reported`);
    this.#state = 'reported';
  }

  #check(holds: boolean, event: string): void {
    if (!holds) throw new Error(`A bug in Hawser: ${event} while attempt ${this.#number} is '${this.#state}'.`);
  }
}
