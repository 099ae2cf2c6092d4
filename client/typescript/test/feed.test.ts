import { expect, test } from 'vitest';
import type { Requests } from '../src/connection/requests.js';
import { Feed } from '../src/feed.js';
import { ConsumerExistsError, type FeedCommit, NoSuchConsumerError } from '../src/index.js';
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
  const slots = a!.map<{ box: string; kg: number }>('slots').withShape({ box: 'string', kg: 'number' });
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
  await planner.delete('fed/a', (await planner.locate('fed/a')).id);

  await expect(billing.feed('billing', 'fed/*')).rejects.toThrow(NoSuchConsumerError);
  const feed = await billing.createFeed('billing', 'fed/*');
  await expect(planner.createFeed('billing', 'fed/*')).rejects.toThrow(ConsumerExistsError);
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
  await expect(billing.feed('billing', 'fed/*')).rejects.toThrow("--create billing 'fed/*'");
});

test('a consumer gets the collections that it names, and the notes of leases only then', async () => {
  const hawser = await cluster.connect();
  const share = await hawser.create('named');
  const crane = hawser.lease(share.map<string>('cranes'), 'QC1', { ttlMs: 60_000 });
  await hawser.transact((tx) => crane.acquire(tx, 'mine'));
  await hawser.transact((tx) => share.counter('moves').add(tx, 1));
  const collectionsIn = async (feed: Feed) =>
    (await untilNow(feed)).map(({ changes }) => changes.map(({ collection }) => collection).sort());

  expect(await collectionsIn(await hawser.createFeed('naming', 'named'))).toEqual([['cranes'], ['moves']]);
  expect(await collectionsIn((await hawser.feed('naming', 'named')).only('moves'))).toEqual([['moves']]);
  expect(await collectionsIn((await hawser.feed('naming', 'named')).only('*', '$leases'))).toEqual([
    ['$leases', 'cranes'],
    ['moves'],
  ]);
});

test('a commit that fills several pages comes whole', async () => {
  const hawser = await cluster.connect();
  const blobs = (await hawser.create('large-fed')).map<string>('blobs');
  await hawser.transact((tx) => blobs.put(tx, 'earlier', 'x'));
  const feed = await hawser.createFeed('large', 'large-fed', { start: 'now' });
  await hawser.transact((tx) => {
    for (let key = 0; key < 30; key++) blobs.put(tx, `${key}`, 'x'.repeat(100_000));
  });

  let commits: readonly FeedCommit[] = [];
  while (commits.length === 0) ({ commits } = await feed.next());
  expect(commits.map(({ changes }) => changes.length)).toEqual([30]);
});

test('positions name the history, which outlasts a recovery, and those of another are refused', () => {
  const opened = { history: 1n, time: 5, consumers: [{ position: { commit: endOfTime(5), part: LAST_PART } }] };
  const feed = new Feed({} as Requests, 1_000, opened as unknown as Incoming<'consumers'>, Symbol());

  expect(feed.position).toBe(`0000000000000001-${endOfTime(5)}`);
  expect(() => feed.seek(`0000000000000002-${endOfTime(5)}`)).toThrow('restored from a backup');
});

test('a restored consumer that seeks its old position is told where the new history begins', async () => {
  const position = { commit: '0'.repeat(64), part: LAST_PART };
  const opened = { history: 1n, time: 9, consumers: [{ name: 'billing', position }] };
  const ask = async ({ after }: { after: unknown }) => {
    expect(after).toEqual(position);
    return { kind: 'notRetained', wholeAfter: 7 };
  };
  const feed = new Feed({ ask } as unknown as Requests, 1_000, opened as unknown as Incoming<'consumers'>, Symbol());

  feed.seek(`0000000000000002-${endOfTime(5)}`);

  await expect(feed.next()).rejects.toMatchObject({ oldestPosition: `0000000000000001-${endOfTime(7)}` });
});

