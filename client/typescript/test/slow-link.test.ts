import { expect, test, vi } from 'vitest';
import { encode } from '../src/wire/to-gateway.js';
import { putSlot, ScriptedGateway } from './support/scripted-gateway.js';

test('a receipt is given at once, for all that has been read', async () => {
  const { gateway } = await ScriptedGateway.start();
  await gateway.askReceipt();
  expect(gateway.packets.at(-1)).toEqual(encode({ kind: 'receipt', bytes: gateway.bytesSent }));
});

test('a download that outlasts the deadline is no silence, and fails no open', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  const session = gateway.packets;
  const opening = hawser.open('crane');
  await gateway.opened(2, 3);
  await gateway.entrySlowly(3, 150, 60, 400, putSlot('a', 'x'.repeat(100)));
  await gateway.endFrame(200);

  expect((await opening).map<string>('slots').get(hawser.snapshot(), 'a')).toBe('x'.repeat(100));
  expect(gateway.packets).toBe(session);
});

test('the time of a download that is lost counts against the deadline', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  const onFailure = vi.fn();
  hawser.open('crane').catch(onFailure);
  await gateway.opened(2, 3);
  await gateway.entrySlowly(3, 150, 60, 400, putSlot('a', 'x'.repeat(100)));
  expect(onFailure).not.toHaveBeenCalled();

  gateway.breakLink();
  await vi.advanceTimersByTimeAsync(300);

  expect(onFailure.mock.lastCall?.[0].message).toContain('The session was lost while the copy was arriving.');
});

test('a download goes on from its last resume point, and nothing of it is shown before its end', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  await gateway.freshCopy(1, putSlot('a', 'kept'), putSlot('b', 'old'));
  await gateway.progress(1, 2);
  await gateway.netChange(1, putSlot('c', 'beyond the point'));
  gateway.breakLink();
  await gateway.welcome();
  expect(gateway.sent('resumePoints')[0]?.points).toEqual([{ share: 1, position: Uint8Array.of(2) }]);

  await gateway.resumedCopy(1, putSlot('b', 'new'), putSlot('d', 'new'));
  expect(yard.get(hawser.snapshot(), 'a')).toBeUndefined();
  await gateway.endFrame(200);

  const slots = ['a', 'b', 'c', 'd'].map((slot) => yard.get(hawser.snapshot(), slot));
  expect(slots).toEqual(['kept', 'new', undefined, 'new']);
  gateway.breakLink();
  await gateway.welcome();
  expect(gateway.sent('resumePoints')).toEqual([]);
});

test.each([
  { what: 'gets further each time goes on', keysPerTry: 1, fails: false },
  { what: 'gets no further fails', keysPerTry: 0, fails: true },
])('an open on a link that breaks and $what', async ({ keysPerTry, fails }) => {
  const { gateway, hawser } = await ScriptedGateway.start();
  const onFailure = vi.fn();
  hawser.open('crane').catch(onFailure);
  await gateway.pulse();

  for (let tries = 0; tries < 20; tries++) {
    await gateway.opened(gateway.sent('open').at(-1)?.request ?? 0, 3);
    await gateway.freshCopy(3, putSlot('a', 'x'));
    await vi.advanceTimersByTimeAsync(1100);
    await gateway.pulse();
    await gateway.progress(3, 100 - tries * keysPerTry);
    gateway.breakLink();
    await vi.advanceTimersByTimeAsync(300);
    await gateway.welcome();
  }

  expect(onFailure.mock.calls.length > 0).toBe(fails);
});

test('a download that the gateway ends starts again, but not for ever', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  const onFailure = vi.fn();
  hawser.open('crane').catch(onFailure);

  for (let tries = 1; tries <= 3; tries++) {
    expect(onFailure).not.toHaveBeenCalled();
    await gateway.opened(2, 3);
    await gateway.entrySlowly(3, 150, 60, 400, putSlot('a', 'x'.repeat(100)));
    await gateway.sendAway();
    await vi.advanceTimersByTimeAsync(300);
    await gateway.welcome();
  }

  expect(onFailure).toHaveBeenCalled();
});

test('a download starts again when the process moves because its gateway is about to stop', async () => {
  const { gateway, hawser } = await ScriptedGateway.start(['gateway:1', 'gateway:2']);
  const onFailure = vi.fn();
  hawser.open('crane').catch(onFailure);
  await gateway.opened(2, 3);
  await gateway.entrySlowly(3, 150, 60, 400, putSlot('a', 'x'.repeat(100)));

  await gateway.giveNotice();
  await gateway.welcome();
  const candidate = gateway.packets;
  await gateway.pulse();
  await gateway.welcome();
  await vi.advanceTimersByTimeAsync(300);

  expect(gateway.packets).not.toBe(candidate);
  expect(onFailure).not.toHaveBeenCalled();
});

