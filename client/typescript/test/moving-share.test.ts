import { expect, test } from 'vitest';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('plain');

test('writers carry on while their share moves to another group and back, and a process that opens it later finds it', async () => {
  const [writer, operator] = [await cluster.connect(), await cluster.connect()];
  const count = (await writer.create('wanderer')).counter('count');
  const increment = () => writer.transact((tx) => count.set(tx, count.get(tx) + 1));
  const isMoving = async () => (await operator.admin<{ movingShares: unknown[] }>('status')).movingShares.length > 0;

  let commits = 0;
  for (const group of [1, 2, 1, 2]) {
    await operator.admin('move', { share: 'wanderer', group });
    do {
      await Promise.all([increment(), increment()]);
      commits += 2;
    } while (await isMoving());
  }
  const newcomer = await cluster.connect();
  const same = (await newcomer.open('wanderer')).counter('count');
  await newcomer.transact((tx) => same.add(tx, 1));

  expect(same.get(newcomer.snapshot())).toBe(commits + 1);
});
