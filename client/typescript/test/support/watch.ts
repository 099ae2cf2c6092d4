import type { Hawser } from '../../src/index.js';

/** Subscribes a watcher that is spared the first call, which reports what was there before. */
export function watchFromNow(hawser: Hawser, watcher: Parameters<Hawser['watch']>[0]): void {
  let calls = 0;
  hawser.watch((snapshot, changes) => calls++ > 0 && watcher(snapshot, changes));
}
