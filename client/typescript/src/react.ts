import { type DependencyList, useCallback, useEffect, useMemo, useState, useSyncExternalStore } from 'react';
import type { ConnectionState } from './connection/connection.js';
import type { Hawser } from './hawser.js';
import type { ReadContext } from './view/snapshot.js';
import { LiveQuery } from './watch/live-query.js';

/**
 * Returns the query's result, and renders again when something that it read changes. All the components of one render
 * see the same commits. While the query meets a doubt it keeps its last result, or gives undefined if it has had none.
 *
 * @param dependencies what the query uses from outside, as for `useMemo`
 */
export function useLiveQuery<T>(
  hawser: Hawser,
  query: (context: ReadContext) => T,
  dependencies: DependencyList,
): T | undefined {
  const live = useMemo(() => new LiveQuery(query), [hawser, ...dependencies]);
  const subscribe = useCallback((onChange: () => void) => hawser.watch(onChange), [hawser]);
  const read = () => live.resultIn(hawser.snapshot())?.value;
  return useSyncExternalStore(subscribe, read, read);
}

export function useConnectionState(hawser: Hawser): ConnectionState {
  const subscribe = useCallback((onChange: () => void) => hawser.watchState(onChange), [hawser]);
  const read = () => hawser.state;
  return useSyncExternalStore(subscribe, read, read);
}

/** Returns the age of the newest snapshot in milliseconds, and renders again at the given interval. */
export function useSnapshotAge(hawser: Hawser, intervalMs = 250): number {
  const [, setTicks] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => setTicks((ticks) => ticks + 1), intervalMs);
    return () => clearInterval(timer);
  }, [intervalMs]);
  return hawser.snapshot().ageMs;
}
