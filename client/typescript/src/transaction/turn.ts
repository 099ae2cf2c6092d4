import type { Connection } from '../connection/connection.js';
import { contains } from '../kernel/keys.js';
import { TUNING } from '../tuning.js';
import type { Attempt, Claim } from '../wire/attempt.js';
import type { TransactionId } from '../wire/id.js';
import type { Denial, Incoming } from '../wire/to-process.js';
import { claimsOf, condensed } from './claims.js';

const LONGEST_PATIENCE_MS = 365 * 24 * 3_600_000;

/** What a transaction that has lost asks the leaders for: which keys, and for how long. */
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

  constructor(
    private readonly connection: Connection,
    private readonly id: TransactionId,
    private readonly label: string,
    /** Leaders pass it over after this, when it could no longer use a turn. */
    private readonly waitsUntilMs: number,
    private readonly viewStandsStill: () => boolean,
  ) {}

  ask(lost: Attempt, { share, key }: Denial, runMs: number): void {
    const used = claimsOf(lost);
    // A turn holds off those who write what it reads. Without that, blind writes could keep the key marked for ever.
    const blamed: Claim[] = share === 0 ? [] : [{ share, span: key, mode: 'read' }];
    blamed.push(...used.filter((claim) => claim.share === share && contains(claim.span, key)));
    const stillUsed = this.#lostOn.filter((claim) => lost.parts.some((part) => part.share === claim.share));
    this.#lostOn = condensed([...stillUsed, ...blamed]);
    this.#claims = condensed([...used, ...this.#lostOn]);
    this.#neededMs = TUNING.leastLeaseMs + 2 * (runMs + this.connection.probes.roundTripMs);
    this.state = 'due';
    this.sendIfDue();
  }

  onGranted({ turn, rank }: Incoming<'turnGranted'>): void {
    if (this.state !== 'asked' || turn !== this.#number) return;
    this.state = 'held';
    this.wasEverGranted = true;
    this.rank = rank;
  }

  /** A submit ends the turn at the gateway. */
  onSubmit(): void {
    if (this.state === 'held') this.#turnsUsed++;
    this.state = 'none';
  }

  onWelcome(): void {
    if (this.state === 'asked') this.state = 'due';
    this.sendIfDue();
  }

  /** A turn cannot be used before the view moves, and would hold others off until then. So the request waits, at its rank. */
  sendIfDue(): void {
    if (this.state === 'due' && !this.viewStandsStill()) this.#send();
  }

  end(): void {
    if (this.state === 'asked' || this.state === 'held') this.connection.send({ kind: 'endTurn', id: this.id });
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
    this.connection.send({ kind: 'askTurn', id, turn: ++this.#number, ...terms, label, claims: this.#claims });
  }
}
