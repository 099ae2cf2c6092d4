import { once } from 'node:events';
import { expect, onTestFinished, test, vi } from 'vitest';
import { WebSocket } from 'ws';
import { LeaseLostError } from '../src/index.js';
import { useCluster } from './support/cluster.js';
import { ScriptedGateway } from './support/scripted-gateway.js';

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
  const notes = (await hawser.open('leases/two')).map('$leases').withShape('any');
  await hawser.transact((tx) => {
    controllers.put(tx, 'B', 'dead');
    notes.put(tx, Buffer.from(controllers.ref('B').key).toString('hex'), { token: 7, ttlMs: 7000 });
  });

  await expect.poll(() => controllers.keys(hawser.snapshot())).not.toContain('B');

  expect(controllers.keys(hawser.snapshot())).toEqual(['A']);
  expect(() => hawser.lease(controllers, 'C', { ttlMs: 5 })).toThrow(RangeError);
});

// journal/bugs/a-delete-keeps-a-lease-that-its-transaction-acquired.md
test.for(['earlier', 'own'])('a delete ends a lease of an %s transaction at once', async (acquirer) => {
  const { hawser, controllers, lease } = await controller(`leases/deleted-${acquirer}`);
  if (acquirer === 'earlier') await hawser.transact((tx) => lease.acquire(tx, 'held'));

  const isShownAsHeld = await hawser.transact((tx) => {
    lease.acquire(tx, 'held');
    controllers.delete(tx, 'QC1');
    controllers.put(tx, 'QC1', 'ordinary');
    return lease.isHeld(tx);
  });

  expect([isShownAsHeld, lease.isHeld(hawser.snapshot())]).toEqual([false, false]);
});

// journal/bugs/a-put-of-the-same-value-is-deleted-with-the-lease.md
test.for(['open', 'remote'])('a put of the value that it has read ends the lease: %s', async (path) => {
  const [holder, other] = [await controller(`leases/same-${path}`), await cluster.connect()];
  await holder.hawser.transact((tx) => holder.lease.acquire(tx, 'blocked'));
  const { share } = holder.controllers;
  const controllers = (await (path === 'open' ? other.open(share) : other.remote(share))).map('controllers');

  await other.transact((tx) => controllers.put(tx, 'QC1', controllers.require(tx, 'QC1')));

  expect(await holder.hawser.transact((tx) => holder.lease.isHeld(tx))).toBe(false);
});

// journal/bugs/the-end-of-a-lease-deletes-anothers-value.md
test("a rival's put ends the lease, and outlasts its holder", async () => {
  const [first, second] = [await controller('leases/forced'), await controller('leases/forced')];
  const witness = first.hawser.lease(first.controllers, 'QC2');
  await first.hawser.transact((tx) => [first.lease, witness].forEach((lease) => lease.acquire(tx, 'first')));

  await second.hawser.transact((tx) => {
    if (!second.lease.tryAcquire(tx, 'second')) second.controllers.put(tx, 'QC1', 'forced');
  });
  expect(await first.hawser.transact((tx) => first.lease.isHeld(tx))).toBe(false);
  first.hawser.close();

  await expect.poll(() => second.controllers.keys(second.hawser.snapshot())).not.toContain('QC2');
  expect(await second.hawser.transact((tx) => second.controllers.get(tx, 'QC1'))).toBe('forced');
});

test("a holder's new value keeps the lease, and a put after a look at its note ends it", async () => {
  const [first, second] = [await controller('leases/looked'), await controller('leases/looked')];
  const notes = (await second.hawser.open('leases/looked')).map('$leases');
  const isHeld = () => first.hawser.transact((tx) => first.lease.isHeld(tx));
  for (const value of ['idle', 'busy']) await first.hawser.transact((tx) => first.lease.acquire(tx, value));
  expect(await isHeld()).toBe(true);

  await second.hawser.transact((tx) => {
    for (const key of notes.keys(tx)) notes.get(tx, key);
    second.controllers.put(tx, 'QC1', 'blocked');
  });

  expect(await isHeld()).toBe(false);
});

