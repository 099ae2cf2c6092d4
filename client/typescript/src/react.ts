'use client';

import * as React from 'react';
import {
  createContext,
  createElement,
  type DependencyList,
  type ReactNode,
  useCallback,
  useContext,
  useEffect,
  useInsertionEffect,
  useMemo,
  useRef,
  useState,
  useSyncExternalStore,
} from 'react';
import { ShareDeletedError } from './errors.js';
import type { ConnectionState } from './connection/connection.js';
import { type ConnectOptions, Hawser } from './hawser.js';
import type { SharedMap } from './collections/map.js';
import { keysOf, type Range } from './range.js';
import type { Share } from './share.js';
import { keyOfBytes } from './kernel/keys.js';
import { encodeContent } from './values/values.js';
import type { ReadContext } from './view/read-context.js';
import { LiveQuery } from './watch/live-query.js';

const LOOK_AGAIN_MS = 1000;

const CAN_HIDE = 'Activity' in React;

const HawserContext = createContext<Hawser | undefined>(undefined);

export interface HawserProviderProps extends ConnectOptions {
  /** The gateways, as for `Hawser.connect`. */
  readonly addresses: string | readonly string[];
  /** What is shown until the connection is made. */
  readonly fallback?: ReactNode;
  /** What is shown if it cannot be made. Without this, the error goes to the nearest error boundary. */
  readonly renderError?: (error: Error, retry: () => void) => ReactNode;
  readonly children?: ReactNode;
}

/**
 * Connects when it mounts, gives its children the connection, and closes that when it unmounts. It connects anew if the
 * addresses, the deadline or a token given as text change. Of a token's function it always calls the latest.
 */
export function HawserProvider(props: HawserProviderProps): ReactNode {
  const { addresses, token, deadlineMs, fallback, renderError, children } = props;
  const [tries, setTries] = useState(0);
  const latest = useRef(props);
  useEffect(() => void (latest.current = props));

  const currentToken = () => {
    const source = latest.current.token;
    return typeof source === 'function' ? source() : (source ?? '');
  };
  const { value, error } = useOpened(
    () => Hawser.connect(addresses, { ...props, token: typeof token === 'function' ? currentToken : token }),
    [String(addresses), typeof token === 'function' || token, deadlineMs, tries],
    { outlastsHiding: true },
  );

  if (error && renderError) return renderError(error, () => setTries(tries + 1));
  if (error) throw error;
  return value ? createElement(HawserContext.Provider, { value }, children) : fallback;
}

/** Returns the connection of the nearest `HawserProvider`. */
export function useHawser(): Hawser {
  const hawser = useContext(HawserContext);
  if (!hawser) throw new Error('This hook needs a HawserProvider above its component.');
  return hawser;
}

type ShareOptions = { create?: boolean; ranges?: undefined } | { create?: false; ranges: readonly Range[] | undefined };

/**
 * Keeps a share open while the component is mounted. It returns undefined until the share's copy has arrived, and throws
 * to the nearest error boundary if the share cannot be opened, or is deleted. Components that use one share have one copy of it.
 *
 * @param options with `create`, a share that does not exist is created. With `ranges`, only those are opened, as by `Hawser.open`
 */
export function useShare(name: string, { create = false, ranges }: ShareOptions = {}): Share | undefined {
  const hawser = useHawser();
  // A component that mounts while the page is cut off gets the copy that the others show.
  const open = async () =>
    hawser.holdAgain(name, ranges) ?? (create ? hawser.create(name) : hawser.open(name, { ranges }));
  const { value, error } = useOpened(open, [hawser, name, create, JSON.stringify(keysOf(ranges).list)], {
    close: closeSoon,
    outlastsHiding: true,
  });
  const subscribe = useCallback((onChange: () => void) => hawser.watchWithoutKeepingRanges(onChange), [hawser]);
  const isDeleted = () => value?.isDeleted;
  if (useSyncExternalStore(subscribe, isDeleted, isDeleted)) throw new ShareDeletedError(name);
  if (error) throw error;
  return value;
}

/** React runs all of a render's cleanups before its effects. A view that replaces another must still find the share open. */
const closeSoon = (share: Share) => queueMicrotask(() => share.close());

/**
 * Opens something, and closes it when the dependencies change or the component unmounts, even if it arrives only later.
 *
 * An `Activity` that hides a component ends its effects too. What outlasts that stays open, as the components that render only with it
 * would lose their state. Only an insertion effect tells hiding from unmounting.
 */
