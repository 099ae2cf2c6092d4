import { encodeObject } from '../src/values/objects.js';
import { expect, onTestFinished, test, vi } from 'vitest';
import { InDoubtError } from '../src/index.js';
import { ShareCopy } from '../src/view/share-copy.js';
import { doubtOn, endDoubt, putSlot, ScriptedGateway } from './support/scripted-gateway.js';
import { watchFromNow } from './support/watch.js';

test('a frame is shown whole, and earlier snapshots stay as they were', async () => {
  const { gateway, hawser, yard, ship } = await ScriptedGateway.start();
  const before = hawser.snapshot();

  await gateway.entry(1, 150, putSlot('a', 'left'));
  await gateway.entry(2, 150, putSlot('b', 'arrived'));
  expect(hawser.snapshot()).toBe(before);

  await gateway.endFrame(200);
  expect([yard.get(hawser.snapshot(), 'a'), ship.get(hawser.snapshot(), 'b')]).toEqual(['left', 'arrived']);
  expect(yard.size(before)).toBe(0);
});

test('half a frame is lost with its link, and the next session resumes from the last whole one', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  await gateway.entry(1, 150, putSlot('a', 'half'));

  gateway.breakLink();
  await gateway.welcome();
  await gateway.endFrame(120);

  expect(gateway.resumedView).toBe(100);
  expect(yard.size(hawser.snapshot())).toBe(0);
  expect(hawser.state).toBe('connected');
});

test('a gateway that would take the view back is left', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  await gateway.freshCopy(1, putSlot('a', 'old'));
  await gateway.endFrame(99);
  await gateway.endFrame(101);

  expect(hawser.snapshot().time).toBe(100);
  expect(yard.size(hawser.snapshot())).toBe(0);
});

test('a frame that comes before the welcome is not shown', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  gateway.breakLink();
  await vi.advanceTimersByTimeAsync(100);

  await gateway.endFrame(101);

  expect(hawser.snapshot().time).toBe(100);
});

test('a watcher gets old and new values, of a collection that it finds in its snapshot', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  await gateway.entry(1, 150, putSlot('gone', 'x'), putSlot('kept', 'y'), putSlot('rewritten', 'old'));
  await gateway.endFrame(200);
  const told: unknown[] = [];
  watchFromNow(hawser, (snapshot, changes) => told.push(...snapshot.share('yard').map('slots').changes(changes)));

  await gateway.freshCopy(1, putSlot('kept', 'y'), putSlot('new', 'z'), putSlot('rewritten', 'new'));
  await gateway.endFrame(300);

  expect(told).toEqual([
    { key: 'gone', before: 'x', after: undefined },
    { key: 'new', before: undefined, after: 'z' },
    { key: 'rewritten', before: 'old', after: 'new' },
  ]);
});

test('what a watcher throws is logged, and is no uncaught exception', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  const logged = vi.spyOn(console, 'error').mockImplementation(() => {});
  onTestFinished(() => logged.mockRestore());
  const failure = new Error('as scripted');
  watchFromNow(hawser, () => {
    throw failure;
  });

  await gateway.entry(1, 150, putSlot('a', 'x'));
  await gateway.endFrame(200);

  expect(logged).toHaveBeenCalledExactlyOnceWith(expect.any(String), failure);
});

test('what an onDurable listener throws is logged, and the caller is told of its commit', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  const logged = vi.spyOn(console, 'error').mockImplementation(() => {});
  onTestFinished(() => logged.mockRestore());
  const [id, failure] = [hawser.newTransactionId(), new Error('as scripted')];
  const onDurable = () => {
    throw failure;
  };
  const outcome = hawser.tryTransact((tx) => yard.put(tx, 'a', 'x'), { id, onDurable });

  await gateway.commitAll([id], 150);

  expect(await outcome).toMatchObject({ status: 'committed' });
  expect(logged).toHaveBeenCalledExactlyOnceWith(expect.any(String), failure);
});

