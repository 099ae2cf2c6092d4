import { expect, expectTypeOf, test } from 'vitest';
import {
  atLeast,
  Decimal,
  Duration,
  field,
  greaterThan,
  Instant,
  lessThan,
  notEqualTo,
  type Transaction,
  type Update,
} from '../src/index.js';
import { decodeObject } from '../src/values/objects.js';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('plain');

interface Crane {
  nextFree: number;
  jobs: number;
  note?: string;
  waits?: number;
}

async function start(name: string) {
  const hawser = await cluster.connect();
  const share = await hawser.create(name);
  const cranes = share
    .map<Crane>('cranes')
    .withShape({ nextFree: 'number', jobs: 'integer', note: 'string?', waits: 'number?' });
  await hawser.transact((tx) => cranes.put(tx, 'QC1', { nextFree: 0, jobs: 0 }));
  return { hawser, share, cranes };
}

test('bookings of one crane get adjoining slots, as many as fit, and none runs again', async () => {
  const { hawser, cranes } = await start('bookings');
  const book = (tx: Transaction) =>
    cranes.update(tx, 'QC1', {
      max: { nextFree: 100 },
      add: { nextFree: 3, jobs: 1 },
      onlyIf: { jobs: lessThan(20).and(atLeast(0)) },
      returning: ['nextFree'],
    });

  const outcomes = await Promise.all(Array.from({ length: 30 }, () => hawser.tryTransact(book)));

  const booked = outcomes.flatMap((it) => (it.status === 'committed' && it.runs === 1 ? it.value.values : []));
  expectTypeOf(booked).toEqualTypeOf<{ nextFree: number }[]>();
  expect(booked.map(({ nextFree }) => nextFree).sort()).toEqual(Array.from({ length: 20 }, (_, i) => 103 + 3 * i));
  expect(outcomes.filter((it) => it.status === 'aborted' && it.reason === 'guardFailed')).toHaveLength(10);
});

test('resolve gives another process the results, of blind updates and of those after a read', async () => {
  const { hawser, cranes } = await start('resolved');
  const id = hawser.newTransactionId();

  const [first, , third, seen] = await hawser.transact(
    (tx) => {
      const add = () => cranes.update(tx, 'QC1', { add: { jobs: 2 }, set: { note: 'busy' }, returning: ['jobs'] });
      const [first, second, seen] = [add(), add(), cranes.get(tx, 'QC1')];
      expect(() => first.values).toThrow('only once');
      return [first, second, add(), seen] as const;
    },
    { id },
  );

  expect([first.values, seen, third.values]).toEqual([
    { jobs: 2 },
    { nextFree: 0, jobs: 4, note: 'busy' },
    { jobs: 6 },
  ]);
  expect(await (await cluster.connect()).resolve(id)).toMatchObject({
    results: [{ jobs: 2 }, { jobs: 4 }, { jobs: 6 }],
  });
});

test('what only the leader has seen yet is judged as the shape reads it', async () => {
  const { hawser, share } = await start('unseen');
  const raw = share.map<{ fee: unknown }>('bills').withShape('any');
  const bills = share.map<{ fee: number }>('bills').withShape({ fee: 'number' });
  async function raiseAfter(fee: unknown) {
    await hawser.transact((tx) => raw.overwrite(tx, 'a', { fee: 0 }));
    const storing = hawser.transact((tx) => raw.overwrite(tx, 'a', { fee }));
    const raising = hawser.transact((tx) =>
      bills.update(tx, 'a', { add: { fee: 1.5 }, onlyIf: { fee: greaterThan(4) }, returning: ['fee'] }),
    );
    return (await Promise.all([raising, storing]))[0].values.fee;
  }

  expect(await raiseAfter(new Decimal('5.00'))).toBe(6.5);
  expect(raw.get(hawser.snapshot(), 'a')).toEqual({ fee: new Decimal('6.5') });
  await expect(raiseAfter(Number.MAX_SAFE_INTEGER)).rejects.toThrow(
    /Cannot update unseen:bills\/a: \d+ overflows the field 'fee'/,
  );
  await expect(raiseAfter('five')).rejects.toThrow("The shape has number for 'fee', but the stored value has string.");
});

test('what a body throws rests on its own update of an object that it fetched later', async () => {
  const { hawser, share } = await start('fetched');
  await hawser.transact((tx) =>
    share
      .map('bills')
      .withShape('any')
      .put(tx, 'a', { fee: new Decimal('5.00') }),
  );
  const other = await cluster.connect();
  const bills = (await other.remote('fetched')).map<{ fee: number }>('bills').withShape({ fee: 'number' });

  const call = other.transact((tx) => {
    bills.update(tx, 'a', { add: { fee: 3 } });
    throw new Error(`fee ${bills.require(tx, 'a').fee}`);
  });

  await expect(call).rejects.toThrow('fee 8');
});

