import { urlOf } from './socket.js';

const FIRST_REDIAL_MS = 40;
const MAX_REDIAL_MS = 1000;
const REFUSALS_IN_AN_OUTAGE = 3;
const MANY_SILENT = 2;
const DIALS_PER_LONE_DIAL = 5;
/** With no more addresses than this, waiting for each in turn does not take long. */
const FEW_ADDRESSES = 5;
const MAX_LEARNED = 64;

/**
 * Chooses the gateway to dial next, and how soon. It starts at random, until a gateway says which suit this process best. Those learned from
 * the cluster are tried once every given one has failed. They may all be out of this process's reach, so they take turns with the given ones.
 */
export class Addresses {
  /** The gateways that the cluster has last listed. */
  advertised: readonly string[] = [];
  readonly #urls: string[];
  #next: number;
  #learned: string[] = [];
  #chosen: string | undefined;
  #dials = 0;
  #unanswered = 0;
  #failures = 0;
  #refusals = 0;
  #isRanked = false;
  #wasOvertaken = false;
  #firstToAnswer: string | undefined;

  constructor(urls: readonly string[]) {
    this.#urls = [...urls];
    this.#next = Math.floor(Math.random() * urls.length);
  }

  get all(): string[] {
    return [...this.#urls, ...this.#learned];
  }

  /** The addresses as gateways advertise them. */
  get hosts(): string[] {
    return this.#urls.map(hostOf);
  }

  /** Returns about how often an address has failed. A given one is dialled far more often than a learned one. */
  failuresOf(url: string): number {
    return Math.floor(this.#failures / (this.#urls.includes(url) ? this.#urls.length : this.#passLength));
  }

  get #passLength(): number {
    return this.#urls.length + 2 * this.#learned.length;
  }

  /**
   * Whether a whole part of the network seems to be out of reach, so that waiting for each address in turn would take long. Now and then
   * it is false all the same, as several handshakes at once may be too much for a slow link.
   */
  get areManySilent(): boolean {
    if (this.#unanswered % DIALS_PER_LONE_DIAL === 1) return false;
    return this.#unanswered >= MANY_SILENT && this.#urls.length + this.#learned.length > FEW_ADDRESSES;
  }

  /**
   * Whether so many gateways have sent the process away that the trouble must be the cluster's. When that ends, the process would be at
   * whichever address it had got to, and every gateway would have to copy every share. So it only asks them, until one welcomes it.
   */
  get isInOutage(): boolean {
    return this.#isRanked && this.#refusals >= REFUSALS_IN_AN_OUTAGE;
  }

  /**
   * Whether the silence may be that of the process's own network. When that ends, it too would be at whichever address it had got to,
   * as after an outage. So it only asks them.
   */
  get mayBeCutOff(): boolean {
    return this.#isRanked && this.wasLastUnanswered && this.#firstToAnswer === undefined;
  }

  /** The gateway that was the first to end a silence, until the next welcome. */
  get firstToAnswer(): string | undefined {
    return this.#firstToAnswer;
  }

  get wasLastUnanswered(): boolean {
    return this.#unanswered > 0;
  }

  /**
   * Whether dials may truly need their patience, and so must be left alone. A second handshake may be too much for a slow link, and a
   * candidate's empty hello may overtake a full one every time.
   */
  get mayDialsBeSlow(): boolean {
    return this.wasLastUnanswered || this.#wasOvertaken;
  }

  get hasBeenRefused(): boolean {
    return this.#refusals > 0;
  }

  next(): string {
    const beyondGiven = this.#dials++ - this.#urls.length;
    const isTurnOfLearned = beyondGiven >= 0 && beyondGiven % 2 === 0 && this.#learned.length > 0;
    const learned = isTurnOfLearned ? this.#learned[(beyondGiven / 2) % this.#learned.length] : undefined;
    const url = this.#chosen ?? learned ?? this.#urls[this.#next++ % this.#urls.length]!;
    this.#chosen = undefined;
    return url;
  }

  turnTo(url: string): void {
    this.#chosen = url;
    this.passOver(url);
  }

  /** Has the given addresses go on after this one. */
  passOver(url: string): void {
    if (this.#urls.includes(url)) this.#next = this.#urls.indexOf(url) + 1;
  }

  /** An advertised address has no scheme. It gets TLS if any given one has, so a token never goes without. */
  learn(hosts: readonly string[]): void {
    const scheme = this.#urls.some((url) => url.startsWith('wss:')) ? 'wss' : 'ws';
    const given = this.hosts;
    const urls = hosts
      .flatMap((host) => advertisedUrl(scheme, host) ?? [])
      .filter((url) => !given.includes(hostOf(url)))
      .slice(0, MAX_LEARNED);
    // A new order in the middle of a pass could skip the one gateway that works.
    const known = this.#learned.filter((url) => urls.includes(url));
    this.#learned = [...known, ...shuffled(urls.filter((url) => !known.includes(url)))];
  }

  /** Returns those of some advertised addresses that the process may dial, the given ones first. */
  known(hosts: readonly string[]): string[] {
    return this.all.filter((url) => hosts.includes(hostOf(url)));
  }

  /** Returns the addresses that may lead to any of some gateways. One that the cluster does not advertise may lead to any that was not given, as a mapped port does. */
  mayLeadTo(hosts: readonly string[], avoided: string | undefined): string[] {
    const lacksAny = hosts.some((host) => !this.hosts.includes(host));
    const mayBeNamed = (host: string) => hosts.includes(host) || (lacksAny && !this.advertised.includes(host));
    return this.all.filter((url) => url !== avoided && mayBeNamed(hostOf(url)));
  }

  /** Returns all given addresses but one, in the order in which they would be dialled. */
  allBut(avoided: string): string[] {
    return this.#urls.map((_, i) => this.#urls[(this.#next + i) % this.#urls.length]!).filter((url) => url !== avoided);
  }

  /** Returns those of some advertised addresses that the process was given. */
  given(hosts: readonly string[]): string[] {
    return hosts.flatMap((host) => this.#urls.filter((url) => hostOf(url) === host));
  }

  /** Returns the given address that follows another, which may be the same one. */
  givenAfter(url: string): string {
    return this.#urls[(this.#urls.indexOf(url) + 1) % this.#urls.length]!;
  }

  /** Takes the order in which the present gateway would have them tried. */
  rank(hosts: readonly string[], present: string): void {
    const rankOf = (url: string) => (hosts.includes(hostOf(url)) ? hosts.indexOf(hostOf(url)) : hosts.length);
    this.#urls.sort((a, b) => rankOf(a) - rankOf(b));
    this.#next = this.#urls[0] === present ? 1 : 0;
    this.#isRanked = true;
  }

  isBest(url: string): boolean {
    return this.#isRanked && this.#urls[0] === url;
  }

  onRefused(): void {
    this.#refusals++;
    this.onAnswered();
  }

  /** Notes that a dial has met with nothing but silence. */
  onUnanswered(): void {
    this.#unanswered++;
  }

  /** Notes that a dial was given up because a candidate was welcomed first. */
  onOvertaken(): void {
    this.#wasOvertaken = true;
  }

  onAnswered(): void {
    this.#unanswered = 0;
  }

  /** Returns where to start a session, now that this gateway would take one. After a silence, the best gets one try first. */
  chooseAfterAnswerOf(url: string): string {
    if (!this.mayBeCutOff) return url;
    this.#firstToAnswer = url;
    return this.#urls[0]!;
  }

  noteAnswerOf(url: string): void {
    this.#firstToAnswer = url;
  }

  onWelcomed(): void {
    this.#firstToAnswer = undefined;
    this.#wasOvertaken = false;
    this.#refusals = 0;
    this.onAnswered();
  }

  /** Starts again at the best gateway. A whole pass follows before the next outage, as the first few may still refuse. */
  onOutageOver(): void {
    this.#next = this.#failures = this.#dials = 0;
    this.#refusals = -this.#passLength;
  }

  /** Counts a failure, and returns how long to wait. That is random, so that a gateway's processes do not return as one. */
  failAndDrawMs(): number {
    const spreadMs = Math.min(FIRST_REDIAL_MS * 2 ** Math.floor(this.#failures / this.#passLength), MAX_REDIAL_MS);
    this.#failures++;
    return Math.random() * spreadMs;
  }

  forgetFailures(): void {
    this.#failures = this.#dials = 0;
  }
}

/** Returns nothing unless the address is a host and a port, and nothing else. */
function advertisedUrl(scheme: string, host: string): string | undefined {
  try {
    const url = urlOf(`${scheme}://${host}`);
    return hostOf(url) === host.toLowerCase() ? url : undefined;
  } catch {
    return undefined;
  }
}

function shuffled(urls: readonly string[]): string[] {
  const drawn = urls.map((url) => ({ url, lot: Math.random() }));
  return drawn.sort((a, b) => a.lot - b.lot).map(({ url }) => url);
}

/** A URL leaves out its scheme's usual port, and an advertised address never does. */
function hostOf(url: string): string {
  const { hostname, port, protocol } = new URL(url);
  return `${hostname}:${port || (protocol === 'wss:' ? 443 : 80)}`;
}
