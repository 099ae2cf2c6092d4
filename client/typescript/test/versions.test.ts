import { expect, test } from 'vitest';
import type { Hawser, SharedMap } from '../src/index.js';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('plain');

type Boxes = SharedMap<string, { owner: string }>;

async function boxesIn(hawser: Hawser, share: string): Promise<Boxes> {
  return (await hawser.create(share)).map('boxes').withShape({ owner: 'string' });
}

function save(hawser: Hawser, boxes: Boxes, version: string | null | undefined, owner: string) {
  return hawser.tryTransact((tx) => {
    boxes.onlyIfVersion(tx, 'a', version);
    boxes.put(tx, 'a', { owner });
    return boxes.version(tx, 'a');
  });
}

test('of two saves of one form only the first commits', async () => {
  const hawser = await cluster.connect();
  const boxes = await boxesIn(hawser, 'forms');
  // ObjectVersionTest, in Java, expects the same text for the same object.
  const shown = '84a829409b3f7b76bc568037ac5406f0';

  expect(await save(hawser, boxes, undefined, 'Acme')).toMatchObject({ status: 'committed', value: shown });
  expect(await save(hawser, boxes, undefined, 'Bolt')).toMatchObject({ status: 'aborted', reason: 'guardFailed' });
  expect(await save(hawser, boxes, shown, 'Bolt')).toMatchObject({ status: 'committed' });
  expect(await save(hawser, boxes, shown, 'Cord')).toMatchObject({ status: 'aborted', reason: 'guardFailed' });
  expect(boxes.get(hawser.snapshot(), 'a')).toEqual({ owner: 'Bolt' });
});

test('null, as JSON and Java give it, also stands for no entry', async () => {
  const hawser = await cluster.connect();
  const boxes = await boxesIn(hawser, 'json');

  expect(await save(hawser, boxes, null, 'Acme')).toMatchObject({ status: 'committed' });
  expect(await save(hawser, boxes, null, 'Bolt')).toMatchObject({ status: 'aborted', reason: 'guardFailed' });
});

test('a version that is newer than the copy passes', async () => {
  const [[behind, proxy], other] = [await cluster.connectByProxy(), await cluster.connect()];
  const boxes = await boxesIn(other, 'stale');
  await behind.open('stale');
  proxy.hold('toProcess');
  await save(other, boxes, undefined, 'Acme');
  const version = boxes.version(other.snapshot(), 'a');
  const found: unknown[] = [];

  const saving = behind.tryTransact((tx) => {
    found.push(boxes.version(tx, 'a'));
    boxes.onlyIfVersion(tx, 'a', version);
    boxes.put(tx, 'a', { owner: 'Bolt' });
  });
  await expect.poll(() => found).toContain(undefined);
  proxy.heal();

  expect(await saving).toMatchObject({ status: 'committed' });
  expect(found.at(-1)).toBe(version);
});
