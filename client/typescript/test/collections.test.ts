import { expect, expectTypeOf, onTestFinished, test } from 'vitest';
import { Decimal, follow, Instant, Opaque, type ReadContext, type Ref, type Transaction, Uuid } from '../src/index.js';
import { OUTDATED } from '../src/values/marks.js';
import { encodeObject } from '../src/values/objects.js';
import { useCluster } from './support/cluster.js';
import { putSlot } from './support/scripted-gateway.js';

const cluster = useCluster('plain');

async function start(name: string) {
  const hawser = await cluster.connect();
  return { hawser, share: await hawser.create(name) };
}

test('Java and TypeScript read what the other has written', async () => {
  await cluster.ask('write-cargo');
  const { hawser, share } = await start('cargo');
  const items = share.map<{ weightKg: number; next: Ref }>('items', 'integer').withShape('any');
  const item = items.require(hawser.snapshot(), -1);
  expect(item).toEqual({
    name: 'Å ⚓',
    weightKg: 21_000,
    fraction: 0.25,
    huge: 2n ** 63n - 1n,
    id: new Uuid('123e4567-e89b-12d3-a456-426614174000'),
    at: new Instant(1_800_000_000, 5),
    price: new Decimal('12.50'),
    tags: new Set(['cold', 'dry']),
    seals: new Map([['door', { issuer: 'customs', serial: 7 }]]),
    notes: null,
    next: items.ref(300),
  });

  await hawser.transact((tx) => {
    items.put(tx, -1, { ...items.require(tx, -1), weightKg: 22_000 });
    items.put(tx, 300, item);
    share.list<string>('route').insertBefore(tx, 'b', 'a', 'Aarhus');
    share.queue<string>('log').append(tx, 'from TypeScript');
    share.counter('count').add(tx, 2);
  });

  expect(follow(hawser.snapshot(), item.next)).toMatchObject({ weightKg: 21_000 });
  expect(await cluster.ask('check-cargo')).toBe('[true, true, {a=Aarhus, b=Bergen}, [from Java, from TypeScript], 42]');
});

test('both clients share sealed types, and keys that are records', async () => {
  await cluster.ask('write-jobs');
  const { hawser, share } = await start('cargo');
  type Job = { $type: 'Lift'; box: string } | { $type: 'Pause'; minutes: number };
  const jobs = share
    .map<Job, [day: string, crane: number]>('jobs', 'tuple')
    .withShape({ $type: { Lift: { box: 'string' }, Pause: { minutes: 'number' } } });
  expect([...jobs.scan(hawser.snapshot())]).toEqual([[['2027-01-05', 300], { $type: 'Lift', box: 'X' }]]);

  await hawser.transact((tx) => jobs.put(tx, ['2027-01-05', 300], { $type: 'Pause', minutes: 5 }));

  expect(jobs.values(hawser.snapshot())).toEqual([{ $type: 'Pause', minutes: 5 }]);
  expect(await cluster.ask('check-jobs')).toBe('{Shift[day=2027-01-05, crane=300]=Pause[minutes=5]}');
});

test('a put that lacks a stored field is refused, and one that names it with null removes it', async () => {
  const { hawser, share } = await start('versions');
  const newer = share
    .map<{ status: string; seal: string; note: string }>('boxes')
    .withShape({ status: 'string', seal: 'string', note: 'string' });
  const older = share
    .map<{ status: string; note?: string | null }>('boxes')
    .withShape({ status: 'string', note: 'string?' });
  await hawser.transact((tx) => newer.put(tx, 'a', { status: 'in', seal: 'S1', note: 'dented' }));

  await expect(hawser.transact((tx) => older.put(tx, 'a', { status: 'out', note: null }))).rejects.toThrow("'seal'");
  onTestFinished(() => OUTDATED.clear());
  await hawser.transact((tx) => older.put(tx, 'a', { ...older.require(tx, 'a'), status: 'out', note: null }));

  expect(newer.get(hawser.snapshot(), 'a')).toEqual({ status: 'out', seal: 'S1' });
});

test('a record replaces a plain value, also one that arrives after its snapshot', async () => {
  const { hawser, share } = await start('plain');
  const [texts, slots] = [share.map('slots'), share.map('slots').withShape({ box: 'string' })];
  await hawser.transact((tx) => texts.put(tx, 'a', 'empty'));

  await Promise.all([
    hawser.transact((tx) => texts.put(tx, 'b', 'empty')),
    hawser.transact((tx) => ['a', 'b'].forEach((key) => slots.put(tx, key, { box: 'X' }))),
  ]);

  expect(slots.values(hawser.snapshot())).toEqual([{ box: 'X' }, { box: 'X' }]);
});

