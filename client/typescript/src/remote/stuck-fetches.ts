import { after } from '../connection/moment.js';
import type { Fetcher, Need } from './extracts.js';

/**
 * Calls back if fetches wait for a lost group or a doubt. While their link or their leaders merely stall, it does not. Returns what ends
 * the watch.
 */
export function whenStuck(
  fetcher: Fetcher,
  needs: readonly Need[],
  patienceMs: number,
  onStuck: () => void,
): () => void {
  let isOver = false;
  const check = async () => {
    const shares = new Set(needs.map(({ share }) => share));
    const responses = await Promise.all(Array.from(shares, (share) => fetcher.ping(share, patienceMs)));
    if (isOver) return;
    if (responses.includes('refusal')) onStuck();
    else if (responses.includes('silence')) void check();
    // The answers to the fetches may be just behind.
    else timer = after(patienceMs, onStuck);
  };
  let timer = after(patienceMs, () => void check());
  return () => {
    isOver = true;
    clearTimeout(timer);
  };
}
