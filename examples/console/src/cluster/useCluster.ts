import { useEffect, useState } from 'react';
import type { Port } from '../port/port';
import { commitsBetween, type Status } from './status';

const PAUSE_MS = 1000;
const KEPT_SAMPLES = 40;

const appending = (sample: number) => (samples: number[]) => [...samples, sample].slice(-KEPT_SAMPLES);

/** Asks the cluster for its status, and times a real commit, about once a second. */
export function useCluster({ hawser, areas }: Port) {
  const [status, setStatus] = useState<Status>();
  const [commitsPerSecond, setCommitsPerSecond] = useState<number[]>([]);
  const [latenciesMs, setLatenciesMs] = useState<number[]>([]);

  useEffect(() => {
    let last: { status: Status; atMs: number } | undefined;
    return repeat(async () => {
      const status = await hawser.admin<Status>('status').catch(() => undefined);
      setStatus(status);
      if (!status) return;
      const now = { status, atMs: performance.now() };
      if (last)
        setCommitsPerSecond(appending((1000 * commitsBetween(last.status, now.status)) / (now.atMs - last.atMs)));
      last = now;
    });
  }, [hawser]);

  useEffect(
    () =>
      repeat(async () => {
        const startMs = performance.now();
        await hawser.transact((tx) => areas[0]?.pings.add(tx, 1), { label: 'ping' });
        setLatenciesMs(appending(performance.now() - startMs));
      }),
    [hawser, areas],
  );

  return { status, commitsPerSecond, latenciesMs };
}

/** A failed sample is skipped: the header already says when the cluster is out of reach. */
function repeat(sample: () => Promise<void>): () => void {
  let isStopped = false;
  const next = async () => {
    if (isStopped) return;
    await sample().catch(() => {});
    setTimeout(next, PAUSE_MS);
  };
  void next();
  return () => void (isStopped = true);
}
