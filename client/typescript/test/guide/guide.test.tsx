import { readdirSync, readFileSync } from 'node:fs';
import { asNew, Hawser, Instant, type SharedMap, type Transaction, lessThan } from '@hawser/client';
import { renderToStaticMarkup } from 'react-dom/server';
import { expect, onTestFinished, test, vi } from 'vitest';
import { useCluster } from '../support/cluster.js';
import { CONTAINER, type Container, loadShip } from './move.js';
import { Slots } from './Slots.js';

// These tests import the package by its name, and so try what was built, as an application would get it.
const cluster = useCluster('plain');

async function connect(): Promise<Hawser> {
  const hawser = await Hawser.connect(cluster.addresses);
  onTestFinished(() => hawser.close());
  return hawser;
}

async function applied(hawser: Hawser, body: (tx: Transaction) => void): Promise<boolean> {
  const outcome = await hawser.tryTransact(body);
  if (outcome.status !== 'unknown') return outcome.status === 'committed';

  let resolution = await hawser.resolve(outcome.id);
  while (resolution.status === 'unknown') resolution = await hawser.resolve(outcome.id);
  if (resolution.status === 'expired') throw new Error('Too long ago. Look at the data.');
  return resolution.status === 'committed';
}

test('the first program moves a container, and a component shows it', async () => {
  const log = vi.spyOn(console, 'log').mockImplementation(() => {});
  onTestFinished(() => log.mockRestore());

  expect(await loadShip(cluster.addresses)).toBe(true);
  await expect
    .poll(() => log.mock.calls.flat())
    .toEqual(['yard [], ship []', 'yard [A-12], ship []', 'yard [], ship [bay-3]']);

  const hawser = await connect();
  const slots = (await hawser.open('berth/1')).map<Container>('slots');
  expect(renderToStaticMarkup(<Slots hawser={hawser} slots={slots} />)).toBe('<p>bay-3</p>');
});

test("the lift's guard lets it happen once", async () => {
  const hawser = await connect();
  const share = await hawser.create('crane');
  const yard = share.map('slots').withShape(CONTAINER);
  await hawser.transact((tx) => yard.put(tx, 'A-12', { number: 'MSKU1', status: 'IN_YARD', weightKg: 21_000 }));

  const schedule = share.list('schedule').withShape({ container: 'string' });
  const cranesBusy = share.counter('cranesBusy').bounded(0, 4);
  const log = share.queue<string>('log');

  const lift = (tx: Transaction) => {
    yard.update(tx, 'A-12', { set: { status: 'ON_CRANE' }, onlyIf: { status: 'IN_YARD' } });
    cranesBusy.add(tx, 1);
    schedule.insertBefore(tx, 'job-7', 'job-8', { container: 'MSKU1' });
    log.append(tx, 'MSKU1 lifted');
  };

  expect(await applied(hawser, lift)).toBe(true);
  await hawser.transact((tx) => schedule.remove(tx, 'job-8'));
  expect(await applied(hawser, lift)).toBe(false);
  expect(log.values(hawser.snapshot())).toEqual(['MSKU1 lifted']);

  const byNumber = yard.index((container) => container.number);
  const byStatus = yard.index((container) => container.status);

  const [slot] = byNumber.findAny(hawser.snapshot(), 'MSKU1') ?? [];
  const onCranes = byStatus.find(hawser.snapshot(), 'ON_CRANE');
  expect([slot, ...onCranes.keys()]).toEqual(['A-12', 'A-12']);
});

test('a spread and an update keep unknown fields, a rebuilt object is refused, and an overwrite keeps nothing', async () => {
  const hawser = await connect();
  const boxes = (await hawser.create('puts')).map('boxes').withShape({ number: 'string', note: 'string?' });
  const newer = boxes.withShape('any') as SharedMap<string, unknown>;
  await hawser.transact((tx) => {
    for (const key of ['A-13', 'A-14', 'A-15']) newer.put(tx, key, { number: 'old', note: 'wet', seal: 'S1' });
  });

  await expect(hawser.transact((tx) => boxes.put(tx, 'A-13', { number: 'old', note: 'dented' }))).rejects.toThrow(
    "'seal'",
  );
  await hawser.transact((tx) => {
    // Each of these keeps the fields that the program does not know.
    boxes.put(tx, 'A-13', { ...boxes.require(tx, 'A-13'), note: 'dented' });
    boxes.update(tx, 'A-14', { set: { note: null } });
    // These are other boxes. The first drops all that A-15 held.
    boxes.overwrite(tx, 'A-15', { number: 'MSKU3' });
    boxes.put(tx, 'A-16', asNew({ number: 'MSKU4' }));
  });

  expect(newer.values(hawser.snapshot())).toEqual([
    { number: 'old', note: 'dented', seal: 'S1' },
    { number: 'old', seal: 'S1' },
    { number: 'MSKU3' },
    { number: 'MSKU4' },
  ]);
});

test('with a shape, an optional field can be left out', async () => {
  const hawser = await connect();
  const share = await hawser.create('shapes');
  interface Call {
    state: 'DUE' | 'BERTHED';
    eta?: Instant;
    fee?: number;
    lifts: { crane: string; count: number }[];
  }
  const calls = share.map<Call>('calls').withShape({
    state: 'string',
    eta: 'instant?',
    fee: 'number?',
    lifts: [{ crane: 'string', count: 'integer' }],
  });
  await hawser.transact((tx) => calls.put(tx, 'a', { state: 'DUE', eta: new Instant(5), fee: 1, lifts: [] }));

  await hawser.transact((tx) => calls.put(tx, 'a', { state: 'BERTHED', fee: 2, lifts: [] }));

  expect(calls.get(hawser.snapshot(), 'a')).toEqual({ state: 'BERTHED', fee: 2, lifts: [] });
});

test('every sample in docs/typescript.md is in this folder or in the React example', () => {
  const read = (path: string) => readFileSync(new URL(path, import.meta.url), 'utf8').replace(/^ +/gm, '');
  const code = readdirSync(new URL('.', import.meta.url))
    .concat('../../../../examples/react/src/App.tsx')
    .map(read)
    .join('\n');
  const samples = [...read('../../../../docs/typescript.md').matchAll(/^`{3}tsx?\n(.*?)^`{3}/gms)];

  expect(samples).toHaveLength(8);
  for (const [, sample] of samples) expect(code).toContain(sample);
});

test('a crane is booked at the leader', async () => {
  const hawser = await connect();
  const share = await hawser.create('quay');
  const cranes = share.map('cranes').withShape({ nextFree: 'number', jobs: 'number' });
  await hawser.transact((tx) => cranes.put(tx, 'QC1', { nextFree: 0, jobs: 0 }));

  const booked = await hawser.transact((tx) =>
    cranes.update(tx, 'QC1', {
      max: { nextFree: 840 },
      add: { nextFree: 3, jobs: 1 },
      onlyIf: { jobs: lessThan(500) },
      returning: ['nextFree'],
    }),
  );
  const end = booked.values.nextFree;

  expect(end).toBe(843);
});
