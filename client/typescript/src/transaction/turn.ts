import { type Refused, refused } from '../outcomes.js';
import type { ShareKey } from '../shortcut/hot-keys.js';
import { TUNING } from '../tuning.js';
import type { Attempt, Claim } from '../wire/attempt.js';
import type { TransactionId } from '../wire/id.js';
import type { Incoming } from '../wire/to-process.js';
import type { CallContext } from './call-context.js';
import { claimsOf, claimsOn, commute, firstClaimsOf, firstDistinct } from './claims.js';

/** Any longer time is sent as this one. */
const FOR_EVER_MS = 365 * 24 * 3_600_000;
/** A shortcut takes a short silence for a failure, so it is no way for a long upload. */
const MAX_SHORTCUT_BYTES = 64 << 10;
/** A call that would ask for a longer lease is too likely to lose again, and too dear to run again in vain. */
const QUICK_LEASE_MS = 5 * TUNING.spareLeaseMs;
/** For so many turns on a hot key, a quick call asks for no more than it needs at its best. A second try counts as one. */
const HOPEFUL_TURNS = 2;
/** In a queue, which could not afford a long turn for each stall, it does for so many, or for half of its time. */
const HOPEFUL_TURNS_IN_QUEUE = 16;
/** A call that has waited so long for turns is in a queue. */
const QUEUE_MS = 3 * TUNING.spareLeaseMs;

/** What a transaction that has lost asks the leaders for: which keys, and for how long. It asks by a shortcut where there is one. */
export class Turn {
  /** Its place in every leader's queue. It is 0 until a gateway has given one. */
  rank = 0n;
  state: 'none' | 'due' | 'asked' | 'held' = 'none';
  wasEverGranted = false;
  /** Whether its runs take a round trip for their glimpses before they can be sent. */
  includesGlimpses = false;

  /** A rerun may use other keys than the last run, and must not lose on those that it has lost on before. */
  #lostOn: Claim[] = [];
  #claims: Claim[] = [];
  #number = 0;
  #turnsUsed = 0;
  #askedLeaseMs = 0;
  #usedLeaseMs = 0;
  #wasUsedByLastAttempt = false;
  #bodyMs = 0;
  #wayMs = 0;
  #limitMs = Infinity;
  #lostInView = 0n;
  #hurriedTo = 0;
  #framesAskedFor = 0;
  /** The key whose shortcut the next request may take. */
  #way: ShareKey | undefined;
  #fitsShortcut = false;
  /** The hot key that the request is for, and how many hints had come when it was sent. */
  #hotKey: ShareKey | undefined;
  #hintCountAtAsking = 0;
  #hasTriedWithout = false;
  #ticksWaited = 0;
  #askedAtMs = 0;
  #grantedAtMs = 0;
  #mostKeysUsed = 0;
  /** How long a run took with its fetches, if it lost under a turn and got no further than those before it. */
  #stuckRunMs = 0;
  #waitedMs = 0;
  #hopesUntilMs: number | undefined;

  constructor(
    private readonly calls: CallContext,
    private id: TransactionId,
    private readonly label: string,
    /** Leaders pass it over after this, when it could no longer use a turn. */
    private readonly waitsUntilMs: number,
    /** How long the application has said that the body takes, or 0. */
    private readonly longMs: number,
  ) {}

  /** A request that was made without a loss has no rank until its grant. The view that it was made in then keeps its place. */
  get rankSoFar(): bigint {
    return this.rank || this.#lostInView;
  }

