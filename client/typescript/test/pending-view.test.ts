import { expect, test } from 'vitest';
import type { Hawser, ReadContext, Transaction } from '../src/index.js';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('plain');
const optimistic = { optimistic: true };

async function planner(name: string) {
  const hawser = await cluster.connect();
  const shares = await hawser.create([`${name}/even`, `${name}/odd`]);
  const slots = (slot: number) => shares[slot % 2]!.map<string>('slots', 'integer');
  const move = (tx: Transaction, from: number, to: number) =>
    !slots(to).has(tx, to) && slots(from).moveTo(tx, from, slots(to), to);
  const yard = (now: ReadContext) => new Map([...slots(0).scan(now), ...slots(1).scan(now)]);
  return { hawser, share: shares[0]!, slots, move, yard };
}

function record<T>(hawser: Hawser, query: (now: ReadContext) => T): (T | undefined)[] {
  const shown: (T | undefined)[] = [];
  hawser.liveQuery(query, (result) => shown.push(result));
  return shown;
}

const microtasks = async () => {
  for (let i = 0; i < 10; i++) await null;
};

test('a move shows at once, while the snapshot and the next move have only what is confirmed', async () => {
  const { hawser, slots, move, yard } = await planner('pending/a');
  await hawser.transact((tx) => slots(0).put(tx, 0, 'box'));
  const shown = record(hawser, (now) => [...yard(now).keys()].map((slot) => [slot, slots(slot).isPending(now, slot)]));

  const moves = [0, 1].map((from) => hawser.transact((tx) => move(tx, from, from + 1), optimistic));
  await microtasks();

  expect(shown.at(-1)).toEqual([[1, true]]);
  expect([...yard(hawser.snapshot()).keys()]).toEqual([0]);
  await Promise.all(moves);
  await expect.poll(() => shown.at(-1)).toEqual([[...yard(hawser.snapshot()).keys(), false]]);
});

test('racing planners never see a container twice or not at all', async () => {
  const planners = [await planner('pending/b'), await planner('pending/b'), await planner('pending/b')];
  const boxes = ['A', 'B', 'C'];
  await planners[0]!.hawser.transact((tx) => boxes.forEach((box, slot) => planners[0]!.slots(slot).put(tx, slot, box)));
  await Promise.all(planners.map(({ hawser, yard }) => hawser.transact(yard)));
  const views = planners.map(({ hawser, yard }) => record(hawser, (now) => [...yard(now).values()].sort().join('')));

  const anySlot = () => Math.floor(Math.random() * 6);
  for (let round = 0; round < 40; round++) {
    const orders = [...planners, ...planners].map((each) => ({ ...each, from: anySlot(), to: anySlot() }));
    await Promise.all(
      orders.map(({ hawser, move, from, to }) => hawser.transact((tx) => move(tx, from, to), optimistic)),
    );
  }

  expect(views.flat().length).toBeGreaterThan(40);
  expect(new Set(views.flat())).toEqual(new Set(['ABC']));
});

test('blind writes show once, and not at all if a guard is false', async () => {
  const { hawser, share } = await planner('pending/c');
  const [lifts, gate, jobs] = [
    share.counter('lifts').bounded(0, 1),
    share.queue<string>('gate'),
    share.list<string>('jobs'),
  ];
  const shown = record(hawser, (now) => `${lifts.get(now)} ${gate.values(now)} ${jobs.ids(now)}`);
  const book = (id: string) =>
    hawser.tryTransact((tx) => {
      lifts.add(tx, 1);
      gate.append(tx, id);
      jobs.append(tx, id, id);
    }, optimistic);

  const first = book('a');
  await microtasks();
  expect(shown.at(-1)).toBe('1 a a');
  await first;
  expect((await book('b')).status).toBe('aborted');

  expect(new Set(shown)).toEqual(new Set(['0  ', '1 a a']));
});

test('a filtered list tests only what has changed, and is quiet about the rest', async () => {
  const { hawser, share } = await planner('pending/d');
  const weights = share.map<number>('weights', 'integer');
  await hawser.transact((tx) => [1, 2, 30].forEach((weight, key) => weights.put(tx, key, weight)));
  const tested: number[] = [];
  const heavy = weights.filter((weight) => tested.push(weight) > 0 && weight > 10);
  const shown = record(hawser, (now) => heavy.entries(now));

  for (const weight of [3, 40]) await hawser.transact((tx) => weights.put(tx, 0, weight));

  await expect.poll(() => shown.map((entries) => [...entries!.values()])).toEqual([[30], [40, 30]]);
  expect(tested).toEqual([1, 2, 30, 3, 40]);
});

// journal/bugs/a-filtered-list-keeps-an-aborted-edit.md
test('no reader can change a filtered list for the others', async () => {
  const { hawser, share } = await planner('pending/e');
  const boxes = share.map<{ seals: Set<string> }>('boxes').withShape({ seals: ['string'] });
  await hawser.transact((tx) => boxes.put(tx, 'a', { seals: new Set(['door']) }));
  const all = boxes.filter(() => true);
  const rows = all.entries(hawser.snapshot());

  rows.forEach((row) => row.seals.clear());
  for (const row of [rows.get('a')!, ...rows.values(), ...new Map(rows).values(), [...rows.entries()][0]![1]])
    row.seals.clear();

  expect(new Map(all.entries(hawser.snapshot()))).toEqual(boxes.scan(hawser.snapshot()));
  expect(structuredClone(rows)).toEqual(boxes.scan(hawser.snapshot()));
  expect(() => (rows as Map<string, unknown>).delete('a')).toThrow(TypeError);
});
