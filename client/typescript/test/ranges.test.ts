import { expect, test, vi } from 'vitest';
import { MappingError, RangeNotOpenError } from '../src/index.js';
import { useCluster } from './support/cluster.js';
import { doubtOn, putSlot, ScriptedGateway } from './support/scripted-gateway.js';

const cluster = useCluster('plain');
const rows = (from: number, to: number) => ({ ranges: [{ collection: 'slots', from, to }] });

function resultOrError(read: () => unknown): unknown {
  try {
    return read();
  } catch (failure) {
    return (failure as Error).name;
  }
}

/** Makes a share with 1,000 slots of 1 KB. */
async function yard(name: string) {
  const office = await cluster.connect();
  const slots = (await office.create(name)).map<string>('slots', 'integer');
  const fill = (letter: string) =>
    office.transact((tx) => {
      for (let key = 0; key < 1000; key++) slots.put(tx, key, letter.repeat(1000));
    });
  await fill('a');
  return { slots, fill, office };
}

test('only the range is downloaded and kept up to date, also in the next session', async () => {
  const { slots, fill } = await yard('ranges/live');
  const [page, proxy] = await cluster.connectByProxy();
  await page.open('ranges/live', rows(500, 510));
  const letters = () =>
    [...slots.scan(page.snapshot(), { from: 500, to: 510 }).values()].map((text) => text[0]).join('');
  expect(letters()).toBe('a'.repeat(10));

  proxy.cut();
  proxy.heal();
  await page.transact((tx) => slots.delete(tx, 503));
  expect(letters()).toBe('a'.repeat(9));
  await fill('b');

  await vi.waitFor(() => expect(letters()).toBe('b'.repeat(10)), 30_000);
  expect(proxy.bytes.toProcess).toBeLessThan(100_000);
});

test('a live query whose scan has left the range runs again once it would end within it', async () => {
  const { slots } = await yard('ranges/scan');
  const page = await cluster.connect();
  await page.open('ranges/scan', rows(2000, 2010));
  const results: unknown[] = [];
  page.liveQuery(
    (now) => resultOrError(() => [...slots.scan(now, { from: 2000, limit: 1 }).keys()]),
    (result) => results.push(result),
  );
  await expect.poll(() => results).toEqual(['RangeNotOpenError']);

  await page.transact((tx) => slots.put(tx, 2005, 'new'));

  await expect.poll(() => results).toEqual(['RangeNotOpenError', [2005]]);
});

test('an optimistic transaction does not make the share seem whole to a live query', async () => {
  const { slots } = await yard('ranges/pending');
  const [page, proxy] = await cluster.connectByProxy();
  await page.open('ranges/pending', rows(10, 20));
  let seen: unknown;
  page.liveQuery(
    (now) => [slots.isPending(now, 10), resultOrError(() => slots.get(now, 500))],
    (result) => (seen = result),
  );

  proxy.hold('toProcess');
  const commit = page.transact((tx) => slots.put(tx, 10, 'new'), { optimistic: true });

  await expect.poll(() => seen).toEqual([true, 'RangeNotOpenError']);
  proxy.heal();
  await commit;
});

// journal/bugs/pending-writes-vanish-though-they-commit.md
test('in a view that waits for an outcome, a range that has been opened since is in doubt', async () => {
  const { slots } = await yard('ranges/rewound');
  const page = await cluster.connect();
  await page.open(slots.share, rows(10, 20));
  const before = page.snapshot();
  await page.transact((tx) => slots.put(tx, 10, 'new'));
  await page.open(slots.share, rows(20, 30));

  const copy = page.snapshot().copyOf(slots.share).rewoundTo(before.copyOf(slots.share));
  const view = page.snapshot().withCopies(new Map([[slots.share, copy]]), before);

  expect([slots.get(view, 10), slots.isPending(view, 10)]).toEqual([slots.get(before, 10), false]);
  expect([20, 30].map((key) => resultOrError(() => slots.get(view, key)))).toEqual([
    'InDoubtError',
    'RangeNotOpenError',
  ]);
});

test('whatever reaches outside it throws', async () => {
  const { slots } = await yard('ranges/outside');
  const page = await cluster.connect();
  const share = await page.open('ranges/outside', { ranges: [...rows(10, 20).ranges, { collection: 'visits' }] });
  await page.transact((tx) => share.counter('visits').add(tx, 1));
  const now = page.snapshot();

  expect([...slots.scan(now, { from: 18, limit: 2 }).keys(), share.counter('visits').get(now)]).toEqual([18, 19, 1]);
  expect(slots.isPending(now, 10)).toBe(false);
  expect(() => slots.get(now, 20)).toThrow(/slots\/20 lies outside/);
  expect(() => slots.scan(now, { from: 18, limit: 3 })).toThrow(RangeNotOpenError);
  expect(() => slots.size(now)).toThrow(RangeNotOpenError);
  await expect(page.transact((tx) => share.counter('other').get(tx))).rejects.toThrow(RangeNotOpenError);
  await expect(page.transact((tx) => slots.delete(tx, 9))).rejects.toThrow(RangeNotOpenError);
  expect(await page.fetch((context) => slots.has(context, 9))).toBe(true);
});

