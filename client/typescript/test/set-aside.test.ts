import { setTimeout as sleep } from 'node:timers/promises';
import { expect, test, vi } from 'vitest';
import { WebSocket } from 'ws';
import { Writer } from '../src/kernel/writer.js';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('plain');

test('a share that is set aside at a real gateway comes back with what it missed, and never with half a commit', async () => {
  let socket!: WebSocket;
  const reader = await cluster.connect({ openSocket: (url) => (socket = new WebSocket(url)) });
  const writer = await cluster.connect();
  const names = ['aside/yard', 'aside/ship'];
  const tallies = (await writer.create(names)).map((share) => share.counter('tally'));
  await reader.open(names);
  const seen: number[][] = [];
  reader.watch((snapshot) =>
    seen.push(tallies.slice(0, snapshot.shares.length).map((tally) => Number(tally.get(snapshot)))),
  );
  await sleep(1100);

  // Any share may be set aside at any moment, so a forged pulse can stand in for a lost group. The next true one brings it back.
  const ship = reader.snapshot().copies.get('aside/ship')!.id;
  const pulse = new Writer().byte(13).varint(0).varint(0).varint(1).varint(ship).finish();
  let commits = 0;
  while (commits < 200 || !seen.some((shown) => shown.length === 1)) {
    if (commits % 50 === 0) socket.emit('message', pulse.slice().buffer, true);
    await writer.transact((tx) => tallies.forEach((tally) => tally.add(tx, 1)));
    commits++;
  }

  await vi.waitFor(() => expect(seen.at(-1)).toEqual([commits, commits]), 10_000);
  expect(seen.filter((shown) => new Set(shown).size > 1)).toEqual([]);
});