test('an error while a frame is taken in closes the connection, so that nothing is built on half of it', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  vi.spyOn(console, 'error').mockImplementation(() => {});
  onTestFinished(() => void vi.restoreAllMocks());
  await gateway.entry(1, 150, putSlot('a', 'left'));
  await gateway.entry(2, 150, putSlot('b', 'arrived'));
  vi.spyOn(ShareCopy.prototype, 'name', 'get').mockImplementationOnce(() => {
    throw new RangeError('Out of memory');
  });

  await gateway.endFrame(200).catch(() => {});

  expect(hawser.state).toBe('closed');
  expect(await hawser.tryTransact((tx) => yard.put(tx, 'a', 'x'))).toMatchObject({
    reason: 'closed',
    message: expect.stringContaining('Out of memory'),
  });
});

test('a slow watcher is told once of all the frames that came while it ran, though each has a task of its own', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  const [now, times] = [performance.now.bind(performance), [] as number[]];
  const clock = vi.spyOn(performance, 'now').mockImplementation(() => now() + 100 * times.length);
  onTestFinished(() => clock.mockRestore());
  watchFromNow(hawser, ({ time }) => times.push(time));

  for (const time of [200, 300, 400, 500]) {
    await gateway.entry(1, time, putSlot('a', `${time}`));
    await gateway.endFrame(time);
  }
  await vi.advanceTimersByTimeAsync(20);

  expect(times).toEqual([200, 500]);
});

test('a watcher hears nothing of a share once it is closed', async () => {
  const { gateway, hawser, shares, yard } = await ScriptedGateway.start();
  const changed: string[][] = [];
  await gateway.entry(1, 150, putSlot('a', 'x'));
  await gateway.endFrame(200);
  watchFromNow(hawser, (_, changes) => changed.push(yard.changedKeys(changes)));

  shares[0]!.close();
  await gateway.endFrame(300);
  expect(changed).toEqual([]);

  await gateway.entry(2, 350, putSlot('b', 'y'));
  await gateway.endFrame(400);
  expect(changed).toEqual([[]]);
});

test('a watcher is not called once the connection is closed', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  const watcher = vi.fn();
  watchFromNow(hawser, () => hawser.close());
  watchFromNow(hawser, watcher);

  await gateway.entry(1, 150, putSlot('a', 'x'));
  await gateway.endFrame(200);

  expect(watcher).not.toHaveBeenCalled();
});

test('a fresh copy replaces all that was held, and watchers learn what differs', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  await gateway.entry(1, 150, putSlot('gone', 'x'), putSlot('kept', 'y'));
  await gateway.endFrame(200);
  const changed: string[][] = [];
  watchFromNow(hawser, (_, changes) => changed.push(yard.changedKeys(changes)));

  await gateway.freshCopy(1, putSlot('kept', 'y'), putSlot('new', 'z'));
  await gateway.endFrame(300);
  await gateway.endFrame(400);

  expect(changed).toEqual([['gone', 'new']]);
});

test('age runs from the sending of the probe that a frame names, and not from the frame', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  await vi.advanceTimersByTimeAsync(1000);

  await gateway.endFrame(200, 1);
  expect(hawser.snapshot().ageMs).toBe(1000);
  await gateway.endFrame(300);
  expect(hawser.snapshot().ageMs).toBe(1000);
});

test('age counts a sleep that the monotonic clock missed, and ignores a wall clock that is set back', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  await gateway.endFrame(200, 1);
  await vi.advanceTimersByTimeAsync(100);

  vi.setSystemTime(Date.now() + 3_600_000);
  expect(hawser.snapshot().ageMs).toBe(3_600_100);
  vi.setSystemTime(Date.now() - 7_200_000);
  expect(hawser.snapshot().ageMs).toBe(100);
});