test('a record that 0.2.0 has put beside a plain value is read and updated as a record', async () => {
  const { hawser, share } = await start('migrated');
  const slots = share.map<{ box: string }>('slots').withShape({ box: 'string' });
  const object = Uint8Array.of(...encodeObject('X'), ...encodeObject({ box: 'X' }));
  await hawser.transact((tx) => tx.writer('migrated').write({ ...putSlot('a', 'X'), kind: 'put', object }));

  await hawser.transact((tx) => slots.update(tx, 'a', { set: { box: 'Y' }, onlyIf: { box: 'X' } }));

  expect(slots.get(hawser.snapshot(), 'a')).toEqual({ box: 'Y' });
});

test('a record may have a field with the empty name', async () => {
  const { hawser, share } = await start('nameless');
  const counts = share
    .map<Record<string, number | null>>('counts')
    .withShape({ '': 'number?', a: 'number?', b: 'number?' });
  const steps: [Record<string, number | null>, object][] = [
    [
      { '': 3, a: 1 },
      { '': 3, a: 1 },
    ],
    [{ '': 3, a: null }, { '': 3 }],
    [{ '': null, b: 2 }, { b: 2 }],
  ];
  for (const [edit, result] of steps) {
    await hawser.transact((tx) => counts.put(tx, 'k', edit));
    expect(counts.get(hawser.snapshot(), 'k')).toEqual(result);
  }
});

test('a field that is deleted from a record that was read is gone once that is put', async () => {
  const { hawser, share } = await start('deleting');
  const boxes = share.map<{ status: string; note?: string }>('boxes').withShape({ status: 'string', note: 'string?' });
  await hawser.transact((tx) => boxes.put(tx, 'a', { status: 'in', note: 'dented' }));

  await hawser.transact((tx) => {
    const box = boxes.require(tx, 'a');
    delete box.note;
    boxes.put(tx, 'a', box);
  });

  expect(boxes.get(hawser.snapshot(), 'a')).toEqual({ status: 'in' });
});

test('a nested transaction fails with the outer one, on any connection and even if the error is swallowed', async () => {
  const { hawser, share } = await start('nested');
  const other = (await start('nested')).hawser;
  const count = share.counter('count');
  const add = (tx: Transaction) => count.add(tx, 1);

  await expect(hawser.transact((tx) => (add(tx), void hawser.transact(add)))).rejects.toThrow('cannot be nested');
  const swallowing = (tx: Transaction) => {
    add(tx);
    expect(() => other.tryTransact(add)).toThrow('cannot be nested');
  };
  await expect(hawser.transact(swallowing)).rejects.toThrow(/^Transactions cannot be nested/);

  expect(await hawser.transact((tx) => count.get(tx))).toBe(0);
});

test('wrong keys and damaged objects give errors that name the key', async () => {
  const { hawser, share } = await start('errors');
  const boxes = share.map<unknown>('boxes').withShape('any');
  const cutShortFloat = new Opaque(Uint8Array.of(4, 1));
  await hawser.transact((tx) => (boxes.put(tx, 'a', { weight: cutShortFloat }), boxes.put(tx, 'b', 'sound')));
  const now = hawser.snapshot();

  expect(() => boxes.values(now)).toThrow('Cannot read errors:boxes/a');
  expect(boxes.get(now, 'b')).toBe('sound');
  expect(() => share.map('boxes', 'integer').size(now)).toThrow(/boxes\/a.*opened with integer keys, but holds string/);
  expect(() => boxes.get(now, undefined as never)).toThrow('The key undefined is no string');
  expect(() => boxes.get(now, '\ud800')).toThrow('not well-formed');
});

test('maps and sets are in the order of their keys, with the writes of the transaction that reads them', async () => {
  const { hawser, share } = await start('order');
  const [jobs, bays] = [share.map<string>('jobs', 'integer'), share.set('bays', 'integer')];
  await hawser.transact((tx) => [256, -1, 7, -300].forEach((key) => (jobs.put(tx, key, `#${key}`), bays.add(tx, key))));

  const scanned = await hawser.transact((tx) => {
    jobs.delete(tx, -1);
    jobs.moveTo(tx, 256, jobs, 8);
    bays.delete(tx, 7);
    return jobs.scan(tx, { from: -1, limit: 2 });
  });

  expect([...scanned]).toEqual([
    [7, '#7'],
    [8, '#256'],
  ]);
  expect(bays.values(hawser.snapshot())).toEqual([-300, -1, 256]);
});