test('the past tells who changed a key, and what the shares held', async () => {
  const [planner, auditor] = [await cluster.connect(), await cluster.connect()];
  const [a, b, c] = await planner.create(['past/a', 'past/b', 'past/c']);
  const [slots, moves] = [a!.map<string>('slots', 'integer'), b!.counter('moves')];
  const pause = () => new Promise((resolve) => setTimeout(resolve, 50));
  const move = (label: string, slot: number, box: string) =>
    planner.transact(
      (tx) => {
        slots.put(tx, slot, box);
        moves.add(tx, 1);
        c!.counter('moves').add(tx, 1);
      },
      { label },
    );
  await move('first', 1, 'MSKU1');
  await pause();
  const noon = new Date();
  await pause();
  await move('other', 2, 'MSKU2');
  await move('second', 1, 'TGHU1');
  await planner.delete('past/c', (await planner.locate('past/c')).id);

  const then = await auditor.snapshotAt(noon, 'past/*');
  expect([slots.values(then), moves.get(then)]).toEqual([['MSKU1'], 1]);
  expect(then.unavailableShares).toEqual(['past/c']);
  expect(() => then.share('past/c')).toThrow('has been deleted');
  expect(auditor.snapshot().shares).toEqual([]);

  const commits = [];
  for await (const commit of auditor.history('past/*', { collection: 'slots', key: 1 })) commits.push(commit);
  expect(commits.map((commit) => [commit.label, ...shown(commit)])).toEqual([
    ['first', ['past/a', 'map', 1, undefined, 'MSKU1']],
    ['second', ['past/a', 'map', 1, 'MSKU1', 'TGHU1']],
  ]);
  expect(moves.get(await auditor.snapshotAt(commits[1]!.time - 1, 'past/b'))).toBe(2);
  const labels = [];
  for await (const { label } of auditor.history('past/a', { since: noon })) labels.push(label);
  expect(labels).toEqual(['other', 'second']);
  await expect(auditor.snapshotAt(Date.now(), 'past/a')).rejects.toThrow('pass a Date');
  await expect(auditor.snapshotAt(noon, 'past/none')).rejects.toThrow('past/none');
});

test('the position after a seek to a snapshot names the last commit before it', async () => {
  const hawser = await cluster.connect();
  const moves = (await hawser.create('sought')).counter('moves');
  const feed = await hawser.createFeed('seeker', 'sought');
  await hawser.transact((tx) => moves.add(tx, 1));
  const snapshot = hawser.snapshot();
  await hawser.transact((tx) => moves.add(tx, 1));

  const other = await cluster.connect();
  await other.open('sought');
  expect(() => feed.seekAfter(other.snapshot())).toThrow('another connection');
  expect(() => feed.seekAfter(snapshot.time as never)).toThrow('Pass the snapshot itself');
  const ofThePast = await feed.seekAfter(await hawser.snapshotAt(snapshot.time, 'sought'));
  const position = await feed.seekAfter(snapshot);

  expect(ofThePast).toBe(position);

  expect(position).toBe(feed.position);
  expect(position).not.toContain(endOfTime(snapshot.time));
  const resumed = await hawser.feed('seeker', 'sought');
  resumed.seek(position);
  expect((await untilNow(resumed)).flatMap(shown)).toEqual([['sought', 'counter', '', 1, 2]]);
});

// journal/bugs/a-note-stops-a-feeds-consumer.md
test.for(['$keys', '$imports'])("a consumer is not given the library's notes in %s", async (notes) => {
  const hawser = await cluster.connect();
  const share = await hawser.create(`noted/${notes.slice(1)}`);
  await hawser.transact((tx) => [notes, '$own', 'slots'].forEach((name) => share.map(name).put(tx, 'a', name)));

  const commits = await untilNow(await hawser.createFeed(notes.slice(1), share.name));

  expect(commits.flatMap(({ changes }) => changes.map((change) => change.after()))).toEqual(['$own', 'slots']);
});
