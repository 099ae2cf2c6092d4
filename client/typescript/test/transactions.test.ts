import { runInNewContext } from 'node:vm';
import { expect, test } from 'vitest';
import { Hawser, NoSuchShareError, type SharedMap, ShareNotOpenError, type Transaction } from '../src/index.js';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('plain');

const numbersIn = async (hawser: Hawser, share: string) => (await hawser.create(share)).map<number>('numbers');

function increment(tx: Transaction, numbers: SharedMap<string, number>): number {
  const next = (numbers.get(tx, 'n') ?? 0) + 1;
  numbers.put(tx, 'n', next);
  return next;
}

test('300 increments of one object from three processes all commit, each on its own value', async () => {
  const processes = await Promise.all([0, 1, 2].map(() => cluster.connect()));
  const numbers = (await Promise.all(processes.map((hawser) => numbersIn(hawser, 'hot'))))[0]!;
  let runs = 0;

  const values = await Promise.all(
    Array.from({ length: 300 }, (_, i) => processes[i % 3]!.transact((tx) => (runs++, increment(tx, numbers)))),
  );

  expect(values.sort((a, b) => a - b)).toEqual(Array.from({ length: 300 }, (_, i) => i + 1));
  // Were every loser to run again after every commit, there would be 45,000 runs.
  expect(runs).toBeLessThan(5 * 300);
});

test('a stale scan runs again, so that nothing slips into a range that was read', async () => {
  const [[late, proxy], other] = [await cluster.connectByProxy(), await cluster.connect()];
  const [numbers] = [await numbersIn(late, 'phantom'), await numbersIn(other, 'phantom')];
  proxy.hold('toProcess');
  await other.transact((tx) => numbers.put(tx, 'first', 1));

  const outcome = late.tryTransact((tx) => numbers.size(tx) === 0 && numbers.put(tx, 'second', 2));
  proxy.heal();

  expect(await outcome).toMatchObject({ status: 'committed', value: false, runs: 2 });
});

test('cut off, a process reads its ageing snapshot and is refused, and later catches up', async () => {
  const [[hawser, proxy], other] = [await cluster.connectByProxy(), await cluster.connect()];
  const [numbers] = [await numbersIn(hawser, 'cut'), await numbersIn(other, 'cut')];
  await hawser.transact((tx) => increment(tx, numbers));
  const states: string[] = [];
  hawser.watchState((state) => states.push(state));

  proxy.hold('toProcess');
  await other.transact((tx) => increment(tx, numbers));
  const missedAt = performance.now();
  await expect.poll(() => states).toEqual(['disconnected']);
  const stalenessMs = performance.now() - missedAt;

  expect(hawser.snapshot().ageMs).toBeGreaterThanOrEqual(stalenessMs);
  expect(numbers.get(hawser.snapshot(), 'n')).toBe(1);
  expect(await hawser.tryTransact((tx) => increment(tx, numbers))).toMatchObject({
    status: 'refused',
    reason: 'unavailable',
  });

  proxy.heal();
  await expect.poll(() => numbers.get(hawser.snapshot(), 'n')).toBe(2);
  expect(states).toEqual(['disconnected', 'connected']);
});

test('a commit whose answer is lost is sent again, and applied once', async () => {
  const [[hawser, proxy], other] = [await cluster.connectByProxy(), await cluster.connect()];
  const [count] = [(await hawser.create('once')).counter('count'), await other.open('once')];

  proxy.hold('toProcess');
  const outcome = hawser.tryTransact((tx) => count.add(tx, 1));
  await expect.poll(() => count.get(other.snapshot())).toBe(1);
  proxy.cut();
  proxy.heal();

  expect(await outcome).toMatchObject({ status: 'committed', runs: 1 });
  expect(await other.transact((tx) => count.get(tx))).toBe(1);
});

test.for([
  { lost: 'toProcess', status: 'committed', count: 1 },
  { lost: 'toGateway', status: 'nothingWritten', count: 0 },
] as const)('an unknown outcome resolves to $status if what went $lost was lost', async ({ lost, status, count }) => {
  const [[hawser, proxy], other] = [await cluster.connectByProxy(), await cluster.connect()];
  const [counter] = [(await hawser.create(lost)).counter('count'), await other.open(lost)];
  const id = hawser.newTransactionId();

  proxy.hold(lost);
  expect(await hawser.tryTransact((tx) => counter.add(tx, 1), { id, deadlineMs: 300 })).toEqual({
    status: 'unknown',
    id,
  });
  await expect.poll(() => counter.get(other.snapshot())).toBe(count);
  expect(await other.resolve(id)).toMatchObject({ status });
  proxy.heal();

  expect(await hawser.resolve(id)).toMatchObject({ status });
  expect(await hawser.transact((tx) => counter.get(tx))).toBe(count);
});

