import { contains } from '../kernel/keys.js';
import type { ShareKey } from '../shortcut/hot-keys.js';
import { TUNING } from '../tuning.js';
import type { Attempt, Claim } from '../wire/attempt.js';
import type { TransactionId } from '../wire/id.js';
import type { Incoming } from '../wire/to-process.js';
import type { Calls } from './calls.js';
import { claimsOf, condensed } from './claims.js';

const LONGEST_PATIENCE_MS = 365 * 24 * 3_600_000;
/** A shortcut takes a short silence for a failure, so it is no way for a long upload. */
const MAX_SHORTCUT_BYTES = 64 << 10;

/** What a transaction that has lost asks the leaders for: which keys, and for how long. It asks by a shortcut where there is one. */
export class Turn {
  /** Its place in every leader's queue. It is 0 until a gateway has given one. */
  rank = 0n;
  state: 'none' | 'due' | 'asked' | 'held' = 'none';
  wasEverGranted = false;

  /** A rerun may use other keys than the last run, and must not lose on those that it has lost on before. */
  #lostOn: Claim[] = [];
  #claims: Claim[] = [];
  #number = 0;
  #turnsUsed = 0;
  #neededMs = 0;
  #lostInView = 0n;
  /** The key whose shortcut the next request may take. */
  #way: ShareKey | undefined;
  /** The hot key that the request is for, and how many hints had come when it was sent. */
  #hotKey: ShareKey | undefined;
  #hintCountAtAsking = 0;

  constructor(
    private readonly calls: Calls,
    private readonly id: TransactionId,
    private readonly label: string,
    /** Leaders pass it over after this, when it could no longer use a turn. */
    private readonly waitsUntilMs: number,
  ) {}

  /** A request that was made without a loss has no rank until its grant. The view that it was made in then keeps its place. */
  get rankSoFar(): bigint {
    return this.rank || this.#lostInView;
  }

  /** Takes the attempt that has lost, its size, and the key that it has lost on. */
  ask(lost: Attempt, bytes: number, { share, key }: ShareKey, runMs: number): void {
    const used = claimsOf(lost);
    // A turn holds off those who write what it reads. Without that, blind writes could keep the key marked for ever.
    const blamed: Claim[] = share === 0 ? [] : [{ share, span: key, mode: 'read' }];
    blamed.push(...used.filter((claim) => claim.share === share && contains(claim.span, key)));
    const stillUsed = this.#lostOn.filter((claim) => lost.parts.some((part) => part.share === claim.share));
    this.#lostOn = condensed([...stillUsed, ...blamed]);
    this.#claims = condensed([...used, ...this.#lostOn]);
    this.#neededMs = TUNING.leastLeaseMs + 2 * (runMs + this.calls.connection.probes.roundTripMs);
    this.#lostInView = BigInt(this.calls.views.latest.time);
    this.#way = bytes <= MAX_SHORTCUT_BYTES ? { share, key } : undefined;
    this.#hotKey = this.calls.shortcuts.hotKeyOf(lost);
    this.state = 'due';
    this.sendIfDue();
  }

  onGranted({ turn, rank }: Incoming<'turnGranted'>): void {
    if (this.state !== 'asked' || turn !== this.#number) return;
    this.state = 'held';
    this.wasEverGranted = true;
    this.rank = rank;
    if (this.#hotKey) this.calls.shortcuts.hotKeys.onGranted(this.#hotKey, this.#hintCountAtAsking);
  }

  /** A submit ends the turn at the gateway. */
  onSubmit(): void {
    if (this.state === 'held') this.#turnsUsed++;
    this.state = 'none';
  }

  /** Repeats in the main session a request that has gone with another. */
  resume(): void {
    this.#way = undefined;
    if (this.state === 'asked') [this.state, this.rank] = ['due', this.rankSoFar];
    this.sendIfDue();
  }

  /** A turn cannot be used before the view moves, and would hold others off until then. So the request waits, at its rank. */
  sendIfDue(): void {
    if (this.state === 'due' && !this.calls.admission.viewStandsStill()) this.#send();
  }

  end(): void {
    const { id, calls } = this;
    if (this.state === 'asked' || this.state === 'held') calls.shortcuts.send(id, { kind: 'endTurn', id });
    calls.shortcuts.endErrand(id);
    this.state = 'none';
    this.rank = 0n;
  }

  #send(): void {
    this.state = 'asked';
    // Losing under a turn means that the lease was too short.
    const leaseMicros = Math.ceil(1000 * Math.min(this.#neededMs * 2 ** this.#turnsUsed, TUNING.longestLeaseMs));
    const { id, rank, label } = this;
    const patienceMs = Math.min(Math.max(0, this.waitsUntilMs - performance.now()), LONGEST_PATIENCE_MS);
    const terms = { rank, leaseMicros, patienceMicros: Math.floor(1000 * patienceMs) };
    const { shortcuts } = this.calls;
    this.#hintCountAtAsking = shortcuts.hotKeys.hintCount;
    shortcuts.ask({ kind: 'askTurn', id, turn: ++this.#number, ...terms, label, claims: this.#claims }, this.#way);
  }
}
