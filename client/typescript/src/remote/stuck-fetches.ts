import { after } from '../connection/moment.js';
import type { ShareIdentity } from '../view/share-identity.js';
import type { Fetcher } from './extracts.js';

/**
 * Calls back if work on the shares waits for a lost group or a doubt, and names those that are lost. While their link or their leaders
 * merely stall, it does not. Returns what ends the watch.
 */
export function whenStuck(
  fetcher: Fetcher,
  shares: readonly ShareIdentity[],
  patienceMs: number,
  onStuck: (lost: readonly ShareIdentity[]) => void,
): () => void {
  let isOver = false;
  const check = async () => {
    const responses = await Promise.all(shares.map((share) => fetcher.ping(share, patienceMs)));
    if (isOver) return;
    if (responses.includes('refusal')) onStuck(shares.filter((_, i) => responses[i] === 'refusal'));
    else if (responses.includes('silence')) void check();
    // The answers to the fetches may be just behind.
    else timer = after(patienceMs, () => onStuck([]));
  };
  let timer = after(patienceMs, () => void check());
  return () => {
    isOver = true;
    clearTimeout(timer);
  };
}
