const FIRST_REDIAL_MS = 40;
const MAX_REDIAL_MS = 1000;
const REFUSALS_IN_AN_OUTAGE = 3;

/** Chooses the gateway to dial next, and how soon. It starts at random, until a gateway says which suit this process best. */
export class Addresses {
  readonly #urls: string[];
  #next: number;
  #failures = 0;
  #refusals = 0;
  #isRanked = false;

  constructor(urls: readonly string[]) {
    this.#urls = [...urls];
    this.#next = Math.floor(Math.random() * urls.length);
  }

  /** The addresses as gateways advertise them. */
  get hosts(): string[] {
    return this.#urls.map(hostOf);
  }

  get failedPasses(): number {
    return Math.floor(this.#failures / this.#urls.length);
  }

  /**
   * Whether so many gateways have sent the process away that the trouble must be the cluster's. When that ends, the process would be at
   * whichever address it had got to, and every gateway would have to copy every share. So it only asks them, until one welcomes it.
   */
  get isInOutage(): boolean {
    return this.#isRanked && this.#refusals >= REFUSALS_IN_AN_OUTAGE;
  }

  get hasBeenRefused(): boolean {
    return this.#refusals > 0;
  }

  next(): string {
    return this.#urls[this.#next++ % this.#urls.length]!;
  }

  turnTo(url: string): void {
    this.#next = this.#urls.indexOf(url);
  }

  /** Returns all addresses but one, in the order in which they would be dialled. */
  allBut(avoided: string): string[] {
    return this.#urls.map((_, i) => this.#urls[(this.#next + i) % this.#urls.length]!).filter((url) => url !== avoided);
  }

  /** Returns those of some advertised addresses that the process was given. */
  given(hosts: readonly string[]): string[] {
    return hosts.flatMap((host) => this.#urls.filter((url) => hostOf(url) === host));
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
  }

  onWelcomed(): void {
    this.#refusals = 0;
  }

  /** Starts again at the best gateway. A whole pass follows before the next outage, as the first few may still refuse. */
  onOutageOver(): void {
    this.#next = this.#failures = 0;
    this.#refusals = -this.#urls.length;
  }

  /** Counts a failure, and returns how long to wait. That is random, so that a gateway's processes do not return as one. */
  failAndDrawMs(): number {
    const spreadMs = Math.min(FIRST_REDIAL_MS * 2 ** this.failedPasses, MAX_REDIAL_MS);
    this.#failures++;
    return Math.random() * spreadMs;
  }

  forgetFailures(): void {
    this.#failures = 0;
  }
}

/** A URL leaves out its scheme's usual port, and an advertised address never does. */
function hostOf(url: string): string {
  const { hostname, port, protocol } = new URL(url);
  return `${hostname}:${port || (protocol === 'wss:' ? 443 : 80)}`;
}
