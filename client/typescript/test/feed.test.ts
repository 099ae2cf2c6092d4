import { expect, test } from 'vitest';
import type { Requests } from '../src/connection/requests.js';
import { Feed } from '../src/feed.js';
import type { FeedCommit } from '../src/index.js';
import { endOfTime, LAST_PART } from '../src/wire/history.js';
import type { Incoming } from '../src/wire/to-process.js';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('plain');

async function untilNow(feed: Feed): Promise<FeedCommit[]> {
  const commits = [];
  for await (const batch of feed) {
    commits.push(...batch.commits);
    if (batch.isCaughtUp) break;
  }
  return commits;
}

const shown = ({ changes }: FeedCommit) =>
  changes.map((one) => [one.share, one.kind, one.key, one.before(), one.after()]);

test('a consumer gets whole commits with their values, and resumes where it has acknowledged', async () => {
  const [planner, billing] = [await cluster.connect(), await cluster.connect()];
  const [a, b, other] = await planner.create(['fed/a', 'fed/b', 'unfed']);
  const slots = a!.map<{ box: string; kg: number }>('slots');
  await planner.transact((tx) => slots.put(tx, 'r1', { box: 'MSKU1', kg: 5 }));
  await planner.transact((tx) => other!.counter('moves').add(tx, 1));
  const outcome = await planner.tryTransact(
    (tx) => {
      slots.put(tx, 'r1', { ...slots.get(tx, 'r1')!, kg: 6 });
      b!.counter('moves').add(tx, 2);
      b!.set('seen').add(tx, 'MSKU1');
      other!.counter('moves').add(tx, 1);
    },
    { label: 'weigh' },
  );
  await planner.delete('fed/a');

  const feed = await billing.feed('billing', 'fed/*');
  const [first, second, deletion] = await untilNow(feed);
  expect(shown(first!)).toEqual([['fed/a', 'map', 'r1', undefined, { box: 'MSKU1', kg: 5 }]]);
  expect(shown(second!).sort()).toEqual([
    ['fed/a', 'map', 'r1', { box: 'MSKU1', kg: 5 }, { box: 'MSKU1', kg: 6 }],
    ['fed/b', 'counter', '', 0, 2],
    ['fed/b', 'set', 'MSKU1', undefined, true],
  ]);
  expect(outcome).toMatchObject({ id: second!.id, time: second!.time });
  expect(second).toMatchObject({ identity: 'anonymous', label: 'weigh' });
  expect(deletion).toMatchObject({ changes: [], deletedShares: ['fed/a'] });

  await feed.acknowledge(first!.position);
  const resumed = await planner.feed('billing', 'fed/*');
  expect((await untilNow(resumed)).map(({ position }) => position)).toEqual([second!.position, deletion!.position]);
  resumed.seek(second!.position);
  expect(await untilNow(resumed)).toEqual([deletion]);

  expect(() => resumed.seek('12')).toThrow('not the position of a feed');
  await expect(billing.feed('billing', '*')).rejects.toThrow("reads 'fed/*'");
  expect(await billing.consumers()).toContainEqual(
    expect.objectContaining({ name: 'billing', position: first!.position }),
  );
  expect([await billing.removeConsumer('billing'), await billing.removeConsumer('billing')]).toEqual([true, false]);
  await expect(feed.acknowledge(feed.position)).rejects.toThrow('has been removed');
});

test('a commit that fills several pages comes whole', async () => {
  const hawser = await cluster.connect();
  const blobs = (await hawser.create('large-fed')).map<string>('blobs');
  await hawser.transact((tx) => blobs.put(tx, 'earlier', 'x'));
  const feed = await hawser.feed('large', 'large-fed', { start: 'now' });
  await hawser.transact((tx) => {
    for (let key = 0; key < 30; key++) blobs.put(tx, `${key}`, 'x'.repeat(100_000));
  });

  let commits: readonly FeedCommit[] = [];
  while (commits.length === 0) ({ commits } = await feed.next());
  expect(commits.map(({ changes }) => changes.length)).toEqual([30]);
});

test('positions name the history, which outlasts a recovery, and those of another are refused', () => {
  const opened = { history: 1n, time: 5, consumers: [{ position: { commit: endOfTime(5), part: LAST_PART } }] };
  const feed = new Feed({} as Requests, 1_000, opened as unknown as Incoming<'consumers'>);

  expect(feed.position).toBe(`0000000000000001-${endOfTime(5)}`);
  expect(() => feed.seek(`0000000000000002-${endOfTime(5)}`)).toThrow('restored from a backup');
});