test('a commit in doubt hides its keys, and appears in all its shares at once', async () => {
  const { gateway, hawser, yard, ship } = await ScriptedGateway.start();
  await gateway.freshCopy(1, putSlot('free', 'readable'));
  await gateway.entry(1, 150, doubtOn('a'));
  await gateway.entry(2, 150, doubtOn('b'));
  await gateway.endFrame(200);
  const seen: unknown[] = [];
  hawser.liveQuery(
    (now) => [yard.get(now, 'a'), ship.get(now, 'b')],
    (both) => seen.push(both),
  );
  expect(() => yard.keys(hawser.snapshot())).toThrow(InDoubtError);
  expect(yard.get(hawser.snapshot(), 'free')).toBe('readable');

  await gateway.entry(1, 250, endDoubt, putSlot('a', 'left'));
  await gateway.endFrame(300);
  await gateway.endFrame(350);
  expect(hawser.snapshot().time).toBe(200);

  await gateway.entry(2, 380, endDoubt, putSlot('b', 'arrived'));
  await gateway.endFrame(400);
  expect(seen).toEqual([undefined, ['left', 'arrived']]);
});

// A doubt over very many shares has a 0, and then only the lowest and the highest of them.
test.for([{ others: [1] }, { others: [0, 1, 9] }])(
  'half a commit that came inside a copy is not shown: $others',
  async ({ others }) => {
    const { gateway, hawser, yard, ship } = await ScriptedGateway.start();
    await gateway.freshCopy(1, putSlot('a', 'left'));
    await gateway.entry(2, 150, doubtOn('b', ...others));
    await gateway.endFrame(200);
    await gateway.endFrame(250);
    expect(hawser.snapshot().time).toBe(100);

    await gateway.entry(2, 280, endDoubt, putSlot('b', 'arrived'));
    await gateway.endFrame(300);
    expect([yard.get(hawser.snapshot(), 'a'), ship.get(hawser.snapshot(), 'b')]).toEqual(['left', 'arrived']);
  },
);

test('a body that meets a doubt waits for it, even if it swallows the error', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  await gateway.entry(1, 150, doubtOn('a'));
  await gateway.endFrame(200);
  const id = hawser.newTransactionId();
  const outcome = hawser.tryTransact(
    (tx) => {
      try {
        return yard.has(tx, 'a');
      } catch {
        return 'swallowed';
      }
    },
    { id },
  );

  await gateway.entry(1, 250, endDoubt);
  await gateway.endFrame(300);
  await gateway.commit(id, 300);

  expect(await outcome).toMatchObject({ status: 'committed', value: false, runs: 2 });
});

test('so does a blind delete, since the commit in doubt may bring a field that its program does not know', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  await gateway.entry(1, 150, doubtOn('a'));
  await gateway.endFrame(200);

  const outcome = hawser.tryTransact((tx) => yard.withShape('string').delete(tx, 'a')).catch((error: unknown) => error);
  await gateway.endFrame(210);
  expect(gateway.sent('submit')).toEqual([]);
  await gateway.entry(1, 250, { ...putSlot('a', ''), kind: 'put', object: encodeObject({ hazard: 1 }) }, endDoubt);
  await gateway.endFrame(300);
  await gateway.commit(gateway.sent('submit')[0]!.id, 300);

  expect(String(await outcome)).toContain("It would lose 'hazard'");
});

test('a commit is reported only once the view has it', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  const [id, onOutcome] = [hawser.newTransactionId(), vi.fn()];
  hawser.tryTransact((tx) => yard.put(tx, 'a', 'x'), { id }).then(onOutcome);

  await gateway.commit(id, 150);
  await gateway.endFrame(149);
  expect(onOutcome).not.toHaveBeenCalled();
  await gateway.endFrame(150);
  expect(onOutcome).toHaveBeenCalledWith(expect.objectContaining({ status: 'committed', visible: true }));
});

test('the refusal of a second copy leaves the outcome unknown, and the process takes a new origin', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  const id = hawser.newTransactionId();
  const outcome = hawser.tryTransact((tx) => yard.put(tx, 'a', 'x'), { id, deadlineMs: 1000 });

  gateway.breakLink();
  await gateway.welcome();
  await gateway.refuse(id);
  await vi.advanceTimersByTimeAsync(1000);

  expect(await outcome).toEqual({ status: 'unknown', id });
  expect(hawser.newTransactionId().split('-')[1]).not.toBe(id.split('-')[1]);
});