test('bounds of the wrong type do not make the map look empty', async () => {
  await yard('ranges/types');
  const page = await cluster.connect();
  const share = await page.open('ranges/types', { ranges: [{ collection: 'slots', from: '1', to: '2' }] });

  expect(() => share.map('slots').get(page.snapshot(), '10')).toThrow(MappingError);
  await expect(page.open('ranges/types', rows(2, 1))).rejects.toThrow(/ends before it starts/);
});

test('the copy follows its handles, and a watcher hears of no deletion', async () => {
  const { slots } = await yard('ranges/handles');
  const page = await cluster.connect();
  const changed: number[] = [];
  const unsubscribe = page.watch((_, changes) => void changed.push(...slots.changedKeys(changes)));

  const [first] = await Promise.all([page.open('ranges/handles', rows(0, 2)), page.open('ranges/handles', rows(2, 4))]);
  expect(slots.scan(page.snapshot(), { from: 0, to: 4 }).size).toBe(4);
  first.close();
  await page.open('ranges/handles', rows(4, 6));

  await vi.waitFor(() => expect(changed).toEqual([0, 1, 2, 3, 4, 5]));
  unsubscribe();
  await page.open('ranges/handles', rows(6, 8));
  expect(() => slots.get(page.snapshot(), 1)).toThrow(RangeNotOpenError);
  await page.open('ranges/handles');
  expect(slots.size(page.snapshot())).toBe(1000);
});

test("a watcher's own copy has no container twice after its range was closed and opened again", async () => {
  const { slots, office } = await yard('ranges/mirror');
  const page = await cluster.connect();
  const own = new Set<number>();
  page.watch((now, changes) => {
    for (const key of slots.changedKeys(changes)) own[slots.has(now, key) ? 'add' : 'delete'](key);
  });
  const first = await page.open(slots.share, rows(0, 2));
  await page.open(slots.share, rows(-2, 0));
  first.close();
  await page.open(slots.share, rows(4, 6));

  await office.transact((tx) => slots.moveTo(tx, 1, slots, -1));
  await page.open(slots.share, rows(0, 2));

  await expect.poll(() => own).toEqual(new Set([-1, 0, 4, 5]));
});

test('a copy outlasts a replacement that breaks off, and the next one brings its doubts', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  const open = (from: string, to: string) => hawser.open('rail', { ranges: [{ collection: 'slots', from, to }] });
  const answer = (kind: 'open' | 'reopen') => gateway.opened(gateway.sent(kind).at(-1)!.request, 3);
  const first = open('a', 'b');
  await vi.advanceTimersByTimeAsync(0);
  await answer('open');
  await gateway.freshCopy(3, putSlot('a', 'old'), putSlot('c', 'unwanted'), doubtOn('b'));
  await gateway.endFrame(200);
  const slots = (await first).map<string>('slots');
  let changed: string[] = [];
  hawser.watch((_, changes) => void (changed = slots.changes(changes).map(({ key }) => key)));

  const second = open('b', 'c');
  await vi.advanceTimersByTimeAsync(0);
  await answer('reopen');
  gateway.breakLink();
  await gateway.welcome();
  await gateway.netChange(3, putSlot('a', 'new'), putSlot('b2', 'early'));
  await gateway.endFrame(300);
  expect([changed, slots.get(hawser.snapshot(), 'a')]).toEqual([['a'], 'new']);
  expect(() => slots.get(hawser.snapshot(), 'b2')).toThrow(RangeNotOpenError);

  await answer('reopen');
  await gateway.freshCopy(3, putSlot('a', 'new'), putSlot('b2', 'early'), doubtOn('b'));
  await gateway.endFrame(400, gateway.lastProbe);
  await second;
  expect(changed).toEqual(['b', 'b2']);
});

// journal/bugs/a-range-is-dropped-under-a-new-watcher.md
test.for([true, false])('a copy that is arriving drops no range if a watcher comes meanwhile: %s', async (watches) => {
  const { gateway, hawser } = await ScriptedGateway.start();
  const open = async (from: string, kind: 'open' | 'reopen', time: number, meanwhile?: () => unknown) => {
    const opening = hawser.open('rail', { ranges: [{ collection: 'slots', from, to: `${from}~` }] });
    await vi.advanceTimersByTimeAsync(260);
    await gateway.opened(gateway.sent(kind).at(-1)!.request, 3);
    await gateway.freshCopy(3, putSlot('a', 'box'), putSlot('b', 'other'));
    meanwhile?.();
    await gateway.endFrame(time, gateway.lastProbe);
    return opening;
  };
  const first = await open('a', 'open', 200);
  const slots = (await open('b', 'reopen', 300)).map<string>('slots');
  first.close();
  const changed: string[] = [];

  await open('c', 'reopen', 400, () => watches && hawser.watch((_, all) => changed.push(...slots.changedKeys(all))));
  await gateway.entry(3, 450, putSlot('a', 'empty'), putSlot('c', 'box'));
  await gateway.endFrame(500);

  expect(changed).toEqual(watches ? ['a', 'b', 'a', 'c'] : []);
  expect(['a', 'b', 'c'].map((slot) => resultOrError(() => slots.get(hawser.snapshot(), slot)))).toEqual([
    watches ? 'empty' : 'RangeNotOpenError',
    'other',
    'box',
  ]);
});