  /** Takes the attempt that has lost, its size, and the key that it has lost on. */
  ask(lost: Attempt, bytes: number, { share, key }: ShareKey, runMs: number): void {
    const used = this.#turnsUsed === 0 ? firstClaimsOf(lost) : claimsOf(lost);
    const onKey = claimsOn(used, share, key);
    // A turn holds off those who write what it reads. Without that, blind writes could keep the key marked for ever.
    // Adds and appends first try a turn that they can share, or each would make the next ones lose and ask for the same.
    const sharesTurn = this.#turnsUsed === 0 && commute(onKey);
    const blamed: Claim[] = share === 0 || sharesTurn ? onKey : [{ share, span: key, mode: 'read' }, ...onKey];
    const stillUsed = this.#lostOn.filter((claim) => lost.parts.some((part) => part.share === claim.share));
    // Each claim costs a leader time in which it does nothing else, so a vast turn is had only after smaller ones have failed.
    const most = TUNING.mostClaims * 2 ** this.#turnsUsed;
    // The latest loss comes first, as a gateway may keep only the first claim's share.
    this.#lostOn = firstDistinct([...blamed, ...stillUsed], most);
    this.#claims = firstDistinct([...this.#lostOn, ...used], this.#lostOn.length + most);
    // A run that still has its turn was not sent. If it got no further, the lease has probably run out while it was fetching.
    if (this.state === 'held' && used.length <= this.#mostKeysUsed)
      this.#stuckRunMs = performance.now() - this.#grantedAtMs;
    this.#mostKeysUsed = Math.max(this.#mostKeysUsed, used.length);
    this.#measure(Math.max(runMs, this.#stuckRunMs));
    this.#lostInView = BigInt(this.calls.views.latest.time);
    this.#fitsShortcut = bytes <= MAX_SHORTCUT_BYTES;
    this.#way = this.#fitsShortcut ? { share, key } : undefined;
    this.#hotKey = this.calls.shortcuts.hotKeyOf(lost);
    this.state = 'due';
    this.sendIfDue();
  }

  onDenied({ rank }: Incoming<'denied'>): void {
    this.rank ||= rank;
  }

  /**
   * Tells whether a loser should simply run again, as the view has moved on. That holds nobody off, however its process stalls, and costs
   * the leader a fraction of a turn. A quick call does it once, since chance and not age decides among such reruns. Where turns queue,
   * their tickets would hold it off.
   */
  triesWithout(lost: Attempt, runMs: number): boolean {
    if (this.#hasTriedWithout || this.#claims.length > 0 || this.calls.views.latest.time <= lost.snapshot) return false;
    if (this.calls.shortcuts.queues.keyOf(lost)) return false;
    this.#measure(runMs);
    return (this.#hasTriedWithout = this.#bodyMs + this.#wayMs <= QUICK_LEASE_MS);
  }

  onGranted({ turn, rank, limitMicros }: Incoming<'turnGranted'>): void {
    if (this.state !== 'asked' || turn !== this.#number) return;
    this.state = 'held';
    this.wasEverGranted = true;
    const nowMs = (this.#grantedAtMs = performance.now());
    this.#waitedMs += nowMs - this.#askedAtMs;
    if (this.#waitedMs >= QUEUE_MS) this.#hopesUntilMs ??= (nowMs + this.waitsUntilMs) / 2;
    this.rank = rank;
    this.#limitMs = limitMicros / 1000;
    if (this.#hotKey) this.calls.shortcuts.onGranted(this.#hotKey, this.#hintCountAtAsking);
    this.#framesAskedFor = 0;
    this.hurryViewIfHeldBack();
  }

  /** Asks for the next frame, as the lease would run out before the beat. It does so only a few times, since a doubt may last. */
  hurryViewIfHeldBack(): void {
    const { connection, views } = this.calls;
    if (this.state !== 'held' || this.#hurriedTo > views.receivedTime || !views.isHeldBack) return;
    this.#hurriedTo = views.receivedTime + 1;
    if (this.#framesAskedFor++ < TUNING.fewTries) connection.send({ kind: 'hurry', time: this.#hurriedTo });
  }

  /** Returns the refusal for a call that has said that it needs more than the turn that it has been granted. */
  refusalIfTooLong(): Refused | undefined {
    return this.longMs > this.#limitMs ? this.#tooSlow(this.longMs) : undefined;
  }

  /**
   * Returns the refusal for a call that has just lost because it overran the longest turn that it can have. One slow round trip may
   * be chance, so the way counts against it only once it has lost a turn before.
   */
  refusalIfOverrun(runMs: number): Refused | undefined {
    const neededMs = runMs + (this.#turnsUsed > 1 ? this.calls.connection.probes.roundTripMs : 0);
    const hasOverrun = this.#wasUsedByLastAttempt && neededMs >= this.#limitMs;
    this.#wasUsedByLastAttempt = false;
    return hasOverrun ? this.#tooSlow(neededMs) : undefined;
  }

  /** A submit ends the turn at the gateway. */
  onSubmit(): void {
    this.#wasUsedByLastAttempt = this.state === 'held';
    if (this.#wasUsedByLastAttempt) [this.#turnsUsed, this.#usedLeaseMs] = [this.#turnsUsed + 1, this.#askedLeaseMs];
    this.state = 'none';
  }

  /** Repeats in the main session a request that has gone with another. */
  resume(): void {
    this.#way = undefined;
    if (this.state === 'asked') [this.state, this.rank] = ['due', this.rankSoFar];
    this.sendIfDue();
  }

  /**
   * Asks again, at its rank, if a shortcut has become ready while it waits in a long queue. After a change of leader the whole queue has
   * asked by its gateways, and might never drain at their pace. A newcomer to the key stays with its gateway, where it may draw a lot.
   */
  onTick(): void {
    const hot = this.#hotKey;
    if (this.state !== 'asked' || !hot || !this.#fitsShortcut || this.#ticksWaited++ === 0) return;
    if (!this.calls.shortcuts.couldTakeOver(this.id, hot, this.#claims)) return;
    this.#withdraw();
    [this.state, this.rank, this.#way] = ['due', this.rankSoFar, hot];
    this.sendIfDue();
  }

  /** A turn cannot be used before the view moves, and would hold others off until then. So the request waits, at its rank. */
  sendIfDue(): void {
    if (this.state === 'due' && !this.calls.admission.viewStandsStill()) this.#send();
  }

  end(): void {
    this.#withdraw();
    this.rank = 0n;
  }

  #withdraw(): void {
    const { id, calls } = this;
    if (this.state === 'asked' || this.state === 'held') calls.shortcuts.send(id, { kind: 'endTurn', id });
    calls.shortcuts.stopCarrying(id);
    this.state = 'none';
  }

  /** Goes on under another id, at the same rank. */
  rename(id: TransactionId): void {
    this.#withdraw();
    this.id = id;
  }

  #tooSlow(neededMs: number): Refused {
    const cure =
      this.longMs === 0
        ? 'say that it is long with the option longRunning.'
        : 'ask the operator to raise gateway.long-turn-millis. A process that may only read one of the shares gets no long turn.';
    const cause = `It needs a turn of ${Math.round(neededMs)} ms, and may keep other writers waiting for only ${this.#limitMs} ms.`;
    return refused('tooSlow', `${cause} Make the body quicker, or ${cure}`);
  }

  #measure(runMs: number): void {
    this.#bodyMs = Math.max(this.longMs, 2 * runMs);
    this.#wayMs = this.#wayWith(this.calls.connection.probes.roundTripMs);
  }

  #wayWith(roundTripMs: number): number {
    return TUNING.spareLeaseMs + (this.includesGlimpses ? 3 : 2) * roundTripMs;
  }

  /**
   * A process in a slow spell is still quick now and then. So on a hot key it first lets itself be raced, which costs it a run, before it
   * makes a whole queue wait.
   */
  #leaseMs(): number {
    // Losing under a turn mostly means that the lease was too short. But a move of the share or a new leader does it too, so
    // the time of a long body, which others would feel, grows only as it is measured. The gateway sets the limit.
    if (this.longMs > 0) return this.#bodyMs + 2 ** this.#turnsUsed * this.#wayMs;
    const atBestMs = this.#bodyMs + this.#wayWith(this.calls.connection.probes.bestRoundTripMs);
    // Only a turn in one group gets the leader's slack, which saves it when all its rivals are slow too.
    const mayBeRaced = this.#claims.every(({ share }) => share === this.#hotKey?.share);
    const racesLost = this.#turnsUsed + (this.#hasTriedWithout ? 1 : 0);
    const hopefulTurns = this.#askedAtMs < (this.#hopesUntilMs ?? 0) ? HOPEFUL_TURNS_IN_QUEUE : HOPEFUL_TURNS;
    if (mayBeRaced && racesLost < hopefulTurns && atBestMs <= QUICK_LEASE_MS) return atBestMs;
    // The stall that has lost the turn may be in the measures too, and must not count twice.
    return Math.max(this.#bodyMs + this.#wayMs, 2 * Math.min(this.#usedLeaseMs, this.#limitMs));
  }

  #send(): void {
    this.state = 'asked';
    this.#ticksWaited = 0;
    const longMicros = Math.ceil(1000 * Math.min(this.longMs, FOR_EVER_MS));
    const terms = { rank: this.rank, longMicros, label: this.label, claims: this.#claims };
    this.calls.shortcuts.ask({ kind: 'askTurn', ...this.#nextRequest(), ...terms }, this.#way);
  }

  #nextRequest(): { id: TransactionId; turn: number; leaseMicros: number; patienceMicros: number } {
    this.#askedAtMs = performance.now();
    this.#askedLeaseMs = this.#leaseMs();
    const leaseMicros = Math.ceil(1000 * Math.min(this.#askedLeaseMs, FOR_EVER_MS));
    const patienceMs = Math.min(Math.max(0, this.waitsUntilMs - this.longMs - performance.now()), FOR_EVER_MS);
    this.#hintCountAtAsking = this.calls.shortcuts.hotKeys.hintCount;
    return { id: this.id, turn: ++this.#number, leaseMicros, patienceMicros: Math.floor(1000 * patienceMs) };
  }
}