test('a share without a leader refuses commits at once', async () => {
  const { gateway, hawser, ship } = await ScriptedGateway.start();
  await gateway.pulse(2);

  expect(hawser.state).toBe('degraded');
  expect(await hawser.tryTransact((tx) => ship.put(tx, 'a', 'x'))).toMatchObject({
    status: 'refused',
    reason: 'unavailable',
  });
});

test('after a pause of its own, a process waits for a session rather than refuse on old news', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  const run = (id = hawser.newTransactionId()) => hawser.tryTransact((tx) => yard.put(tx, 'a', 'x'), { id });
  await vi.advanceTimersByTimeAsync(2000);
  expect(await run()).toMatchObject({ status: 'refused', reason: 'unavailable' });

  vi.setSystemTime(Date.now() + 60_000);
  const id = hawser.newTransactionId();
  const outcome = run(id);
  await gateway.welcome();
  await gateway.commit(id, 150);
  await gateway.endFrame(150);

  expect(await outcome).toMatchObject({ status: 'committed' });
});

test('a process that wakes and finds no gateway refuses within two seconds', async () => {
  const { hawser, yard } = await ScriptedGateway.start();
  await vi.advanceTimersByTimeAsync(2000);
  vi.setSystemTime(Date.now() + 60_000);
  const onOutcome = vi.fn();
  hawser.tryTransact((tx) => yard.put(tx, 'a', 'x')).then(onOutcome);

  await vi.advanceTimersByTimeAsync(1000);
  expect(onOutcome).not.toHaveBeenCalled();
  await vi.advanceTimersByTimeAsync(1000);
  expect(onOutcome).toHaveBeenCalledWith(expect.objectContaining({ status: 'refused', reason: 'unavailable' }));
});

test('copies are never mixed with those of another cluster', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  gateway.breakLink();
  await gateway.refuseAsForeign();

  expect(hawser.state).toBe('closed');
});

test('a process moves over to a recovered cluster that welcomes it, and names only that one from then on', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  gateway.breakLink();
  await gateway.welcome(43n);
  expect(gateway.namedCluster).toBe(42n);
  expect(hawser.state).toBe('connected');

  gateway.breakLink();
  await gateway.welcome(43n);
  expect(gateway.namedCluster).toBe(43n);
});

test('a process that has moved over at a learned address is not closed by old servers at the given ones', async () => {
  const { gateway, hawser } = await ScriptedGateway.start(['gateway:1']);
  gateway.breakLink();
  await gateway.welcome(42n, 32 << 20, ['learned:1']);
  await gateway.breakLinksUntil('learned:1');
  await gateway.welcome(43n);
  await gateway.breakLinksUntil('gateway:1');

  await gateway.refuseAsForeign();

  expect(hawser.state).not.toBe('closed');
});

test('an address that now leads to another cluster is passed over, until all do', async () => {
  const { gateway, hawser } = await ScriptedGateway.start(['gateway:1', 'gateway:2']);
  gateway.breakLink();
  await gateway.refuseAsForeign();
  await gateway.welcome();
  expect(hawser.state).toBe('connected');

  gateway.breakLink();
  await gateway.refuseAsForeign();
  await vi.advanceTimersByTimeAsync(100);
  await gateway.refuseAsForeign();
  expect(hawser.state).toBe('closed');
});

// journal/bugs/an-http-null-stops-a-queue.md
test('a take gives a null that release 0.4.0 has stored, and does not wait', async () => {
  const { gateway, hawser, shares } = await ScriptedGateway.start();
  await gateway.entry(1, 101, { kind: 'put', key: 'jobs\x08a', object: Uint8Array.of(0, 1, 0) });
  await gateway.endFrame(101);
  const taken: unknown[] = [];

  void hawser.tryTransact((tx) => taken.push(shares[0]!.queue('jobs').take(tx)));
  await gateway.pulse();

  expect(taken).toEqual([null]);
});
