import { RefusedError } from '../errors.js';
import { requireWellFormed } from '../kernel/keys.js';
import { refused } from '../outcomes.js';
import { after } from './moment.js';

/** A token, or a function that gives the current one. It is asked again before the token expires. */
export type TokenSource = string | (() => string | Promise<string>);

const LEAST_GAP_MS = 500;
const RETRY_MS = 2000;
const USUAL_GAP_MS = 5000;
const LONGEST_GAP_MS = 30_000;

/** Keeps a fresh token at hand, so that a session never waits for the application. */
export class Tokens {
  current = '';

  #dueAtMs = Infinity;
  #asked = 0;
  #answered = 0;

  constructor(
    private readonly source: TokenSource,
    private readonly isOverTls: boolean,
  ) {}

  /** Gets the first token, without which no gateway can be dialled. */
  fetchFirst(timeoutMs: number): Promise<void> {
    return new Promise((resolve, reject) => {
      const why = 'Connecting took too long. The function that gives the token has not answered.';
      const timer = after(timeoutMs, () => reject(new RefusedError(refused('unavailable', why))));
      this.fetch()
        .then(resolve, reject)
        .finally(() => clearTimeout(timer));
    });
  }

  async fetch(): Promise<void> {
    if (typeof this.source === 'string') {
      this.#take(this.source);
      return;
    }
    const asked = ++this.#asked;
    this.#dueAtMs = performance.now() + RETRY_MS;
    const token = await this.source();
    if (asked < this.#answered) return;
    this.#answered = asked;
    this.#take(token);
    this.#dueAtMs = performance.now() + Math.max(LEAST_GAP_MS, Math.min(gapMs(token), LONGEST_GAP_MS));
  }

  #take(token: string): void {
    if (token !== '' && !this.isOverTls) {
      throw new TypeError('A token is sent only over TLS. Start each address with wss://, or give no token.');
    }
    this.current = requireWellFormed(token.trim());
  }

  /** Brings the next fetch forward, as the cluster has rejected the token. */
  onRejected(): void {
    this.#dueAtMs = 0;
  }

  /** If the source fails, the old token serves until the next try, and its expiry is reported as a refusal. */
  refreshIfDue(): void {
    if (performance.now() >= this.#dueAtMs) this.fetch().catch(() => {});
  }
}

/** It goes by the token's lifetime and not by this machine's clock, which may be wrong. A source that caches may give the next token only late. */
function gapMs(jwt: string): number {
  try {
    const { exp, iat } = JSON.parse(atob(jwt.split('.')[1]!.replaceAll('-', '+').replaceAll('_', '/')));
    return typeof exp === 'number' && typeof iat === 'number' ? ((exp - iat) * 1000) / 10 : USUAL_GAP_MS;
  } catch {
    return Infinity;
  }
}
