import { expect, test, vi } from 'vitest';
import { KeyOccupiedError, OutcomeUnknownError, type Transaction } from '../src/index.js';
import { useCluster } from './support/cluster.js';

// Plain calls that could destroy data without a word.
const cluster = useCluster('plain');

async function start(name: string) {
  const [[hawser, proxy], other] = [await cluster.connectByProxy(), await cluster.connect()];
  const share = await hawser.create(name);
  await other.open(name);
  return { hawser, proxy, other, share, slots: share.map<string>('slots'), jobs: share.queue<string>('jobs') };
}

test('a move onto an occupied key throws, unless that is deleted first or is its own', async () => {
  const { hawser, slots } = await start('occupied');
  await hawser.transact((tx) => ['a', 'b'].forEach((key) => slots.put(tx, key, key.toUpperCase())));

  await hawser.transact((tx) => expect(() => slots.moveTo(tx, 'a', slots, 'b')).toThrow(KeyOccupiedError));
  expect(await hawser.transact((tx) => [slots.moveTo(tx, 'a', slots), slots.moveTo(tx, 'c', slots, 'b')])).toEqual([
    true,
    false,
  ]);
  expect(slots.values(hawser.snapshot())).toEqual(['A', 'B']);

  await hawser.transact((tx) => {
    slots.delete(tx, 'b');
    slots.moveTo(tx, 'a', slots, 'b');
  });
  expect([...slots.scan(hawser.snapshot())]).toEqual([['b', 'A']]);
});

test('so does one onto a key that is filled after its snapshot', async () => {
  const { hawser, proxy, other, slots } = await start('filled');
  await hawser.transact((tx) => slots.put(tx, 'a', 'A'));
  proxy.hold('toProcess');
  await other.transact((tx) => slots.put(tx, 'b', 'B'));

  const move = hawser.transact((tx) => slots.moveTo(tx, 'a', slots, 'b'));
  proxy.heal();

  await expect(move).rejects.toThrow('filled:slots/b is occupied');
  expect(await other.transact((tx) => slots.values(tx))).toEqual(['A', 'B']);
});

test('so does an insert of an id that its list has, also if that arrives after its snapshot', async () => {
  const { hawser, proxy, other, share } = await start('inserts');
  const list = share.list<string>('jobs');
  proxy.hold('toProcess');
  await other.transact((tx) => list.append(tx, 'a', 'first'));

  const insert = hawser.transact((tx) => list.insertBefore(tx, 'b', 'a', 'second'));
  proxy.heal();

  await expect(insert).rejects.toThrow(KeyOccupiedError);
  expect(await other.transact((tx) => list.get(tx, 'a'))).toBe('first');
});

test('a body that takes or reads a snapshot fails, even if it swallows the error, unless it asks for unchecked reads', async () => {
  const { hawser, other, slots } = await start('snapshots');
  await hawser.transact((tx) => slots.put(tx, 'a', 'A'));
  const earlier = hawser.snapshot();
  const byValue = slots.index((value) => value);
  const reads = [
    () => hawser.snapshot(),
    () => other.snapshot(),
    () => slots.get(earlier, 'a'),
    () => byValue.find(earlier, 'A'),
  ];

  for (const read of reads) {
    const body = (tx: Transaction) => {
      slots.delete(tx, 'a');
      expect(read).toThrow(TypeError);
    };
    await expect(hawser.transact(body)).rejects.toThrow(/^A body cannot (take|read) a snapshot/);
  }
  await hawser.transact((tx) => slots.put(tx, 'b', slots.require(earlier.unchecked(), 'a')));

  expect(slots.values(hawser.snapshot())).toEqual(['A', 'A']);
});

test('a take that is aborted, before or while it waits, leaves a later job in the queue', async () => {
  const { hawser, other, jobs } = await start('aborted');
  const [leaving, reason] = [new AbortController(), new Error('The worker has left.')];
  const body = vi.fn((tx: Transaction) => jobs.take(tx));
  const waiting = hawser.transact(body, { signal: leaving.signal });
  const behindToken = hawser.tryTransact(body, { signal: leaving.signal, after: Number.MAX_SAFE_INTEGER });
  await expect.poll(() => body).toHaveBeenCalled();

  leaving.abort(reason);

  const late = hawser.transact(body, { signal: leaving.signal });
  await Promise.all([waiting, behindToken, late].map((call) => expect(call).rejects.toBe(reason)));
  await other.transact((tx) => jobs.append(tx, 'job'));
  expect(await hawser.transact((tx) => jobs.values(tx))).toEqual(['job']);
  expect(body).toHaveBeenCalledOnce();
});

test('one that is aborted after it was sent gives its job', async () => {
  const { hawser, proxy, other, jobs } = await start('sent');
  await hawser.transact((tx) => jobs.append(tx, 'job'));
  const leaving = new AbortController();
  proxy.hold('toProcess');
  const taking = hawser.transact((tx) => jobs.take(tx), { signal: leaving.signal });
  await expect.poll(() => other.transact((tx) => jobs.size(tx))).toBe(0);

  leaving.abort();
  proxy.heal();

  expect(await taking).toBe('job');
});

test('and so does one whose outcome is unknown', async () => {
  const { hawser, proxy, other, jobs } = await start('unknown');
  await hawser.transact((tx) => jobs.append(tx, 'job'));
  proxy.hold('toProcess');
  const taking = hawser.transact((tx) => jobs.take(tx)).catch((failure: unknown) => failure);
  await expect.poll(() => other.transact((tx) => jobs.size(tx))).toBe(0);

  hawser.close();

  expect(await taking).toBeInstanceOf(OutcomeUnknownError);
  expect(await taking).toHaveProperty('value', 'job');
});