test('an update is checked by the leader, or here if the transaction has written the key', async () => {
  const { hawser, share } = await start('updates');
  const boxes = share.map<{ status: string }>('boxes').withShape({ status: 'string' });
  const lift = (tx: Transaction) => boxes.update(tx, 'a', { set: { status: 'lifted' }, onlyIf: { status: 'in' } });
  const guardFailed = { status: 'aborted', reason: 'guardFailed', conflict: { share: 'updates', key: 'boxes/a' } };

  expect(await hawser.tryTransact(lift)).toMatchObject(guardFailed);
  expect(await hawser.tryTransact((tx) => (boxes.put(tx, 'a', { status: 'out' }), lift(tx)))).toMatchObject(
    guardFailed,
  );
  await hawser.transact((tx) => (boxes.put(tx, 'a', { status: 'in' }), lift(tx)));

  expect(boxes.get(hawser.snapshot(), 'a')).toEqual({ status: 'lifted' });
});

test('a guard for null holds for a null that Java has stored', async () => {
  const { hawser, share } = await start('stored-nulls');
  const boxes = share.map<{ status: string; seals: unknown }>('boxes').withShape({ status: 'string', seals: 'any' });
  await hawser.transact((tx) => boxes.put(tx, 'a', { status: 'in', seals: new Opaque(Uint8Array.of(0)) }));
  const lift = (tx: Transaction) => boxes.update(tx, 'a', { set: { status: 'lifted' }, onlyIf: { seals: null } });

  await hawser.transact((tx) => (lift(tx), lift(tx)));

  expect(structuredClone(boxes.get(hawser.snapshot(), 'a'))).toEqual({ status: 'lifted', seals: null });
});

test('a guard on a nested record or list holds whether or not a null is stored in it', async () => {
  const { hawser, share } = await start('nested-nulls');
  const boxes = share
    .map<{ status: string; seal: unknown; seals: unknown }>('boxes')
    .withShape({ status: 'string', seal: 'any', seals: 'any' });
  const seal = { id: 'a', tags: new Opaque(Uint8Array.of(0)) };
  await hawser.transact((tx) => boxes.put(tx, 'a', { status: 'in', seal, seals: [seal] }));
  const liftIf = async (onlyIf: object) =>
    (await hawser.tryTransact((tx) => boxes.update(tx, 'a', { set: { status: 'lifted' }, onlyIf }))).status;

  expect(await liftIf({ seal: { id: 'a' } })).toBe('committed');
  expect(await liftIf({ seal: { id: 'a', tags: null }, seals: [{ id: 'a' }] })).toBe('committed');
  expect(await liftIf({ seal: { id: 'b' } })).toBe('aborted');
  expect(await liftIf({ seals: [{ id: 'a', tags: [] }] })).toBe('aborted');
});

test('a zero that arithmetic has made negative is a zero like any other, and one that Java has stored is kept', async () => {
  const { hawser, share } = await start('zeros');
  const boxes = share.map<{ kg: unknown; note?: string }>('boxes').withShape({ kg: 'number', note: 'string?' });
  const javas = new Opaque(Uint8Array.of(4, 0x80, 0, 0, 0, 0, 0, 0, 0));
  await hawser.transact((tx) => (boxes.put(tx, 'a', { kg: Math.round(-0.3) }), boxes.put(tx, 'b', { kg: javas })));

  for (const key of ['a', 'b']) {
    await hawser.transact((tx) => boxes.update(tx, key, { set: { note: 'weighed' }, onlyIf: { kg: 0 } }));
    await hawser.transact((tx) => boxes.update(tx, key, { set: { note: 'again' }, onlyIf: { kg: -0 } }));
    await hawser.transact((tx) => boxes.put(tx, key, boxes.require(tx, key)));
    await hawser.transact((tx) => boxes.put(tx, key, { ...boxes.require(tx, key), note: 'edited' }));
  }

  expect(boxes.values(hawser.snapshot()).map(({ kg }) => kg)).toEqual([0, -0]);
});

test('a bounded counter admits exactly as many adds as fit, and none has to run again', async () => {
  const { hawser, share } = await start('counters');
  const busy = share.counter('busy').bounded(0, 9);

  const outcomes = await Promise.all(
    Array.from({ length: 20 }, () => hawser.tryTransact((tx) => (busy.add(tx, 1), busy.add(tx, 1)))),
  );

  expect(outcomes.filter((outcome) => outcome.status === 'committed' && outcome.runs === 1)).toHaveLength(4);
  expect(outcomes.filter((outcome) => outcome.status === 'aborted' && outcome.reason === 'outOfBounds')).toHaveLength(
    16,
  );
  await expect(hawser.transact((tx) => (busy.set(tx, 9), busy.add(tx, 1)))).rejects.toThrow('outOfBounds');
  expect(busy.get(hawser.snapshot())).toBe(8);
});

