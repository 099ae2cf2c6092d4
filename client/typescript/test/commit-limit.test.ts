import { expect, test, vi } from 'vitest';
import { ScriptedGateway } from './support/scripted-gateway.js';

const OVERLOADED = 7;

test('a commit for which the servers lack the memory is refused without being sent', async () => {
  const { gateway, hawser, ship } = await ScriptedGateway.start();
  await gateway.limitCommits(1_000);

  const outcome = hawser.tryTransact((tx) => ship.put(tx, 'a', 'x'.repeat(1_000)));
  await vi.advanceTimersByTimeAsync(10);

  expect(gateway.sent('submit')).toEqual([]);
  expect(await outcome).toMatchObject({
    status: 'refused',
    reason: 'overloaded',
    message: expect.stringContaining('too large for the memory'),
  });
});

test('one that has been sent is not repeated while it is over the limit', async () => {
  const { gateway, hawser, ship } = await ScriptedGateway.start();
  void hawser.tryTransact((tx) => ship.put(tx, 'a', 'x'.repeat(1_000)));
  await vi.advanceTimersByTimeAsync(0);
  expect(gateway.sent('submit')).toHaveLength(1);

  gateway.breakLink();
  gateway.packets.length = 0;
  await gateway.welcome(42n, 1_000);
  await vi.advanceTimersByTimeAsync(300);
  expect(gateway.sent('submit')).toEqual([]);

  await gateway.limitCommits(2_000);
  await vi.advanceTimersByTimeAsync(300);
  expect(gateway.sent('submit')).toHaveLength(1);
});

test('one that waits for room is refused once the limit falls below it', async () => {
  const { gateway, hawser, ship } = await ScriptedGateway.start();
  const id = hawser.newTransactionId();
  const ended = vi.fn();
  void hawser.tryTransact((tx) => ship.put(tx, 'a', 'x'.repeat(1_000)), { id }).then(ended);
  await vi.advanceTimersByTimeAsync(0);
  await gateway.holdBack();
  await gateway.refuse(id, OVERLOADED);
  expect(ended).not.toHaveBeenCalled();

  await gateway.limitCommits(1_000);
  await vi.advanceTimersByTimeAsync(300);

  expect(gateway.sent('submit')).toHaveLength(1);
  expect(ended).toHaveBeenCalledWith(
    expect.objectContaining({
      status: 'refused',
      reason: 'overloaded',
      message: expect.stringContaining('too large for the memory'),
    }),
  );
});
