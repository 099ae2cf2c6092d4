import { expect, onTestFinished, test, vi } from 'vitest';
import { withPrefix } from '../src/kernel/keys.js';
import { Writer } from '../src/kernel/writer.js';
import { writeWrite } from '../src/kernel/writes.js';
import { MappingError } from '../src/index.js';
import { Fetcher, type Need } from '../src/remote/extracts.js';
import { Glimpses } from '../src/remote/glimpses.js';
import { ShareIdentity } from '../src/view/share-identity.js';
import { useCluster } from './support/cluster.js';
import { putSlot } from './support/scripted-gateway.js';

const cluster = useCluster('plain');

test('many blind puts share their fetches', async () => {
  await (await cluster.connect()).create('glimpses/many');
  const stranger = await cluster.connect();
  const numbers = (await stranger.remote('glimpses/many')).map('n', 'integer').withShape({ kg: 'number' });
  const fetches = vi.spyOn(Fetcher.prototype, 'fetch');
  onTestFinished(() => fetches.mockRestore());

  await stranger.transact((tx) => {
    for (let key = 0; key < 2000; key++) numbers.put(tx, key, { kg: key });
  });

  expect(fetches.mock.calls.length).toBeLessThan(64);
});

test('so do those whose keys are scattered among others', async () => {
  const [owner, stranger] = [await cluster.connect(), await cluster.connect()];
  const stored = (await owner.create('glimpses/scattered')).map('n', 'integer');
  await owner.transact((tx) => {
    for (let key = 0; key < 3000; key++) stored.put(tx, key, key);
  });
  const remote = (await stranger.remote('glimpses/scattered')).map('n', 'integer');
  const fetches = vi.spyOn(Fetcher.prototype, 'fetch');
  onTestFinished(() => fetches.mockRestore());

  await stranger.transact((tx) => {
    for (let key = 0; key < 3000; key += 10) remote.put(tx, key, 0);
  });

  expect(fetches.mock.calls.length).toBeLessThan(8);
});

test.each([1, 5, 29])('each of many blind puts sees what it replaces, if their keys are %i apart', async (gap) => {
  const [owner, stranger] = [await cluster.connect(), await cluster.connect()];
  const stored = (await owner.create(`glimpses/${gap}`)).map('n', 'integer');
  await owner.transact((tx) => {
    for (let key = 0; key < 100 * gap; key++) stored.overwrite(tx, key, key === 99 * gap ? new Date() : 0);
  });
  const remote = (await stranger.remote(`glimpses/${gap}`)).map('n', 'integer');

  const call = stranger.transact((tx) => {
    for (let i = 0; i < 100; i++) remote.put(tx, i * gap, 'soon');
  });

  await expect(call).rejects.toThrow(MappingError);
});

test('a glimpse waits until its group has reached the snapshot', async () => {
  const selection = { ...withPrefix('slots\x01'), limit: 1, backwards: false };
  const need = { share: new ShareIdentity('yard', 0, true), selection };
  const fetch = vi.fn(async () => ({ extract: { range: selection, objects: new Uint8Array() } }));

  await new Glimpses(42).fetch({ fetch } as unknown as Fetcher, [need], Infinity);

  expect(fetch.mock.calls).toEqual([[need, 42, true, Infinity]]);
});

test('a sample is taken from behind a key in doubt', async () => {
  const [doubtful, next] = [putSlot('A', 'red'), putSlot('B', 'blue')];
  const objects = new Writer();
  writeWrite(objects, next);
  const fetch = async ({ selection }: Need) => ({
    extract:
      selection.from <= doubtful.key
        ? { range: { ...selection, to: doubtful.key }, objects: new Uint8Array() }
        : { range: selection, objects: objects.finish() },
  });
  const selection = { ...withPrefix('slots\x01'), limit: 1, backwards: false };
  const [glimpses, need] = [new Glimpses(0), { share: new ShareIdentity('yard', 0, true), selection }];

  await glimpses.fetch({ fetch } as unknown as Fetcher, [need], Infinity);

  expect(glimpses.of(need)).toMatchObject([{ key: next.key }]);
});

test('or from before the doubt, if the map has no other key', async () => {
  const [doubtful, objects] = [putSlot('A', 'red'), new Writer()];
  writeWrite(objects, doubtful);
  const fetch = async ({ selection }: Need, _time: number, latest: boolean) => ({
    extract: {
      range: selection.from < doubtful.key ? { ...selection, to: doubtful.key } : selection,
      objects: selection.from === doubtful.key && !latest ? objects.finish() : new Uint8Array(),
    },
  });
  const selection = { ...withPrefix('slots\x01'), limit: 1, backwards: false };
  const [glimpses, need] = [new Glimpses(0), { share: new ShareIdentity('yard', 0, true), selection }];

  await glimpses.fetch({ fetch } as unknown as Fetcher, [need], Infinity);

  expect(glimpses.of(need)).toMatchObject([{ key: doubtful.key }]);
});

test('later writes of a key do not overtake a put that waits for its glimpse', async () => {
  await (await cluster.connect()).create('glimpses/order');
  const [page, stranger] = [await cluster.connect(), await cluster.connect()];
  const inRange = await page.open('glimpses/order', { ranges: [{ collection: 'slots', from: 'A', to: 'B' }] });

  for (const [hawser, share] of [
    [page, inRange],
    [stranger, await stranger.remote('glimpses/order')],
  ] as const) {
    const slots = share.map('slots').withShape({ number: 'string' });
    await Promise.all([
      hawser.transact((tx) => slots.put(tx, 'A-1', { number: 'MSKU1' })),
      hawser.transact((tx) => slots.delete(tx, 'A-1')),
    ]);

    expect(await hawser.transact((tx) => slots.has(tx, 'A-1'))).toBe(false);
  }
});
