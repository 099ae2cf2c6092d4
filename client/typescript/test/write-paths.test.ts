import { expect, test } from 'vitest';
import {
  Decimal,
  field,
  type Hawser,
  Instant,
  Opaque,
  type Shape,
  type Share,
  type Transaction,
} from '../src/index.js';
import { useCluster } from './support/cluster.js';

// An old program makes each write, and each pair of writes, on what a newer one has stored.
const cluster = useCluster('plain');

const NEWER = { vessel: 'Ada', fee: new Decimal('12.50'), eta: new Instant(5), lifts: new Opaque(Uint8Array.of(0)) };
const SHAPE: Shape<unknown> = { vessel: 'string', fee: 'number', eta: 'instant', lifts: 'any' };
const SPREAD = { vessel: 'Bea', fee: 12.5, eta: NEWER.eta, lifts: null };
const BY_JSON = { vessel: 'Bea', fee: '12.50', eta: `${NEWER.eta}`, lifts: null };

function collectionsOf(share: Share) {
  const [calls, jobs, plan] = [share.map('calls'), share.queue('jobs'), share.list('plan')];
  return { calls, jobs, plan, shaped: calls.withShape(SHAPE), archive: share.map('archive') };
}

const WRITES: Record<string, (tx: Transaction, to: ReturnType<typeof collectionsOf>) => unknown> = {
  nothing: () => {},
  spread: (tx, { shaped }) => shaped.put(tx, 'm', SPREAD),
  spreadToNewKey: (tx, { shaped }) => shaped.put(tx, 'z', SPREAD),
  json: (tx, { calls }) => calls.put(tx, 'm', BY_JSON),
  jsonToNewKey: (tx, { calls }) => calls.put(tx, 'z', BY_JSON),
  update: (tx, { shaped }) => shaped.update(tx, 'm', { set: { fee: 0.25 } }),
  compute: (tx, { shaped }) => shaped.update(tx, 'm', { set: { fee: field('lifts').orElse(0.25) } }),
  updateByJson: (tx, { calls }) => calls.update(tx, 'm', { set: { eta: BY_JSON.eta } }),
  overwrite: (tx, { shaped }) => shaped.overwrite(tx, 'm', { fee: 1.5 }),
  delete: (tx, { calls }) => calls.delete(tx, 'm'),
  rebuild: (tx, { archive }) => archive.put(tx, 'm', { vessel: 'Ada' }),
  append: (tx, { jobs }) => jobs.withShape(SHAPE).append(tx, SPREAD),
  appendByJson: (tx, { jobs }) => jobs.append(tx, BY_JSON),
  poll: (tx, { jobs }) => jobs.poll(tx),
  insertByJson: (tx, { plan }) => plan.append(tx, 'z', BY_JSON),
  overwriteInList: (tx, { plan }) => plan.overwrite(tx, 'm', 'gone'),
};

let shares = 0;

/** Returns what is stored afterwards, or the name of the error. */
async function resultOf(owner: Hawser, writer: Hawser, reach: (name: string) => Promise<Share>, names: string[]) {
  const share = await owner.create(`paths/${shares++}`);
  const { calls, jobs, plan, archive } = collectionsOf(share);
  await owner.transact((tx) => (calls.put(tx, 'm', NEWER), jobs.append(tx, NEWER), plan.append(tx, 'm', NEWER)));
  const reached = await reach(share.name);
  try {
    await writer.transact((tx) => names.forEach((name) => WRITES[name]!(tx, collectionsOf(reached))));
    return await owner.fetch((now) => [calls.scan(now), jobs.values(now), plan.entries(now), archive.scan(now)]);
  } catch (failure) {
    return (failure as Error).name;
  } finally {
    for (const handle of [share, reached]) handle.close();
  }
}

// journal/bugs/a-typescript-put-to-an-unopened-share-changes-types.md
test.for(Object.keys(WRITES))('%s, and then any write, does the same in a share that is not open', async (first) => {
  const [owner, writer] = [await cluster.connect(), await cluster.connect()];
  const resultsBy = (reach: (name: string) => Promise<Share>) =>
    Promise.all(Object.keys(WRITES).map(async (next) => [next, await resultOf(owner, writer, reach, [first, next])]));

  const [remote, open] = await Promise.all([
    resultsBy((name) => writer.remote(name)),
    resultsBy((name) => writer.open(name)),
  ]);

  expect(remote).toEqual(open);
});

test.for(['spreadToNewKey', 'jsonToNewKey'])('%s does the same in a range that has no entry yet', async (write) => {
  const [owner, writer] = [await cluster.connect(), await cluster.connect()];
  const ranges = [{ collection: 'calls', from: 'x' }];

  expect(await resultOf(owner, writer, (name) => writer.open(name, { ranges }), [write])).toEqual(
    await resultOf(owner, writer, (name) => writer.open(name), [write]),
  );
});

test.for(['overwrite', 'overwriteInList', 'poll', 'delete'])(
  'a rebuilt record is refused before and after the %s that removes its original',
  async (removal) => {
    const hawser = await cluster.connect();
    const stored = { vessel: 'Ada', owner: 'Maersk' };
    const to = collectionsOf(await hawser.create(`removals/${removal}`));
    await hawser.transact(
      (tx) => (to.calls.put(tx, 'm', stored), to.jobs.append(tx, stored), to.plan.append(tx, 'm', stored)),
    );
    const steps = [(tx: Transaction) => WRITES[removal]!(tx, to), (tx: Transaction) => WRITES.rebuild!(tx, to)];

    for (const order of [steps, [...steps].reverse()])
      await expect(hawser.transact((tx) => order.forEach((step) => step(tx)))).rejects.toThrow("'owner'");
  },
);

test('a blind put under a key that its body draws commits in a share that is not open', async () => {
  const [owner, writer] = [await cluster.connect(), await cluster.connect()];
  const { calls } = collectionsOf(await owner.create('drawn'));
  await owner.transact((tx) => calls.put(tx, 'm', NEWER));
  const { shaped } = collectionsOf(await writer.remote('drawn'));
  let drawn = 0;

  await writer.transact((tx) => shaped.put(tx, `new ${++drawn}`, SPREAD));

  expect(await owner.fetch((now) => calls.get(now, `new ${drawn}`))).toMatchObject({ fee: NEWER.fee });
});

test('each of two guards on one field counts', async () => {
  const [owner, writer] = [await cluster.connect(), await cluster.connect()];
  const own = (await owner.create('guards')).map<{ state: string }>('boxes');
  await owner.transact((tx) => own.put(tx, 'a', { state: 'loaded' }));
  const far = (await writer.remote('guards')).map<{ state: string }>('boxes');

  for (const [hawser, boxes] of [[owner, own] as const, [writer, far] as const]) {
    for (const states of [
      ['loaded', 'new'],
      ['new', 'loaded'],
    ]) {
      const body = (tx: Transaction) => states.forEach((state) => boxes.update(tx, 'a', { onlyIf: { state } }));
      expect(await hawser.tryTransact(body)).toMatchObject({ reason: 'guardFailed' });
    }
  }
});
