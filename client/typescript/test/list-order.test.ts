import { expect, test } from 'vitest';
import { positionsOf, withOrderAfter } from '../src/collections/list-order.js';
import type { Transaction } from '../src/index.js';
import { diff, scan } from '../src/kernel/tree.js';
import type { Where, Write } from '../src/kernel/writes.js';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('plain');

const placing = (element: string, where: Where, anchor = ''): Write => ({
  ...{ kind: 'place', key: 'L', element, where, anchor, moveOnly: false },
});

test('a previewed move touches only its own element, however long the list is', () => {
  const appends = Array.from({ length: 5000 }, (_, i) => placing(`job-${i}`, 'last'));
  const before = withOrderAfter(undefined, 'L', appends);

  const after = withOrderAfter(before, 'L', [placing('job-4000', 'before', 'job-7')]);

  expect([...diff(before, after, positionsOf('L'))]).toHaveLength(2);
});

test.each(['first', 'last', 'before', 'after'] as const)('many elements go %s with short positions', (where) => {
  const inserts = Array.from({ length: 100 }, (_, i) => placing(`job-${i}`, where, 'anchor'));

  const tree = withOrderAfter(undefined, 'L', [placing('anchor', 'last'), ...inserts]);

  const lengths = scan(tree, positionsOf('L')).map(({ key }) => key.length);
  expect(lengths).toHaveLength(101);
  expect(Math.max(...lengths)).toBeLessThan(25);
});

test.each(['open', 'not open'])(
  'a body and a live query preview the order that commits, in a share that is %s',
  async (kind) => {
    const [watcher, other] = [await cluster.connect(), await cluster.connect()];
    const name = `order/${kind.replace(' ', '-')}`;
    const watched = (await watcher.create(name)).list<number>('jobs');
    const [writer, jobs] =
      kind === 'open' ? [watcher, watched] : [other, (await other.remote(name)).list<number>('jobs')];
    let shown: string[] | undefined;
    watcher.liveQuery(
      (now) => watched.ids(now),
      (ids) => (shown = ids),
    );

    for (let round = 1; round <= 40; round++) {
      const edit = (tx: Transaction) => {
        let seed = round * 7919;
        const random = (bound: number) => (seed = (seed * 48271) % 0x7fffffff) % bound;
        const present = new Set(jobs.ids(tx));
        for (let step = 0; step < 30; step++) {
          const [id, anchor, choice] = [`j${random(12)}`, `j${random(12)}`, random(5)];
          if (choice === 0) jobs.discard(tx, id);
          else if (present.has(id)) jobs[choice % 2 ? 'moveBefore' : 'moveAfter'](tx, id, anchor);
          else if (choice === 1) jobs.append(tx, id, step);
          else jobs[choice % 2 ? 'insertBefore' : 'insertAfter'](tx, anchor, id, step);
          present[choice === 0 ? 'delete' : 'add'](id);
        }
        return jobs.ids(tx);
      };
      const call = writer.transact(edit, { optimistic: kind === 'open' });
      for (let i = 0; i < 20; i++) await null;
      const pending = shown;

      const previewed = await call;

      expect(await writer.transact((tx) => jobs.ids(tx))).toEqual(previewed);
      if (kind === 'open') expect(pending).toEqual(previewed);
    }
  },
);
