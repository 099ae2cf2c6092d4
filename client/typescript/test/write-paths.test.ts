import { expect, test } from 'vitest';
import {
  Decimal,
  field,
  type Hawser,
  Instant,
  MappingError,
  Opaque,
  type Shape,
  type Share,
  type Transaction,
} from '../src/index.js';
import { OUTDATED } from '../src/values/marks.js';
import { useCluster } from './support/cluster.js';

// An old program makes each write, and each pair of writes, on what a newer one has stored.
const cluster = useCluster('plain');

const NEWER = { vessel: 'Ada', fee: new Decimal('12.50'), eta: new Instant(5), lifts: new Opaque(Uint8Array.of(0)) };
const SHAPE: Shape<unknown> = { vessel: 'string', fee: 'number', eta: 'instant', lifts: 'any' };
const OLDER = { vessel: 'string' } as const;
const SPREAD = { vessel: 'Bea', fee: 12.5, eta: NEWER.eta, lifts: null };
const BY_JSON = `${NEWER.eta}`;

function collectionsOf(share: Share) {
  const [calls, jobs, plan] = [share.map('calls'), share.queue('jobs'), share.list('plan')];
  return {
    calls: calls.withShape('any'),
    jobs: jobs.withShape('any'),
    plan: plan.withShape('any'),
    shaped: calls.withShape(SHAPE),
    archive: share.map('archive').withShape(OLDER),
    older: { calls: calls.withShape(OLDER), jobs: jobs.withShape(OLDER), plan: plan.withShape(OLDER) },
    times: { map: share.map('times'), queue: share.queue('times'), list: share.list('times') },
  };
}

const WRITES: Record<string, (tx: Transaction, to: ReturnType<typeof collectionsOf>) => unknown> = {
  nothing: () => {},
  spread: (tx, { shaped }) => shaped.put(tx, 'm', SPREAD),
  spreadToNewKey: (tx, { shaped }) => shaped.put(tx, 'z', SPREAD),
  json: (tx, { times }) => times.map.put(tx, 'm', BY_JSON),
  jsonToNewKey: (tx, { times }) => times.map.put(tx, 'z', BY_JSON),
  update: (tx, { shaped }) => shaped.update(tx, 'm', { set: { fee: 0.25 } }),
  compute: (tx, { shaped }) => shaped.update(tx, 'm', { set: { fee: field('lifts').orElse(0.25) } }),
  updateByJson: (tx, { shaped }) => shaped.update(tx, 'm', { set: { eta: BY_JSON } }),
  overwrite: (tx, { shaped }) => shaped.overwrite(tx, 'm', { fee: 1.5 }),
  delete: (tx, { shaped }) => shaped.delete(tx, 'm'),
  deleteAsOlder: (tx, { older }) => older.calls.delete(tx, 'm'),
  discard: (tx, { older }) => older.calls.discard(tx, 'm'),
  overwriteAsOlder: (tx, { older }) => older.calls.overwrite(tx, 'm', { vessel: 'Bea' }),
  rebuild: (tx, { archive }) => archive.put(tx, 'm', { vessel: 'Ada' }),
  append: (tx, { jobs }) => jobs.withShape(SHAPE).append(tx, SPREAD),
  appendByJson: (tx, { times }) => times.queue.append(tx, BY_JSON),
  poll: (tx, { older }) => older.jobs.poll(tx),
  insertByJson: (tx, { times }) => times.list.append(tx, 'z', BY_JSON),
  overwriteInList: (tx, { older }) => older.plan.overwrite(tx, 'm', { vessel: 'Bea' }),
};

let shares = 0;

