import { expect, test } from 'vitest';
import { LeaseLostError } from '../src/index.js';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('plain');

async function controller(share: string) {
  const hawser = await cluster.connect();
  const controllers = (await hawser.create(share)).map<string>('controllers');
  return { hawser, controllers, lease: hawser.lease(controllers, 'QC1', { ttlMs: 3_600_000 }) };
}

test('a crane has one controller, and passes on when its connection is closed', async () => {
  const [first, second] = [await controller('leases/one'), await controller('leases/one')];
  await first.hawser.transact((tx) => first.lease.acquire(tx, 'first'));

  expect(await second.hawser.transact((tx) => second.lease.tryAcquire(tx, 'second'))).toBe(false);
  await expect(second.hawser.transact((tx) => second.lease.require(tx))).rejects.toThrow(LeaseLostError);
  first.hawser.close();
  await second.hawser.transact((tx) => second.lease.acquire(tx, 'second'));

  expect(second.controllers.get(second.hawser.snapshot(), 'QC1')).toBe('second');
  expect(second.lease.isHeld(second.hawser.snapshot())).toBe(true);
});

test('a lease on a share that is not open outlasts one whose holder is never heard', async () => {
  const { hawser, controllers } = await controller('leases/two');
  const stranger = await cluster.connect();
  const kept = stranger.lease((await stranger.remote('leases/two')).map<string>('controllers'), 'A', { ttlMs: 6000 });
  await stranger.transact((tx) => kept.acquire(tx, 'alive'));
  const notes = (await hawser.open('leases/two')).map('$leases');
  await hawser.transact((tx) => {
    controllers.put(tx, 'B', 'dead');
    notes.put(tx, Buffer.from(controllers.ref('B').key).toString('hex'), { token: 7, ttlMs: 7000 });
  });

  await expect.poll(() => controllers.keys(hawser.snapshot())).not.toContain('B');

  expect(controllers.keys(hawser.snapshot())).toEqual(['A']);
  expect(() => hawser.lease(controllers, 'C', { ttlMs: 5 })).toThrow(RangeError);
});
