import { setTimeout as sleep } from 'node:timers/promises';
import { expect, onTestFinished, test, vi } from 'vitest';
import { follow, MappingError, NoSuchShareError, Ref, ShareDeletedError } from '../src/index.js';
import { Fetcher } from '../src/remote/extracts.js';
import { Shortcuts } from '../src/shortcut/shortcuts.js';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('plain');

async function twoOn(name: string) {
  const [owner, stranger] = [await cluster.connect(), await cluster.connect()];
  return { owner, stranger, share: await owner.create(name), remote: await stranger.remote(name) };
}

test('pages are read in both directions, with the own writes on top', async () => {
  const { owner, stranger, share, remote } = await twoOn('remote/pages');
  await owner.transact((tx) => {
    for (let key = 0; key < 20_000; key++) share.map<number>('n', 'integer').put(tx, key, key);
  });
  const numbers = remote.map<number>('n', 'integer');

  const seen = await stranger.transact((tx) => {
    numbers.delete(tx, 11);
    numbers.delete(tx, 19_999);
    const pages = [numbers.scan(tx, { from: 10, limit: 3 }), numbers.scan(tx, { limit: 2, backwards: true })];
    return [...pages.map((page) => [...page.keys()]), numbers.size(tx)];
  });

  expect(seen).toEqual([[10, 12, 13], [19_998, 19_997], 19_998]);
  expect(await stranger.fetch((now) => [numbers.get(now, 11), numbers.get(now, 12)])).toEqual([undefined, 12]);
  expect(stranger.snapshot().shares).toEqual([]);
});

test('a read with the wrong type of key throws', async () => {
  const { owner, stranger, share, remote } = await twoOn('remote/types');
  await owner.transact((tx) => {
    share.map<number>('n', 'integer').put(tx, 7, 1);
    share.set('tags').add(tx, 'cold');
  });
  const wrong = remote.map<number>('n');

  await expect(stranger.fetch((now) => wrong.size(now))).rejects.toThrow(MappingError);
  await expect(stranger.transact((tx) => wrong.put(tx, '7', wrong.get(tx, '7') ?? 0))).rejects.toThrow(/n\/7/);
  await expect(stranger.fetch((now) => remote.set('tags', 'integer').has(now, 1))).rejects.toThrow(/tags\/cold/);
  expect(await stranger.fetch((now) => [remote.map('n', 'integer').has(now, 8), remote.map('none').size(now)])).toEqual(
    [false, 0],
  );
});

test('so does a blind write, also after one that found the map empty', async () => {
  const { owner, stranger, share, remote } = await twoOn('remote/blind');
  const wrong = remote.map<{ kg: number }>('n').withShape({ kg: 'number' });
  await stranger.transact((tx) => wrong.delete(tx, '7'));
  await owner.transact((tx) => {
    share.map('n', 'integer').withShape('any').put(tx, 7, { kg: 1 });
    share.set('tags').add(tx, 'cold');
  });

  await expect(stranger.transact((tx) => wrong.put(tx, '7', { kg: 2 }))).rejects.toThrow(/n\/7/);
  await expect(stranger.transact((tx) => wrong.delete(tx, '7'))).rejects.toThrow(/n\/7/);
  await expect(stranger.transact((tx) => wrong.update(tx, '7', { set: { kg: 2 } }))).rejects.toThrow(MappingError);
  await expect(stranger.transact((tx) => remote.set('tags', 'integer').add(tx, 1))).rejects.toThrow(/tags\/cold/);
});

test('many blind writes to a map ask once for the type of its keys', async () => {
  const { owner, stranger, share, remote } = await twoOn('remote/once');
  await owner.transact((tx) => share.map('n').put(tx, 'a', 1));

  let runs = 0;
  await stranger.transact((tx) => {
    runs++;
    for (const key of 'bcd') remote.map('n').put(tx, key, 2);
  });

  expect(runs).toBe(2);
});

test('a reference is followed into a share that is not open', async () => {
  const { owner, share } = await twoOn('remote/refs');
  await owner.transact((tx) => share.map<number>('weights').put(tx, 'a', 21_000));
  const [ref, third] = [share.map<number>('weights').ref('a'), await cluster.connect()];

  expect(await third.transact((tx) => follow(tx, ref))).toBe(21_000);
  expect(await third.fetch((now) => follow(now, ref))).toBe(21_000);
});

test('no increment is lost, and no read is torn, while the owner keeps writing', async () => {
  const { owner, stranger, share, remote } = await twoOn('remote/busy');
  const [own, far] = [share.map<number>('n'), remote.map<number>('n')];
  const gaps = new Set<number>();
  const add = async (hawser: typeof owner, map: typeof own) => {
    for (let i = 0; i < 40; i++) {
      await hawser.transact((tx) => {
        const [a, b] = [map.get(tx, 'a') ?? 0, map.get(tx, 'b') ?? 0];
        gaps.add(a - b);
        map.put(tx, 'a', a + 1);
        map.put(tx, 'b', b + 1);
      });
      gaps.add(await stranger.fetch((now) => far.require(now, 'a') - far.require(now, 'b')));
    }
  };

  await Promise.all([add(owner, own), add(owner, own), add(stranger, far)]);

  expect([...gaps]).toEqual([0]);
  expect(await stranger.fetch((now) => far.get(now, 'a'))).toBe(120);
});

