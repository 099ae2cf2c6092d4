import { expect, test } from 'vitest';
import { WebSocket } from 'ws';
import type { Snapshot } from '../src/index.js';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('plain');

test('a share opens whole though every link breaks after a third of it, and it changes meanwhile', async () => {
  const office = await cluster.connect();
  const photos = (await office.create('photos')).map<string>('photos');
  const keys = Array.from({ length: 3000 }, (_, i) => `${1000 + i}`);
  await office.transact((tx) => keys.forEach((key) => photos.put(tx, key, 'x'.repeat(1000))));

  let breaks = 0;
  let changed: Promise<unknown> = Promise.resolve();
  const openSocket = (url: string) => {
    const socket = new WebSocket(url);
    let bytes = 0;
    socket.on('message', (packet: ArrayBuffer) => {
      if ((bytes += packet.byteLength) < 1_000_000) return;
      socket.removeAllListeners('message').terminate();
      const round = breaks++;
      const change = () =>
        office.transact((tx) => {
          for (const start of [0, 1500, 2900]) {
            photos.delete(tx, keys[start + round]!);
            photos.put(tx, keys[start + round + 1]!, 'changed');
          }
        });
      changed = changed.then(change);
    });
    return socket;
  };
  const cab = await cluster.connect({ openSocket, shortcuts: 'never' });
  const copy = (await cab.open('photos')).map<string>('photos');
  await changed;

  const lengths = (map: typeof photos, snapshot: Snapshot) => keys.map((key) => map.get(snapshot, key)?.length);
  await expect.poll(() => lengths(copy, cab.snapshot())).toEqual(lengths(photos, office.snapshot()));
  expect(breaks).toBeGreaterThanOrEqual(2);
});
