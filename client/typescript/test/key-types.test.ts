import { expect, test } from 'vitest';
import { follow, MappingError, RangeNotOpenError } from '../src/index.js';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('plain');

async function start(name: string, path: 'open' | 'remote') {
  const [owner, hawser] = [await cluster.connect(), await cluster.connect()];
  const integers = (await owner.create(`keys/${name}/${path}`)).map('jobs', 'integer');
  const share = await hawser[path](integers.share);
  return { owner, integers, hawser, share, strings: share.map('jobs') };
}

test.each(['open', 'remote'] as const)('a kept map is checked again after a refill: %s', async (path) => {
  const { owner, integers, hawser, share, strings } = await start('kept', path);
  await hawser.transact((tx) => strings.put(tx, '7', 'old'));
  await hawser.transact((tx) => strings.delete(tx, '7'));
  await owner.transact((tx) => integers.put(tx, 7, 'migrated'));
  await hawser[path](share.name);

  await expect(hawser.transact((tx) => strings.put(tx, '8', 'new'))).rejects.toThrow(MappingError);
  await expect(hawser.transact((tx) => strings.size(tx))).rejects.toThrow(MappingError);
  await expect(hawser.transact((tx) => follow(tx, strings.ref('7')))).rejects.toThrow(MappingError);
});

test.each(['open', 'remote'] as const)('one commit cannot fill a map with two types: %s', async (path) => {
  const { hawser, share, strings } = await start('both', path);

  const both = hawser.transact((tx) => {
    share.map('jobs', 'integer').put(tx, 7, 'one');
    strings.put(tx, '7', 'other');
  });

  await expect(both).rejects.toThrow(MappingError);
});

test.each(['open', 'remote'] as const)('nor can two commits at once: %s', async (path) => {
  const { owner, integers, hawser, strings } = await start('race', path);

  const results = await Promise.allSettled([
    owner.transact((tx) => integers.put(tx, 7, 'one')),
    hawser.transact((tx) => strings.put(tx, '7', 'other')),
  ]);

  expect(results.filter(({ status }) => status === 'rejected')).toMatchObject([{ reason: expect.any(MappingError) }]);
});

test('a live query runs again when the wrong key is removed, and a watcher is told of the wrong type', async () => {
  const { owner, integers, hawser, strings } = await start('query', 'open');
  const [told, sizes] = [[] as unknown[], [] as unknown[]];
  const outcomeOf = (read: () => unknown) => {
    try {
      return read();
    } catch (error) {
      return error;
    }
  };
  hawser.watch((_, changes) => told.push(outcomeOf(() => strings.changes(changes))));
  await owner.transact((tx) => integers.put(tx, 7, 'one'));
  await expect.poll(() => told, { timeout: 20_000 }).toContainEqual(expect.any(MappingError));

  hawser.liveQuery(
    (now) => outcomeOf(() => strings.size(now)),
    (size) => sizes.push(size),
  );
  await owner.transact((tx) => integers.delete(tx, 7));

  await expect.poll(() => sizes, { timeout: 20_000 }).toEqual([expect.any(MappingError), 0]);
});

test('an index of a map that is open in part throws even if that part has a match', async () => {
  const { owner, integers, hawser } = await start('index', 'remote');
  await owner.transact((tx) => integers.put(tx, 7, 'box'));
  const part = await hawser.open(integers.share, { ranges: [{ collection: 'jobs', from: 0, to: 9 }] });
  const index = part.map<string>('jobs', 'integer').index((job) => job);

  expect(() => index.findAny(hawser.snapshot(), 'box')).toThrow(RangeNotOpenError);
});