test('a counter does not wrap around', async () => {
  const { hawser, share } = await start('counters');
  const serials = share.counter('serials');
  await hawser.transact((tx) => serials.set(tx, 2n ** 63n - 1n));

  await expect(hawser.transact((tx) => serials.add(tx, 1))).rejects.toThrow('outOfBounds');
});

test('adds that each fit commit though their sum is beyond 64 bits', async () => {
  const { hawser, share } = await start('sums');
  const balance = share.counter('balance');
  await hawser.transact((tx) => balance.set(tx, -10));

  await hawser.transact((tx) => [2n ** 63n - 1n, 10].forEach((amount) => balance.add(tx, amount)));

  expect(balance.getBigInt(hawser.snapshot())).toBe(2n ** 63n - 1n);
});

test('waiting takers each get one value of a queue, and a transaction can poll its own append', async () => {
  const { hawser, share } = await start('queues');
  const queue = share.queue<number>('inbox');
  const takers = [0, 1, 2].map(() => hawser.transact((tx) => queue.take(tx)));

  const polled = await hawser.transact((tx) => {
    for (const value of [9, 0, 1, 2]) queue.append(tx, value);
    return queue.poll(tx);
  });

  expect(polled).toBe(9);
  expect((await Promise.all(takers)).sort()).toEqual([0, 1, 2]);
  expect(await hawser.tryTransact((tx) => queue.take(tx), { deadlineMs: 2000 })).toMatchObject({
    reason: 'nothingChanged',
  });
});

test('a transaction foresees the order that the leader gives a list', async () => {
  const { hawser, share } = await start('lists');
  const list = share.list<number>('jobs');
  const contents = (context: ReadContext) => [list.ids(context), [...list.entries(context)]];
  let seed = 1;
  const random = (bound: number) => (seed = (seed * 48271) % 0x7fffffff) % bound;
  const anyId = () => ['', 'a', 'b', 'c', 'Å', 'e'][random(6)]!;
  const freeId = (tx: Transaction, id = anyId()) => (list.remove(tx, id), id);
  const edits: ((tx: Transaction) => unknown)[] = [
    (tx) => list.append(tx, freeId(tx), seed),
    (tx) => list.insertBefore(tx, anyId(), freeId(tx), seed),
    (tx) => list.insertAfter(tx, anyId(), freeId(tx), seed),
    (tx) => list.moveBefore(tx, anyId(), anyId()),
    (tx) => list.moveAfter(tx, anyId(), anyId()),
    (tx) => list.replace(tx, anyId(), seed),
    (tx) => list.remove(tx, anyId()),
  ];

  for (let round = 0; round < 80; round++) {
    const foreseen = await hawser.transact((tx) => {
      for (let i = 0; i < 4; i++) edits[random(edits.length)]!(tx);
      return contents(tx);
    });
    expect(contents(hawser.snapshot())).toEqual(foreseen);
  }
});

test('a live query runs again only for what it has read', async () => {
  const { hawser, share } = await start('queries');
  const slots = share.map<string>('slots');
  const results: unknown[] = [];
  const stop = hawser.liveQuery(
    (now) => [...slots.scan(now, { from: 'a', to: 'c' }).keys()],
    (keys) => results.push(keys),
  );

  for (const key of ['b', 'x', 'a']) await hawser.transact((tx) => slots.put(tx, key, 'full'));
  await expect.poll(() => results).toEqual([[], ['b'], ['a', 'b']]);
  stop();
  await hawser.transact((tx) => slots.delete(tx, 'a'));
  expect(results).toHaveLength(3);
});

test('the keys of a map can be a union of strings, as for a Java enum', async () => {
  type Deck = 'UPPER' | 'LOWER';
  const { hawser, share } = await start('decks');
  const limits = share.map<number, Deck>('limits');
  await hawser.transact((tx) => limits.put(tx, 'UPPER', 40));

  const decks = limits.keys(hawser.snapshot());

  expect(decks).toEqual(['UPPER']);
  expectTypeOf(decks).toEqualTypeOf<Deck[]>();
  expectTypeOf(share.map('untyped').keys).returns.toEqualTypeOf<string[]>();
});
