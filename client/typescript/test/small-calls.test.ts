// Counts the bytes and the runs of small calls, which must not grow with the data or with the calls that wait.
import { expect, test } from 'vitest';
import { MappingError, type ReadContext, type Transaction } from '../src/index.js';
import { useCluster } from './support/cluster.js';
import { putSlot, ScriptedGateway } from './support/scripted-gateway.js';

const cluster = useCluster('plain');
const upTo = (count: number) => Array.from({ length: count }, (_, i) => i);

async function filled(name: string, size: number) {
  const [owner, [stranger, proxy]] = [await cluster.connect(), await cluster.connectByProxy()];
  await owner.create(name);
  const remote = await stranger.remote(name);
  const [numbers, jobs] = [remote.map<number>('numbers', 'integer'), remote.list<number>('jobs')];
  await owner.transact((tx) => upTo(size).forEach((i) => (numbers.put(tx, i, i), jobs.append(tx, `j${i}`, i))));
  const measure = async <T>(call: () => Promise<T>): Promise<[T, number]> => {
    const before = proxy.bytes.toProcess;
    return [await call(), proxy.bytes.toProcess - before];
  };
  return { owner, stranger, remote, numbers, jobs, measure };
}

test.each([1000, 20_000])('in %i entries, known keys take one round trip, and a slice takes two', async (size) => {
  const { stranger, numbers, jobs, measure } = await filled(`small/keys${size}`, size);
  const keys = upTo(500).map((i) => size - 1 - (i * size) / 500);
  let runs = 0;

  const [found, bytes] = await measure(() => stranger.fetch((now) => (runs++, numbers.getAll(now, [...keys, -1]))));
  expect([[...found], runs]).toEqual([keys.map((key) => [key, key]), 2]);
  expect(bytes).toBeLessThan(25_000);

  const [slice, sliceBytes] = await measure(() => stranger.fetch((now) => (runs++, jobs.slice(now, 10, 50))));
  expect([[...slice.values()], runs]).toEqual([upTo(60).slice(10), 2 + 3]);
  expect(sliceBytes).toBeLessThan(10_000);
});

test.each([1000, 20_000])('in %i entries, the history of one key brings only that', async (size) => {
  const { owner, stranger, remote, numbers, measure } = await filled(`small/history${size}`, size);
  await owner.transact((tx) => numbers.put(tx, 7, 70));

  const [values, bytes] = await measure(async () => {
    const seen = [];
    for await (const { changes } of stranger.history(remote.name, { collection: 'numbers', key: 7 }))
      seen.push(changes.map((change) => change.after()));
    return seen;
  });

  expect(values).toEqual([[7], [70]]);
  expect(bytes).toBeLessThan(10_000);
});

test('getAll sees the own writes, takes no other key for absent, and throws for the wrong type of key', async () => {
  const { stranger, remote, numbers } = await filled('small/mixed', 6000);

  const seen = await stranger.transact((tx) => {
    numbers.delete(tx, 1);
    numbers.put(tx, -1, 5);
    return [[...numbers.getAll(tx, [9, 1, -1, -2, 9])], numbers.get(tx, 4)];
  });

  expect(seen).toEqual([
    [
      [9, 9],
      [-1, 5],
    ],
    4,
  ]);
  expect((await stranger.fetch((now) => numbers.getAll(now, upTo(7000)))).size).toBe(5999);
  await expect(stranger.fetch((now) => remote.map('numbers').getAll(now, ['3', '4']))).rejects.toThrow(MappingError);
});

test('getAll of busy keys reads them at one time, in a fetch and in a transaction', async () => {
  const { owner, stranger, numbers } = await filled('small/busy', 300);
  const sum = (context: ReadContext) => [...numbers.getAll(context, upTo(300)).values()].reduce((a, b) => a + b);
  const shift = (tx: Transaction, key: number, by: number) => numbers.put(tx, key, numbers.require(tx, key) + by);
  let isOver = false;
  const writing = (async () => {
    for (let i = 0; !isOver; i++) await owner.transact((tx) => (shift(tx, i % 100, 1), shift(tx, 299 - (i % 7), -1)));
  })();

  for (let round = 0; round < 20; round++) {
    expect(await stranger.fetch(sum)).toBe(44_850);
    expect(await stranger.transact((tx) => (numbers.put(tx, -1, round), sum(tx)))).toBe(44_850);
  }
  isOver = true;
  await writing;
});

test('a slice is a part of the entries in every context', async () => {
  const { owner, stranger, jobs } = await filled('small/slices', 300);
  for (const [round, from] of [0, 1, 150, 299, 300, 400].entries()) {
    for (const count of [0, 1, 77, Infinity]) {
      const compare = (context: ReadContext) =>
        expect([...jobs.slice(context, from, count)]).toEqual([...jobs.entries(context)].slice(from, from + count));
      compare(owner.snapshot());
      await stranger.fetch(compare);
      await (round % 2 ? owner : stranger).transact((tx) => (jobs.moveBefore(tx, 'j5', `j${from}`), compare(tx)));
    }
  }
  expect(() => jobs.slice(owner.snapshot(), -1, 5)).toThrow(RangeError);
});

test.each([20, 400])('with %i takers, each job takes a few runs', async (takers) => {
  const [hawser, other] = [await cluster.connect(), await cluster.connect()];
  const jobs = (await hawser.create(`small/takers${takers}`)).queue<number>('jobs');
  await other.open(jobs.share);
  let [runs, taken] = [0, 0];
  const calls = upTo(takers).map(() => hawser.transact((tx) => (runs++, jobs.take(tx))).finally(() => taken++));
  await expect.poll(() => runs).toBe(takers);

  for (const job of upTo(10)) {
    await other.transact((tx) => jobs.append(tx, job));
    await expect.poll(() => taken, { interval: 5 }).toBe(job + 1);
  }
  expect(runs - takers).toBeLessThan(100);

  await other.transact((tx) => upTo(takers - 10).forEach((job) => jobs.append(tx, 10 + job)));
  expect((await Promise.all(calls)).sort((a, b) => a - b)).toEqual(upTo(takers));
});

test('calls that wait for one flag, and write elsewhere, all commit', async () => {
  const hawser = await cluster.connect();
  const flags = (await hawser.create('small/flag')).map<number>('flags');
  const calls = upTo(50).map((i) =>
    hawser.transact((tx) => (flags.has(tx, 'go') ? flags.put(tx, `k${i}`, i) : tx.awaitChange())),
  );

  await hawser.transact((tx) => flags.put(tx, 'go', 1));

  await Promise.all(calls);
  expect(flags.size(hawser.snapshot())).toBe(51);
});

// In real time the view may stand still for a second, and then only a few calls go at once.
test('they all go on from one snapshot, before any is answered', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  for (const i of upTo(50))
    void hawser.tryTransact((tx) => (yard.has(tx, 'go') ? yard.put(tx, `k${i}`, 'done') : tx.awaitChange()));
  await gateway.pulse();
  expect(gateway.sent('submit')).toEqual([]);

  await gateway.entry(1, 150, putSlot('go', 'now'));
  await gateway.endFrame(200);

  expect(gateway.sent('submit').map(({ snapshot }) => snapshot)).toEqual(Array(50).fill(200));
});