test('a commit that only read is resolved as having written nothing, and not as aborted', async () => {
  const hawser = await cluster.connect();
  const counter = (await hawser.create('onlyRead')).counter('count');
  const id = hawser.newTransactionId();

  expect(await hawser.tryTransact((tx) => counter.get(tx), { id })).toMatchObject({ status: 'committed' });
  expect(await hawser.resolve(id)).toEqual({ status: 'nothingWritten' });
});

test('an id serves once, and not after it has been resolved', async () => {
  const hawser = await cluster.connect();
  const numbers = await numbersIn(hawser, 'ids');
  const [used, fenced] = [hawser.newTransactionId(), hawser.newTransactionId()];
  const run = (id: string) => hawser.tryTransact((tx) => increment(tx, numbers), { id });

  expect(await run(used)).toMatchObject({ status: 'committed' });
  expect(await run(used)).toMatchObject({ status: 'refused', reason: 'invalid' });
  expect(await hawser.resolve(fenced)).toEqual({ status: 'nothingWritten' });
  expect(await run(fenced)).toMatchObject({ status: 'aborted', reason: 'fenced' });
});

test('of the processes that use one id, exactly one commits', async () => {
  const processes = [await cluster.connect(), await cluster.connect(), await cluster.connect()];
  const counters = [];
  for (const hawser of processes) counters.push((await hawser.create('rivals')).counter('count'));
  const counter = counters[0]!;
  const run = (hawser: Hawser, id: string) => hawser.tryTransact((tx) => counter.add(tx, 1), { id });
  const [shared, handedOver] = [processes[0]!.newTransactionId(), processes[0]!.newTransactionId()];

  const outcomes = await Promise.all(processes.map((hawser) => run(hawser, shared)));
  expect(outcomes.map(({ status }) => status).sort()).toEqual(['committed', 'refused', 'refused']);
  expect(await run(processes[1]!, handedOver)).toMatchObject({ status: 'committed' });
  expect(await run(processes[0]!, handedOver)).toMatchObject({ status: 'refused', reason: 'invalid' });
  expect(await processes[0]!.transact((tx) => counter.get(tx))).toBe(2);
});

test('a body that throws, is async or writes too much leaves nothing behind', async () => {
  const hawser = await cluster.connect();
  const share = await hawser.create('mistakes');
  const numbers = share.map<number>('numbers');

  await expect(hawser.transact((tx) => (increment(tx, numbers), numbers.require(tx, 'x')))).rejects.toThrow(
    'no numbers/x',
  );
  await expect(hawser.transact(async (tx) => increment(tx, numbers))).rejects.toThrow('cannot be async');
  await expect(hawser.transact((tx) => share.map('big').put(tx, 'a', new Uint8Array(1 << 20)))).rejects.toThrow(
    '1 MiB',
  );

  expect(await hawser.transact((tx) => numbers.size(tx))).toBe(0);
});

test('a body that returns before it is done is rejected, whatever its kind of promise', async () => {
  const hawser = await cluster.connect();
  const numbers = await numbersIn(hawser, 'unfinished');
  const step = (tx: Transaction) => increment(tx, numbers);
  const foreign = runInNewContext('async (tx) => { step(tx); await 0; step(tx); }', { step });
  const generator = function* (tx: Transaction) {
    yield step(tx);
  };

  await expect(hawser.transact(foreign)).rejects.toThrow('cannot be async');
  await expect(hawser.transact(generator)).rejects.toThrow('cannot be a generator');

  expect(await hawser.transact((tx) => numbers.size(tx))).toBe(0);
});