test('mistakes and excesses are refused clearly', async () => {
  const { hawser, cranes } = await start('mistakes');
  const run = (update: Update<Crane>, key = 'QC1') => hawser.tryTransact((tx) => cranes.update(tx, key, update));

  // @ts-expect-error A string has no sum.
  await expect(run({ add: { note: 1 } })).rejects.toThrow("no number, instant or duration at 'note'");
  await expect(run({ add: { waits: 1 } })).rejects.toThrow('null plus 1 has no value. Use orElse');
  // @ts-expect-error It has no such step.
  await expect(run({ inc: { jobs: 1 } })).rejects.toThrow("it has 'inc'");
  await expect(run({ add: { jobs: 0.5 } })).rejects.toThrow("'jobs' cannot take a value of type double");
  await expect(run({ add: { jobs: NaN } })).rejects.toThrow('NaN is no finite number');
  const long = Array.from({ length: 70 }).reduce<ReturnType<typeof field>>((sum) => sum.plus(1), field('jobs'));
  await expect(run({ set: { jobs: long } })).rejects.toThrow('Split it');
  expect(await run({ add: { jobs: 1 } }, 'QC2')).toMatchObject({ reason: 'guardFailed' });
  const many = (count: number) =>
    hawser.tryTransact((tx) => {
      for (let i = 0; i < count; i++) cranes.update(tx, 'QC1', { add: { jobs: 1 } });
    });
  expect(await many(4097)).toMatchObject({ reason: 'tooLarge' });
  await many(4096);
  expect(cranes.get(hawser.snapshot(), 'QC1')).toEqual({ nextFree: 0, jobs: 4096 });
});

const VALUES = [
  0,
  -7,
  0.1,
  1e308,
  2n ** 63n - 1n,
  new Decimal('-12.50'),
  new Decimal('1.5E-7'),
  new Decimal('9E+40'),
  new Decimal('0.00'),
  new Instant(-5, 7),
  new Instant(31_556_889_864_403_199n),
  new Duration(-2, 999_999_999),
  new Duration(2n ** 62n),
];

test('the leader and this library agree on every operation and pair of values', async () => {
  const { hawser, share } = await start('agreement');
  const cells = share.map<Record<string, unknown>>('cells').withShape('any');
  const cases = [...VALUES, null].flatMap((a) =>
    VALUES.flatMap((b) =>
      [
        ...(['plus', 'minus', 'times', 'max', 'min', 'orElse'] as const).map((op) => ({
          set: { c: field('a')[op](b) },
        })),
        ...[lessThan, atLeast, notEqualTo].map((relation) => ({ set: { c: 1 }, onlyIf: { a: relation(b) } })),
      ].map((update) => ({ a, update })),
    ),
  );
  await hawser.transact((tx) => cases.forEach(({ a }, i) => cells.overwrite(tx, `${i}`, { a })));
  const seen = new Set<string>();

  await Promise.all(
    cases.map(async ({ update }, i) => {
      let expected: Uint8Array | string = '';
      // On an absent object any update is left to the leader. That one is taken, and sent for the real object.
      const outcome = await hawser.tryTransact((tx) => {
        const writer = tx.writer(share.name);
        const write = writer.write.bind(writer);
        writer.write = (made) => {
          if (made.kind !== 'compute') throw new Error(made.kind);
          const key = made.key.slice(0, -1);
          expected = made.atLeader(writer.peek(key));
          write({ ...made, key });
        };
        return cells.update(tx, `${i}?`, { ...update, returning: ['c'] });
      });
      seen.add(typeof expected === 'string' ? expected : 'patch');
      if (typeof expected === 'string') expect(outcome, `case ${i}`).toMatchObject({ reason: 'guardFailed' });
      else expect(outcome.status === 'committed' && outcome.value.values, `case ${i}`).toEqual(decodeObject(expected));
    }),
  );

  expect([...seen].sort()).toEqual(['error', 'falseGuard', 'patch']);
});

test('a number cannot replace a decimal by being returned or computed with', async () => {
  const { hawser, share } = await start('computed/returned-decimal');
  const fees = share.map('fees').withShape({ fee: 'decimal' });
  await hawser.transact((tx) => fees.put(tx, 'a', { fee: new Decimal('12.50') }));

  for (const more of [{}, { returning: ['fee'] as const }, { add: { fee: 1 } }])
    await expect(
      hawser.transact((tx) => fees.update(tx, 'a', { set: { fee: 13.5 as never }, ...more })),
    ).rejects.toThrow('The shape has decimal');
});