// journal/bugs/a-hidden-tab-loses-its-leases.md
test('a page whose timer has stopped keeps its lease', async () => {
  const { hawser, controllers } = await controller('leases/hidden');
  vi.useFakeTimers({ toFake: ['setInterval'] });
  onTestFinished(() => void vi.useRealTimers());
  const hidden = await controller('leases/hidden');
  vi.useRealTimers();
  const kept = hidden.hawser.lease(hidden.controllers, 'A', { ttlMs: 4000 });
  await hidden.hawser.transact((tx) => kept.acquire(tx, 'alive'));
  const notes = (await hawser.open('leases/hidden')).map('$leases').withShape('any');
  await hawser.transact((tx) => {
    controllers.put(tx, 'B', 'dead');
    notes.put(tx, Buffer.from(controllers.ref('B').key).toString('hex'), { token: 7, ttlMs: 5500 });
  });

  await expect.poll(() => controllers.keys(hawser.snapshot())).not.toContain('B');

  expect(controllers.keys(hawser.snapshot())).toEqual(['A']);
});

// journal/bugs/a-closed-lease-outlives-a-planned-change.md
test('a lease ends though its close was lost with the link', async () => {
  const { hawser, controllers } = await controller('leases/lost');
  const [holder, proxy] = await cluster.connectByProxy();
  const lease = holder.lease((await holder.open('leases/lost')).map('controllers'), 'QC1', { ttlMs: 3_600_000 });
  await holder.transact((tx) => lease.acquire(tx, 'holder'));

  proxy.cut();
  lease.close();
  proxy.heal();

  await expect.poll(() => hawser.transact((tx) => controllers.has(tx, 'QC1'))).toBe(false);
});

// journal/bugs/closing-a-busy-connection-leaves-its-leases.md
test('closing a connection ends its lease behind commits that are still going up', async () => {
  const { hawser, controllers } = await controller('leases/busy');
  const [holder, proxy] = await cluster.connectByProxy();
  const share = await holder.open('leases/busy');
  const lease = holder.lease(share.map('controllers'), 'QC1', { ttlMs: 3_600_000 });
  await holder.transact((tx) => lease.acquire(tx, 'holder'));
  const sentBefore = proxy.bytes.toGateway;

  const upload = holder.transact((tx) => {
    for (let photo = 0; photo < 12; photo++) share.map('photos').put(tx, `photo ${photo}`, 'x'.repeat(900_000));
  });
  while (proxy.bytes.toGateway < sentBefore + 10_000) await new Promise((resume) => setImmediate(resume));
  holder.close();

  await expect(upload).rejects.toThrow();
  await expect.poll(() => hawser.transact((tx) => controllers.has(tx, 'QC1')), { timeout: 30_000 }).toBe(false);
});

// journal/bugs/acquire-does-not-wait-in-an-unopened-share.md
test('acquire waits in a share that is not open', async () => {
  const first = await controller('leases/remote');
  await first.hawser.transact((tx) => first.lease.acquire(tx, 'first'));
  const standby = await cluster.connect();
  const lease = standby.lease((await standby.remote('leases/remote')).map('controllers'), 'QC1');

  await standby.transact((tx) => {
    if (tx.run > 2) first.lease.close();
    lease.acquire(tx, 'standby');
  });

  expect(await standby.transact((tx) => lease.isHeld(tx))).toBe(true);
});

// journal/bugs/closing-in-a-reconnect-leaves-leases.md
test.for(['before', 'after'])(
  'a connection ends its lease though it hears of a broken link %s its close',
  async (when) => {
    const { hawser, controllers } = await controller(`leases/broken-${when}`);
    const sockets: WebSocket[] = [];
    const holder = await cluster.connect({ openSocket: (url) => (sockets[sockets.length] = new WebSocket(url)) });
    const lease = holder.lease((await holder.open(controllers.share)).map('controllers'), 'QC1', { ttlMs: 3_600_000 });
    await holder.transact((tx) => lease.acquire(tx, 'holder'));

    sockets.at(-1)!.terminate();
    if (when === 'before') await once(sockets.at(-1)!, 'close');
    holder.close();

    await expect.poll(() => hawser.transact((tx) => controllers.has(tx, 'QC1')), { timeout: 20_000 }).toBe(false);
  },
);

test('such a connection gives up soon if no gateway answers', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start(['a:1', 'b:1']);
  hawser.lease(yard, 'QC1');
  gateway.breakLink();

  hawser.close();
  await vi.advanceTimersByTimeAsync(1500);

  expect(vi.getTimerCount()).toBe(0);
});