test('half a surrogate pair is refused in values and in names, and harms nothing', async () => {
  const hawser = await cluster.connect();
  const share = await hawser.create('halves');
  const [half, complaint] = ['ship 🚢'.slice(0, 6), 'not well-formed'];

  for (const value of [half, { note: half }, { [half]: 1 }, [new Set([half])]])
    await expect(hawser.transact((tx) => share.map('notes').put(tx, 'a', value))).rejects.toThrow(complaint);
  expect(() => share.map(half)).toThrow(complaint);
  for (const request of [hawser.create, (name: string) => hawser.delete(name, 1), hawser.locate, hawser.list] as ((
    name: string,
  ) => unknown)[])
    await expect(request.call(hawser, half)).rejects.toThrow(complaint);

  const whole = (tx: Transaction) => share.map('notes').put(tx, 'a', 'ship 🚢');
  expect(() => hawser.transact(whole, { label: half })).toThrow(complaint);

  // A label is sent when a turn is asked for.
  await hawser.transact(whole, { label: '🚢'.repeat(32), longRunning: { bodyMs: 1, outline: whole } });
  expect(share.map('notes').get(hawser.snapshot(), 'a')).toBe('ship 🚢');
});

test('a label that is longer than in Java is refused, and not cut', async () => {
  const hawser = await cluster.connect();

  expect(() => hawser.transact(() => {}, { label: 'x'.repeat(65) })).toThrow('at most 64 characters');
});

test('a transaction with more items than a gateway takes is refused, and not sent', async () => {
  const hawser = await cluster.connect();
  const numbers = (await hawser.create('items')).set('numbers', 'integer');
  const deleting = (count: number) => (tx: Transaction) => {
    for (let i = 0; i < count; i++) numbers.delete(tx, i);
  };

  // The share counts as two more.
  for (const count of [250_000, 249_999])
    expect(await hawser.tryTransact(deleting(count))).toMatchObject({ status: 'refused', reason: 'tooLarge' });
});

test('names that no gateway would take fail their call alone', async () => {
  const hawser = await cluster.connect();
  await hawser.create('beside').then((share) => share.close());
  const [many, long] = [Array.from({ length: 250_001 }, (_, i) => `s${i}`), 'x'.repeat(40 << 20)];

  for (const call of [() => hawser.create(many), () => hawser.open(['beside', long]), () => hawser.list(long)])
    expect(await call().catch((failure) => failure.reason)).toBe('tooLarge');

  expect(await hawser.open('beside')).toMatchObject({ name: 'beside' });
});

test('connecting gives up on a token function that never answers', async () => {
  const connecting = Hawser.connect(cluster.addresses, { token: () => new Promise(() => {}), deadlineMs: 100 });

  await expect(connecting).rejects.toThrow('token has not answered');
}, 10_000);

test('a deadline may be endless', async () => {
  const hawser = await cluster.connect({ deadlineMs: Infinity });

  await hawser.create('endless');
  expect(await hawser.list('endless')).toEqual(['endless']);
});

test('shares open as a whole, close, and open again with what was missed', async () => {
  const [hawser, other] = [await cluster.connect(), await cluster.connect()];
  const numbers = await numbersIn(other, 'open/a');
  await expect(hawser.open(['open/a', 'open/missing'])).rejects.toThrow(NoSuchShareError);
  expect(hawser.snapshot().shares).toEqual([]);
  expect(await hawser.list('open/')).toEqual(['open/a']);

  const [share, second] = await Promise.all([hawser.open('open/a'), hawser.open('open/a')]);
  share.close();
  share.close();
  expect(hawser.snapshot().shares).toEqual(['open/a']);
  second.close();
  expect(() => numbers.size(hawser.snapshot())).toThrow(ShareNotOpenError);
  await other.transact((tx) => increment(tx, numbers));

  await hawser.open('open/a');
  expect(numbers.get(hawser.snapshot(), 'n')).toBe(1);
});

test('closing ends what is in progress, and refuses the rest', async () => {
  const [hawser, proxy] = await cluster.connectByProxy();
  const numbers = await numbersIn(hawser, 'closing');
  proxy.hold('toGateway');
  const sent = hawser.tryTransact((tx) => increment(tx, numbers));
  const waiting = hawser.tryTransact((tx) => numbers.get(tx, 'never') ?? tx.awaitChange());

  hawser.close();

  expect(await sent).toMatchObject({ status: 'unknown' });
  expect(await waiting).toMatchObject({ status: 'refused', reason: 'closed' });
  await expect(hawser.open('closing')).rejects.toMatchObject({ reason: 'closed' });
});

test('connecting to nothing says which gateway failed', async () => {
  await expect(Hawser.connect('127.0.0.1:1', { deadlineMs: 300 })).rejects.toThrow('127.0.0.1:1');
});