test('an open that is never answered ends, though the frames of other shares fill the link', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  const onFailure = vi.fn();
  hawser.open('crane').catch(onFailure);

  for (let time = 101; time <= 108; time++) {
    await gateway.pulse();
    await gateway.entrySlowly(1, time, 10, 400, putSlot('a', 'x'.repeat(100)));
    await gateway.endFrame(time);
    if (time === 104) expect(onFailure).not.toHaveBeenCalled();
  }

  expect(onFailure).toHaveBeenCalled();
});

test('a long list of shares is not taken for silence', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  const session = gateway.packets;
  const names = Array.from({ length: 100 }, (_, i) => `ship-calls/${i}`);
  const listing = hawser.list('ship-calls/');

  await gateway.namesSlowly(2, names, 100, 400);

  expect(gateway.packets).toBe(session);
  expect(await listing).toEqual(names);
});

test('a link that carries only frames is given up', async () => {
  const { gateway } = await ScriptedGateway.start();
  const session = gateway.packets;
  for (let time = 101; time <= 117 && gateway.packets === session; time++) {
    await gateway.endFrame(time);
    await vi.advanceTimersByTimeAsync(100);
  }
  expect(gateway.packets).not.toBe(session);
});

test('so is one that carries only frames and their bookmarks', async () => {
  const { gateway } = await ScriptedGateway.start();
  const session = gateway.packets;
  for (let time = 101; time <= 117 && gateway.packets === session; time++) {
    await gateway.bookmark(1, 7n, time);
    await gateway.endFrame(time);
    await vi.advanceTimersByTimeAsync(100);
  }
  expect(gateway.packets).not.toBe(session);
});

test.each([
  { what: 'is sent again, as its gateway may have forgotten it', answersProbes: true, copies: 2 },
  { what: 'is not sent again while it may still be on its way up', answersProbes: false, copies: 1 },
])('an attempt that is long unanswered $what', async ({ answersProbes, copies }) => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  const id = hawser.newTransactionId();
  const outcome = hawser.tryTransact((tx) => yard.put(tx, 'a', 'lifted'), { id });

  for (let ms = 0; ms < 3_000; ms += 250) {
    await vi.advanceTimersByTimeAsync(250);
    await gateway.pulseFor(answersProbes ? gateway.lastProbe : 0);
  }

  expect(gateway.sent('submit')).toHaveLength(copies);
  await gateway.commitAll([id], 150);
  expect(await outcome).toMatchObject({ status: 'committed' });
});

test('a commit is told as soon as it is durable, before the view has it', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  const [id, onDurable] = [hawser.newTransactionId(), vi.fn()];
  const outcome = hawser.tryTransact((tx) => yard.put(tx, 'a', 'lifted'), { id, onDurable });
  await gateway.commit(id, 150);
  expect(onDurable).toHaveBeenCalledWith(150);

  await gateway.endFrame(150);
  expect(await outcome).toMatchObject({ status: 'committed', visible: true });
});

test.each([
  { roundTripMs: 0, isConnectedAfterMs: 1400, isDisconnectedAfterMs: 1800 },
  { roundTripMs: 300, isConnectedAfterMs: 2800, isDisconnectedAfterMs: 3400 },
])('with a round trip of $roundTripMs ms, commits are refused only once dialling has had its time', async (times) => {
  const { gateway, hawser } = await ScriptedGateway.start();
  // The first probe followed the welcome.
  await vi.advanceTimersByTimeAsync(times.roundTripMs);
  await gateway.pulseFor(1);

  await vi.advanceTimersByTimeAsync(times.isConnectedAfterMs);
  expect(hawser.state).toBe('connected');
  await vi.advanceTimersByTimeAsync(times.isDisconnectedAfterMs - times.isConnectedAfterMs);
  expect(hawser.state).toBe('disconnected');
});

test('round trips that were held up do not make a process wait long for a dial that is lost', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  for (let waited = 0; waited < 4000; waited += 500) {
    await gateway.pulse();
    await vi.advanceTimersByTimeAsync(500);
  }
  await gateway.pulseFor(1);
  gateway.breakLink();
  await vi.advanceTimersByTimeAsync(100);
  const lostDial = gateway.packets;

  await vi.advanceTimersByTimeAsync(6000);

  expect(gateway.packets).not.toBe(lostDial);
  expect(hawser.state).toBe('disconnected');
});

test('a call that has waited for a session is not sent too late for its answer', async () => {
  const { gateway, hawser, ship } = await ScriptedGateway.start();
  await vi.advanceTimersByTimeAsync(1_000);
  // This makes the round trip over a quarter of a second.
  await gateway.pulseFor(gateway.lastProbe - 1);
  gateway.breakLink();
  gateway.packets.length = 0;

  const hurried = hawser.tryTransact((tx) => ship.put(tx, 'a', 'x'), { deadlineMs: 300 });
  void hawser.tryTransact((tx) => ship.put(tx, 'b', 'x'));
  await gateway.welcome();
  await vi.advanceTimersByTimeAsync(300);

  expect(await hurried).toMatchObject({ status: 'refused' });
  expect(gateway.sent('submit')).toHaveLength(1);
});
