import { expect, test, vi } from 'vitest';
import { encode, type ToGateway } from '../src/wire/to-gateway.js';
import { ScriptedGateway } from './support/scripted-gateway.js';

const TICKET = Uint8Array.of(7, 7, 7);
const CREATE = { kind: 'open', request: 3, names: ['call'], create: true } as const;

const hasSent = (gateway: ScriptedGateway, message: ToGateway) =>
  gateway.packets.some((packet) => Buffer.from(packet).includes(Buffer.from(encode(message))));

/** Lets a call's deadline pass, while the gateway stays alive. */
async function outwait(gateway: ScriptedGateway, call: Promise<unknown>): Promise<unknown> {
  let failure: unknown;
  call.catch((error: unknown) => (failure = error));
  while (!failure) {
    await vi.advanceTimersByTimeAsync(100);
    await gateway.pulse();
  }
  return failure;
}

test('an order is repeated with its ticket in a new session', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  hawser.create('call').catch(() => {});
  await gateway.done(2);
  await gateway.ticket(3, TICKET);

  gateway.breakLink();
  await gateway.welcome();

  expect(hasSent(gateway, { kind: 'confirm', ticket: TICKET, order: CREATE })).toBe(true);
});

test('a creation whose caller has given up is not confirmed', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  const creation = hawser.create('call');
  await gateway.done(2);
  await outwait(gateway, creation);

  await gateway.ticket(3, TICKET);

  expect(hasSent(gateway, { kind: 'confirm', ticket: TICKET, order: CREATE })).toBe(false);
});

test('a caller that gets no answer to a confirmed order is told that it may take effect', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  const draining = hawser.admin('drain', { server: 3 });
  await gateway.ticket(2, TICKET);

  expect(String(await outwait(gateway, draining))).toContain('may have been carried out');
});

test('a deletion without an id is refused, and says what to write', async () => {
  const { hawser } = await ScriptedGateway.start();

  await expect(hawser.delete('call', undefined as never)).rejects.toThrow('hawser.locate(name)');
});

test('a confirmed order is not said to be denied, since another gateway may carry it out', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  const draining = hawser.admin('drain', { server: 3 }).catch((error: unknown) => error);
  await gateway.ticket(2, TICKET);
  gateway.breakLink();
  await gateway.welcome();

  await gateway.forbidRequest(2);

  expect(await draining).toMatchObject({ reason: 'unavailable' });
});

test('a creation first makes sure that no earlier deletion strikes the share, even if that is open', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  let isGiven = false;
  void hawser.create('ship').then(() => (isGiven = true));
  await vi.advanceTimersByTimeAsync(250);
  await gateway.endFrame(200, gateway.lastProbe);
  expect(hasSent(gateway, { kind: 'keep', request: 2, names: ['ship'] })).toBe(true);
  expect(isGiven).toBe(false);

  await gateway.done(2);
  await vi.advanceTimersByTimeAsync(250);
  await gateway.endFrame(300, gateway.lastProbe);
  expect(isGiven).toBe(true);
});

test('a deletion without an answer says how to repeat it', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  const deletion = hawser.delete('call', 8);
  await gateway.located(2, 8);

  expect(String(await outwait(gateway, deletion))).toContain("delete('call', 8)");
});

test('a deletion with an id strikes only that share', async () => {
  const { gateway, hawser } = await ScriptedGateway.start();
  const [late, meant] = [hawser.delete('call', 8), hawser.delete('call', 9)];
  await gateway.located(2, 9);
  expect(hasSent(gateway, { kind: 'delete', request: 4, share: 9, absentName: '' })).toBe(false);
  expect(await late).toBe(false);

  await gateway.located(3, 9);
  await gateway.done(4);
  expect(await meant).toBe(true);
});
