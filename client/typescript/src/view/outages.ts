import type { Connection } from '../connection/connection.js';
import { Moment } from '../connection/moment.js';
import { TUNING } from '../tuning.js';
import type { Incoming } from '../wire/to-process.js';
import type { Openings } from './openings.js';
import type { Views } from './views.js';

/**
 * Decides when a share whose group is lost leaves the view, and when it is opened again. Both follow the gateway's pulses. No promise
 * rests on this class: any share could be set aside at any moment.
 */
export class Outages {
  #welcomedAt = new Moment();
  #areAllOutOfReach = false;

  constructor(
    private readonly connection: Connection,
    private readonly views: Views,
    private readonly openings: Openings,
  ) {}

  /** The hello has named the shares that are aside too, so that pulses report on them. */
  onWelcome(): void {
    this.#welcomedAt = new Moment();
    this.#sendAside(this.views.sharesAside.map(({ copy }) => copy.id));
  }

  /** Hears that a group has answered a transaction. If no open share is in reach, that used one which is not open. */
  onServed(): void {
    if (this.#areAllOutOfReach) this.views.servesUnopenedShares = true;
  }

  onPulse({ unavailable }: Incoming<'pulse'>): void {
    this.#areAllOutOfReach =
      unavailable.length > 0 &&
      [...this.views.sessionShares().values()].every((share) => this.connection.isUnavailable(share));
    this.views.servesUnopenedShares &&= this.#areAllOutOfReach;
    // After an outage of the whole cluster the groups come back one by one, and a later one's shares should not leave for that moment.
    if (unavailable.length > 0 && this.#welcomedAt.elapsedMs() >= TUNING.staleViewMs) this.#setAsideLostShares();
    this.openings.askBack(this.views.sharesAside.filter(({ copy }) => !unavailable.includes(copy.id)));
    this.openings.onPulse();
  }

  /** A process that can reach none of the shares that it uses has nothing to gain, and keeps its whole snapshot. */
  #setAsideLostShares(): void {
    if (this.#areAllOutOfReach && !this.openings.isAsking && !this.views.servesUnopenedShares) return;
    // Like a close, this must not cross the answer to a request for other ranges.
    const lost = this.views.receivedShares.filter(
      (share) => this.connection.isUnavailable(share) && !this.openings.isAskingFor(share),
    );
    for (const share of lost) this.views.setAside(share);
    this.#sendAside(lost);
  }

  #sendAside(shares: number[]): void {
    if (shares.length > 0) this.connection.send({ kind: 'setAside', shares });
  }
}