test('a blind put does not destroy a field that its writer does not know', async () => {
  const { owner, stranger, share, remote } = await twoOn('remote/fields');
  await owner.transact((tx) => share.map('cargo').withShape('any').put(tx, 'a', { kg: 1, hazard: 'explosive' }));

  await expect(
    stranger.transact((tx) => remote.map('cargo').withShape({ kg: 'number' }).put(tx, 'a', { kg: 2 })),
  ).rejects.toThrow(/hazard/);
});

test('an append needs no copy, and ends with its share', async () => {
  const { owner, stranger, share, remote } = await twoOn('remote/events');
  const append = () => stranger.transact((tx) => remote.queue('events').append(tx, 'moved'));

  await append();
  expect(await owner.transact((tx) => share.queue('events').poll(tx))).toBe('moved');
  let runs = 0;
  const taken = stranger.transact((tx) => {
    runs = tx.run;
    return remote.queue('events').take(tx);
  });
  await expect.poll(() => runs).toBeGreaterThan(1);
  await append();
  expect(await taken).toBe('moved');

  await owner.delete('remote/events', (await owner.locate('remote/events')).id);
  await expect(append()).rejects.toThrow(ShareDeletedError);
  await expect(stranger.remote('remote/events')).rejects.toThrow(NoSuchShareError);
});

test('a unique index finds a container, and names it to a second writer', async () => {
  const [owner, stranger] = [await cluster.connect(), await cluster.connect()];
  const first = (await owner.create('indexed/1'))
    .map<{ number: string }>('slots', 'integer')
    .withShape({ number: 'string' });
  await owner.transact((tx) => first.put(tx, 7, { number: 'MSKU1' }));
  await owner.admin('create-index', {
    name: 'numbers',
    pattern: 'indexed/*',
    map: 'slots',
    field: 'number',
    unique: true,
  });

  const matches = await stranger.find('numbers', 'MSKU1');
  expect(matches).toMatchObject([{ share: 'indexed/1', map: 'slots', key: 7, value: { number: 'MSKU1' } }]);
  expect(await stranger.transact((tx) => follow(tx, matches[0]!.ref))).toEqual({ number: 'MSKU1' });
  await expect(stranger.find('numbers', 'MSKU1', { number: 'instant' })).rejects.toThrow(MappingError);
  expect(await stranger.find('numbers', 'MSKU2')).toEqual([]);
  await expect(stranger.find('nameless', 1)).rejects.toThrow(/no index/);

  const second = (await stranger.create('indexed/2')).map('slots').withShape({ number: 'string' });
  expect(await stranger.tryTransact((tx) => second.put(tx, 'a', { number: 'MSKU1' }))).toMatchObject({
    status: 'aborted',
    reason: 'duplicate',
    conflict: { share: 'indexed/1', key: 'slots/7' },
  });
});

// journal/bugs/a-take-beside-an-unopened-share-throws.md
test('a body waits for an open share after it has written to one that is not', async () => {
  const { stranger, remote } = await twoOn('remote/log');
  const jobs = (await stranger.create('remote/jobs')).queue<string>('jobs');
  let hasLooked = false;

  const taken = stranger.transact((tx) => {
    remote.counter('taken').add(tx, 1);
    hasLooked = true;
    return jobs.take(tx);
  });
  await expect.poll(() => hasLooked).toBe(true);
  await stranger.transact((tx) => jobs.append(tx, 'lift'));

  expect(await taken).toBe('lift');
});

test('a reference that an import has marked as dead leads to a deleted share', async () => {
  const { stranger, remote } = await twoOn('remote/marked');
  const { share, key } = remote.map('slots').ref('a');
  const marked = new Ref(share, key, Number.MAX_SAFE_INTEGER);

  await expect(stranger.transact((tx) => follow(tx, marked))).rejects.toThrow(ShareDeletedError);
});

// journal/bugs/a-dead-ref-hides-the-new-share-of-its-name.md
test('a body that has followed a dead reference can use the new share of that name', async () => {
  const { owner, stranger, remote } = await twoOn('remote/again');
  const dead = remote.map('slots').ref('a');
  await owner.delete('remote/again', (await owner.locate('remote/again')).id);
  await owner.create('remote/again');
  const slots = (await stranger.remote('remote/again')).map('slots');

  await stranger.transact((tx) => {
    try {
      follow(tx, dead);
    } catch (failure) {
      if (!(failure instanceof ShareDeletedError)) throw failure;
      slots.put(tx, 'a', 'box');
    }
  });

  expect(await stranger.fetch((now) => slots.get(now, 'a'))).toBe('box');
});

