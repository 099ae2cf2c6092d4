import type { Key } from '../kernel/keys.js';
import type { Incoming } from '../wire/to-process.js';

const MAX_KEYS = 64;
const MEMORY_MS = 60_000;

/** One key of one share. */
export interface ShareKey {
  readonly share: number;
  readonly key: Key;
}

interface Hint extends ShareKey {
  /** Where the key's shortcut would go. It is empty if the key needs none. */
  readonly gateway: string;
  readonly followers?: readonly string[] | undefined;
  /** Counts the hints so far. A browser's clock is too coarse to order a hint against a request. */
  readonly number: number;
  readonly heardAtMs: number;
}

const nameOf = ({ share, key }: ShareKey) => `${share}:${key}`;

/** The keys that leaders have lately called hot, and where the shortcut to each would go. */
export class HotKeys {
  /** How many hints have come so far. */
  hintCount = 0;

  /** The oldest hint comes first. */
  readonly #hints = new Map<string, Hint>();

  get all(): Hint[] {
    return [...this.#hints.values()];
  }

  /** The gateways on the servers that follow the hot keys' leaders. */
  get followers(): readonly string[] {
    return [...new Set(this.all.flatMap((hint) => hint.followers ?? []))];
  }

  get isEmpty(): boolean {
    return this.#hints.size === 0;
  }

  remember(hint: Incoming<'hotKey'>): void {
    this.#hints.delete(nameOf(hint));
    this.#hints.set(nameOf(hint), { ...hint, number: ++this.hintCount, heardAtMs: performance.now() });
    if (this.#hints.size > MAX_KEYS) this.#hints.delete(this.#hints.keys().next().value!);
  }

  follow({ shares, gateway, followers }: Incoming<'newLeader'>): void {
    for (const [name, hint] of this.#hints) {
      if (shares.includes(hint.share)) this.#hints.set(name, { ...hint, gateway, followers });
    }
  }

  /** Returns undefined if the key is not hot. */
  gatewayOf(key: ShareKey): string | undefined {
    return this.#hints.get(nameOf(key))?.gateway;
  }

  /** Returns the hot shares that the gateway's server leads, or else those that it follows. A grant must not wait for a group that it only follows. */
  sharesAt(gateway: string): number[] {
    const led = this.all.filter((hint) => hint.gateway === gateway);
    return (led.length > 0 ? led : this.all.filter((hint) => hint.followers?.includes(gateway))).map(
      ({ share }) => share,
    );
  }

  /** Takes what `hintCount` was when a turn on the key was asked for. Had the key still been hot, a hint would have come before the grant. */
  onGranted(key: ShareKey, hintCountAtAsking: number): void {
    const hint = this.#hints.get(nameOf(key));
    if (hint && hint.number <= hintCountAtAsking) this.#hints.delete(nameOf(key));
  }

  forgetOld(): void {
    for (const [name, hint] of this.#hints) {
      if (performance.now() - hint.heardAtMs > MEMORY_MS) this.#hints.delete(name);
    }
  }
}