/** Returns what is stored afterwards, or the name of the error. */
async function resultOf(owner: Hawser, writer: Hawser, reach: (name: string) => Promise<Share>, names: string[]) {
  const share = await owner.create(`paths/${shares++}`);
  const { calls, jobs, plan, archive, times } = collectionsOf(share);
  await owner.transact((tx) => {
    for (const [map, queue, list, value] of [
      [calls, jobs, plan, NEWER],
      [times.map, times.queue, times.list, NEWER.eta],
    ] as const) {
      map.put(tx, 'm', value);
      queue.append(tx, value);
      list.append(tx, 'm', value);
    }
  });
  const reached = await reach(share.name);
  OUTDATED.clear();
  try {
    await writer.transact((tx) => names.forEach((name) => WRITES[name]!(tx, collectionsOf(reached))));
    return await owner.fetch((now) => [
      calls.scan(now),
      jobs.values(now),
      plan.entries(now),
      archive.withShape('any').scan(now),
      times.map.scan(now),
    ]);
  } catch (failure) {
    return (failure as Error).name;
  } finally {
    for (const handle of [share, reached]) handle.close();
  }
}

// journal/bugs/a-typescript-put-to-an-unopened-share-changes-types.md
test.for(Object.keys(WRITES))('%s, and then any write, does the same in a share that is not open', async (first) => {
  const [owner, writer] = [await cluster.connect(), await cluster.connect()];

  // They run one by one, since what one meets would outdate the shapes of all.
  for (const next of Object.keys(WRITES)) {
    const remote = await resultOf(owner, writer, (name) => writer.remote(name), [first, next]);
    expect(remote, next).toEqual(await resultOf(owner, writer, (name) => writer.open(name), [first, next]));
  }
});

test.for(['spreadToNewKey', 'jsonToNewKey'])('%s does the same in a range that has no entry yet', async (write) => {
  const [owner, writer] = [await cluster.connect(), await cluster.connect()];
  const ranges = ['calls', 'times'].map((collection) => ({ collection, from: 'x' }));

  expect(await resultOf(owner, writer, (name) => writer.open(name, { ranges }), [write])).toEqual(
    await resultOf(owner, writer, (name) => writer.open(name), [write]),
  );
});

test.for(['overwriteAsOlder', 'overwriteInList', 'poll', 'deleteAsOlder', 'discard'])(
  'a rebuilt record is refused before and after the %s that removes its original',
  async (removal) => {
    const hawser = await cluster.connect();
    const stored = { vessel: 'Ada', owner: 'Maersk' };
    const to = collectionsOf(await hawser.create(`removals/${removal}`));
    await hawser.transact(
      (tx) => (to.calls.put(tx, 'm', stored), to.jobs.append(tx, stored), to.plan.append(tx, 'm', stored)),
    );
    const steps = [(tx: Transaction) => WRITES[removal]!(tx, to), (tx: Transaction) => WRITES.rebuild!(tx, to)];

    for (const order of [steps, [...steps].reverse()]) {
      OUTDATED.clear();
      await expect(hawser.transact((tx) => order.forEach((step) => step(tx)))).rejects.toThrow(MappingError);
    }
  },
);

test('a blind put under a key that its body draws commits in a share that is not open', async () => {
  const [owner, writer] = [await cluster.connect(), await cluster.connect()];
  const { calls } = collectionsOf(await owner.create('drawn'));
  await owner.transact((tx) => calls.put(tx, 'm', NEWER));
  const { shaped } = collectionsOf(await writer.remote('drawn'));
  let drawn = 0;

  await writer.transact((tx) => shaped.put(tx, `new ${++drawn}`, SPREAD));

  expect(await owner.fetch((now) => calls.get(now, `new ${drawn}`))).toMatchObject({ fee: new Decimal('12.5') });
});

test('each of two guards on one field counts', async () => {
  const [owner, writer] = [await cluster.connect(), await cluster.connect()];
  const own = (await owner.create('guards')).map('boxes').withShape({ state: 'string' });
  await owner.transact((tx) => own.put(tx, 'a', { state: 'loaded' }));
  const far = (await writer.remote('guards')).map('boxes').withShape({ state: 'string' });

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
