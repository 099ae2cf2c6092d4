import { readdirSync, readFileSync } from 'node:fs';
import { Hawser, type Transaction } from '@hawser/client';
import { renderToStaticMarkup } from 'react-dom/server';
import { expect, onTestFinished, test, vi } from 'vitest';
import { useCluster } from '../support/cluster.js';
import { type Container, loadShip } from './move.js';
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
  await expect.poll(() => log.mock.calls.flat()).toEqual(['yard [A-12], ship []', 'yard [], ship [bay-3]']);

  const hawser = await connect();
  const slots = (await hawser.open('berth/1')).map<Container>('slots');
  expect(renderToStaticMarkup(<Slots hawser={hawser} slots={slots} />)).toBe('<p>bay-3</p>');
});

test('the lift reads nothing, and its guard lets it happen once', async () => {
  const hawser = await connect();
  const share = await hawser.create('crane');
  const yard = share.map<Container>('slots');
  await hawser.transact((tx) => yard.put(tx, 'A-12', { number: 'MSKU1', status: 'IN_YARD', weightKg: 21_000 }));

  const schedule = share.list<{ container: string }>('schedule');
  const cranesBusy = share.counter('cranesBusy').bounded(0, 4);
  const log = share.queue<string>('log');

  const lift = (tx: Transaction) => {
    yard.update(tx, 'A-12', { set: { status: 'ON_CRANE' }, onlyIf: { status: 'IN_YARD' } });
    cranesBusy.add(tx, 1);
    schedule.insertBefore(tx, 'job-7', 'job-8', { container: 'MSKU1' });
    log.append(tx, 'MSKU1 lifted');
  };

  expect([await applied(hawser, lift), await applied(hawser, lift)]).toEqual([true, false]);
  expect(log.values(hawser.snapshot())).toEqual(['MSKU1 lifted']);
});

test('every sample in docs/typescript.md is in this folder', () => {
  const read = (path: string) => readFileSync(new URL(path, import.meta.url), 'utf8').replace(/^ +/gm, '');
  const code = readdirSync(new URL('.', import.meta.url))
    .map(read)
    .join('\n');
  const samples = [...read('../../../../docs/typescript.md').matchAll(/^`{3}tsx?\n(.*?)^`{3}/gms)];

  expect(samples).toHaveLength(4);
  for (const [, sample] of samples) expect(code).toContain(sample);
});