function useOpened<T extends { close(): void }>(
  open: () => Promise<T>,
  dependencies: DependencyList,
  { close = (value: T) => value.close(), outlastsHiding = false } = {},
): { value?: T; error?: Error } {
  // A render comes before the effects of its change, and must not be given what was opened for the old dependencies.
  const request = useMemo<{ isMounted?: boolean; isHidden?: boolean; end?: (() => void) | undefined }>(
    () => ({}),
    dependencies,
  );
  const [result, setResult] = useState<{ request: object; value?: T; error?: Error }>();
  useInsertionEffect(() => {
    request.isMounted = true;
    return () => {
      request.isMounted = false;
      if (request.isHidden) request.end?.();
    };
  }, [request]);
  useEffect(() => {
    request.isHidden = false;
    request.end ??= begin();
    return () => {
      request.isHidden = outlastsHiding && CAN_HIDE && request.isMounted === true;
      if (request.isHidden) return;
      setResult(undefined);
      request.end?.();
    };
  }, [request]);

  function begin(): () => void {
    let isWanted = true;
    let opened: T | undefined;
    open().then(
      (value) => (isWanted ? setResult({ request, value: (opened = value) }) : value.close()),
      (cause) => isWanted && setResult({ request, error: cause instanceof Error ? cause : new Error(String(cause)) }),
    );
    return () => {
      isWanted = false;
      request.end = undefined;
      if (opened) close(opened);
    };
  }

  return result?.request === request ? result : {};
}

/**
 * Returns the query's result, and renders again when something that it read changes. All the components of one render
 * see the same commits. It gives undefined while the query meets a doubt, or reads a share that is unavailable, which
 * `useUnavailableShares` tells. A query that catches those errors can give what is readable.
 *
 * @param dependencies what the query uses from outside, as for `useMemo`
 */
export function useLiveQuery<T>(
  hawser: Hawser,
  query: (context: ReadContext) => T,
  dependencies: DependencyList,
): T | undefined {
  const live = useMemo(() => new LiveQuery(query), [hawser, ...dependencies]);
  const subscribe = useCallback((onChange: () => void) => hawser.queries.add(live, onChange), [hawser, live]);
  const read = () => hawser.queries.resultOf(live).value;
  return useSyncExternalStore(subscribe, read, read);
}

/** Holds an entry under a lease while the component is mounted, and tells whether it does. It tries again whenever the key is free. */
export function usePresence<K, V>(
  hawser: Hawser,
  map: SharedMap<K, V>,
  key: K,
  value: V,
  { ttlMs = 5000 } = {},
): boolean {
  const entry = map.ref(key);
  const { value: lease, error } = useOpened(
    async () => hawser.lease(map, key, { ttlMs }),
    [hawser, entry.share, entry.generation, entry.key, ttlMs],
  );
  const isHeld = useLiveQuery(hawser, (now) => lease?.isHeld(now), [lease]) ?? false;
  const isTaken = useLiveQuery(hawser, (now) => map.has(now, key), [lease]);
  const content = keyOfBytes(encodeContent(value));
  useEffect(() => {
    if (!lease || (isTaken && !isHeld)) return;
    let isWanted = true;
    const acquire = () => {
      if (!isWanted || hawser.state === 'closed') return;
      hawser
        .transact((tx) => isWanted && lease.tryAcquireBy(tx, value, 'overwrite'))
        // An entry may come and go between two renders. If a render does see it, this effect has ended by then.
        .then(() => isHeld || setTimeout(acquire, LOOK_AGAIN_MS))
        .catch((failure: unknown) => {
          console.warn('A Hawser presence could not be shown, and is tried again.', failure);
          setTimeout(acquire, ttlMs);
        });
    };
    acquire();
    return () => void (isWanted = false);
  }, [lease, isTaken, isHeld, content]);
  if (error) throw error;
  return isHeld;
}

/** Returns the names of the open shares that are out of the view, because their group is down or cannot be reached. */
export function useUnavailableShares(hawser: Hawser): readonly string[] {
  const subscribe = useCallback((onChange: () => void) => hawser.watchWithoutKeepingRanges(onChange), [hawser]);
  const read = () => JSON.stringify(hawser.snapshot().unavailableShares);
  const names = useSyncExternalStore(subscribe, read, read);
  return useMemo(() => JSON.parse(names), [names]);
}

export function useConnectionState(hawser: Hawser): ConnectionState {
  const subscribe = useCallback((onChange: () => void) => hawser.watchState(onChange), [hawser]);
  const read = () => hawser.state;
  return useSyncExternalStore(subscribe, read, read);
}

/** Returns the age of the snapshot that live queries show, in milliseconds, and renders again at the given interval. */
export function useSnapshotAge(hawser: Hawser, intervalMs = 250): number {
  const [, setTicks] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => setTicks((ticks) => ticks + 1), intervalMs);
    return () => clearInterval(timer);
  }, [intervalMs]);
  return hawser.queries.latest().ageMs;
}
