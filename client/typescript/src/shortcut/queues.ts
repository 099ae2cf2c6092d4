import { contains, type Key } from '../kernel/keys.js';
import type { Attempt } from '../wire/attempt.js';
import type { Incoming } from '../wire/to-process.js';
import type { ShareKey } from './hot-keys.js';

const MAX_SHARES = 64;
const KEPT_MS = 1000;

/** See the filter of keys in docs/wire-format.md. */
export function mayHave(filter: Uint8Array, key: Key): boolean {
  let hash = 0x811c9dc5;
  for (let i = 0; i < key.length; i++) hash = Math.imul(hash ^ key.charCodeAt(i), 0x01000193);
  const isSet = (bit: number) => ((filter[bit >>> 3]! >>> (bit & 7)) & 1) === 1;
  return filter.length > 0 && [hash & 0xffff, hash >>> 16].every((half) => isSet(half % (8 * filter.length)));
}

/** The keys on which turns queue though they are not hot, as leaders have lately said. */
export class KeysWithQueues {
  /** The oldest come first. */
  readonly #byShare = new Map<number, { keys: Uint8Array; lapsesAtMs: number }>();

  take({ share, keys }: Incoming<'queues'>): void {
    this.#byShare.delete(share);
    this.#byShare.set(share, { keys, lapsesAtMs: performance.now() + KEPT_MS });
    if (this.#byShare.size > MAX_SHARES) this.#byShare.delete(this.#byShare.keys().next().value!);
  }

  /** Returns a key that the attempt reads and writes and on which turns queue. They would hold it off. */
  keyOf({ parts }: Attempt): ShareKey | undefined {
    for (const { share, reads, writes } of parts) {
      const filter = this.#filterOf(share);
      const write = filter && writes.find(({ key }) => mayHave(filter, key));
      if (write && reads.some((span) => contains(span, write.key))) return { share, key: write.key };
    }
    return undefined;
  }

  #filterOf(share: number): Uint8Array | undefined {
    const news = this.#byShare.get(share);
    if (news && news.lapsesAtMs <= performance.now()) this.#byShare.delete(share);
    return this.#byShare.get(share)?.keys;
  }
}