// journal/bugs/steady-appends-starve-a-fetch-of-the-queue.md
test('steady appends do not starve a fetch whose last answer always comes late', async () => {
  const MOST_APPENDS = 20;
  const { owner, stranger, share, remote } = await twoOn('remote/growing');
  await owner.create('remote/resting');
  const [quiet, busy] = [(await stranger.remote('remote/resting')).queue('work'), remote.queue('work')];
  const fetch = Fetcher.prototype.fetch;
  let appends = 0;
  let earlierAnswer: Promise<unknown> | undefined;
  // A leader paces large answers, so that commits come between a long queue's pages. Here the quiet queue stands for the earlier pages.
  const paced = vi.spyOn(Fetcher.prototype, 'fetch').mockImplementation(async function (this: Fetcher, need, ...rest) {
    if (need.share.name === 'remote/resting') return (earlierAnswer = fetch.call(this, need, ...rest));
    await earlierAnswer;
    if (appends < MOST_APPENDS) {
      await owner.transact((tx) => share.queue('work').append(tx, 'lift'));
      appends++;
    }
    return fetch.call(this, need, ...rest);
  });
  onTestFinished(() => paced.mockRestore());

  const size = await stranger.fetch((view) => quiet.size(view) + busy.size(view));

  expect(size, 'the fetch ends before the appends do').toBeLessThan(MOST_APPENDS);
});

/** Has the owner write a key just before it is first fetched, and passes all later fetches to the function. */
async function losingOnce(
  name: string,
  later: (fetch: () => ReturnType<Fetcher['fetch']>) => ReturnType<Fetcher['fetch']>,
) {
  const { owner, stranger, share, remote } = await twoOn(name);
  const keys = [...'abcdefgh'];
  await owner.transact((tx) => keys.forEach((key) => share.map('slots').put(tx, key, 0)));
  await stranger.transact((tx) => remote.counter('visits').add(tx, 1));
  const fetch = Fetcher.prototype.fetch;
  let hasLost = false;
  const spy = vi.spyOn(Fetcher.prototype, 'fetch').mockImplementation(async function (this: Fetcher, need, ...rest) {
    if (hasLost) return later(() => fetch.call(this, need, ...rest));
    hasLost = need.selection.from.endsWith('h');
    if (hasLost) await owner.transact((tx) => share.map('slots').put(tx, 'h', 1));
    return fetch.call(this, need, ...rest);
  });
  onTestFinished(() => spy.mockRestore());
  return (deadlineMs: number) =>
    stranger.tryTransact((tx) => keys.map((key) => remote.map('slots').get(tx, key)), { deadlineMs });
}

// journal/bugs/a-transaction-loses-once-for-each-unopened-key.md
test('a run that follows a loss fetches the keys of the last one together', async () => {
  let [underWay, most] = [0, 0];
  const readAll = await losingOnce('remote/again', (fetch) => {
    most = Math.max(most, ++underWay);
    return fetch().finally(() => underWay--);
  });

  expect(await readAll(60_000)).toMatchObject({ status: 'committed', value: [0, 0, 0, 0, 0, 0, 0, 1] });
  expect(most).toBe(8);
});

// journal/bugs/a-call-that-follows-a-pointer-starves.md
test('a call whose runs get no further asks for a turn that lasts through their fetches', async () => {
  const { owner, stranger, share, remote } = await twoOn('remote/pointer');
  await stranger.transact((tx) => remote.counter('visits').add(tx, 1));
  const asked = vi.spyOn(Shortcuts.prototype, 'ask');
  const fetch = Fetcher.prototype.fetch;
  const moving = new Set('abcde');
  const spy = vi.spyOn(Fetcher.prototype, 'fetch').mockImplementation(async function (this: Fetcher, need, ...rest) {
    const key = need.selection.from.slice(-1);
    if (moving.delete(key)) await Promise.all([owner.transact((tx) => share.map('slots').put(tx, key, 1)), sleep(110)]);
    return fetch.call(this, need, ...rest);
  });
  onTestFinished(() => [asked, spy].forEach((mock) => mock.mockRestore()));

  const batchOfRun = (run: number) => 'abcdef'[Math.min(run, 6) - 1]!;
  let runs = 0;
  await stranger.transact((tx) => remote.map('slots').get(tx, batchOfRun((runs = tx.run))));
  expect(runs).toBeGreaterThan(5);

  expect(asked.mock.lastCall![0].leaseMicros).toBeGreaterThan(200_000);
});

// journal/bugs/a-dead-group-is-reported-as-a-conflict.md
test('a call whose fetch is never answered is refused as unavailable, though it has lost before', async () => {
  const readAll = await losingOnce('remote/silent', () => new Promise(() => {}));

  expect(await readAll(4000)).toMatchObject({ status: 'refused', reason: 'unavailable' });
});
