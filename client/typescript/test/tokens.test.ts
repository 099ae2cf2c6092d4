import { readFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { expect, onTestFinished, test, vi } from 'vitest';
import { WebSocket } from 'ws';
import { Hawser, type TokenSource } from '../src/index.js';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('secured');

async function connectWith(token: TokenSource, onDial = () => {}) {
  const ca = readFileSync(await cluster.ask('authority'));
  return cluster.connect(
    { token, openSocket: (url) => (onDial(), new WebSocket(url, { ca })) },
    `wss://${cluster.addresses}`,
  );
}

test('a missing or expired token is denied at once', async () => {
  for (const token of ['', await cluster.ask('token crane -1 write:*')]) {
    await expect(connectWith(token)).rejects.toMatchObject({ reason: 'denied' });
  }
});

test('a token is never sent without TLS', async () => {
  const openSocket = () => expect.unreachable('dialled');
  for (const token of ['secret', () => 'secret']) {
    const connecting = Hawser.connect('wss://a:1,b:1', { token, openSocket, deadlineMs: 100 });
    await expect(connecting).rejects.toThrow('only over TLS');
  }
});

test('a token gives only its grants', async () => {
  await (await connectWith(await cluster.ask('token root 600 write:*'))).create(['berth/1', 'payroll']);
  const crane = await connectWith(await cluster.ask('token crane 600 read:berth/*'));
  const lifts = (await crane.open('berth/1')).counter('lifts');

  expect(await crane.transact((tx) => lifts.get(tx))).toBe(0);
  expect(await crane.tryTransact((tx) => lifts.add(tx, 1))).toMatchObject({ status: 'refused', reason: 'denied' });
  await expect(crane.open('payroll')).rejects.toMatchObject({ reason: 'denied' });
  await expect(crane.admin('status')).rejects.toMatchObject({ reason: 'denied' });
});

test('one session outlives its first token if that is renewed, and ends if it is not', async () => {
  const shortToken = () => cluster.ask('token crane 5 write:*');
  const first = await shortToken();
  const fixed = await connectWith(first);
  let [token, dials] = [first, 0];
  const renewing = await connectWith(
    () => token,
    () => void dials++,
  );
  token = await cluster.ask('token crane 600 write:*');
  const lifts = (await fixed.create('renewal')).counter('lifts');
  await renewing.open('renewal');

  await expect.poll(() => fixed.state).toBe('disconnected');
  await sleep(500);

  expect(await fixed.tryTransact((tx) => lifts.add(tx, 1))).toMatchObject({ status: 'refused', reason: 'denied' });
  await renewing.transact((tx) => lifts.add(tx, 1));
  expect(dials).toBe(1);
});

// journal/bugs/a-hidden-tab-lets-its-token-expire.md
test('a page whose timer has stopped goes on asking for tokens', async () => {
  vi.useFakeTimers({ toFake: ['setInterval'] });
  onTestFinished(() => void vi.useRealTimers());
  const token = await cluster.ask('token crane 10 write:*');
  const source = vi.fn(() => token);
  const hidden = await connectWith(source);
  vi.useRealTimers();
  await hidden.create('hidden');

  await expect.poll(() => source.mock.calls.length, { timeout: 20_000 }).toBeGreaterThan(1);
});

// journal/bugs/a-renewal-waits-behind-an-upload.md
test.fails('a session outlives a token that expires during an upload', async () => {
  const ca = readFileSync(await cluster.ask('authority'));
  const next = await cluster.ask('token crane 600 write:*');
  await (await connectWith(next)).create('upload');
  let token = await cluster.ask('token crane 4 write:*');
  const expiry = sleep(5000, 'expired');
  let dials = 0;
  // A large packet trickles out until the token has expired, and later ones wait behind it.
  const openSocket = (url: string) => {
    const socket = new WebSocket(url, { ca });
    const send = socket.send.bind(socket);
    const trickle = async (packet: Uint8Array) => {
      for (; packet.length > 10_000 && !(await Promise.race([expiry, sleep(100)])); packet = packet.subarray(10_000))
        send(packet.subarray(0, 10_000), { fin: false });
      send(packet);
    };
    let sent = Promise.resolve();
    dials++;
    return Object.assign(socket, { send: (packet: Uint8Array) => void (sent = sent.then(() => trickle(packet))) });
  };
  const hawser = await cluster.connect({ token: () => token, openSocket }, `wss://${cluster.addresses}`);
  const plans = (await hawser.open('upload')).map('plans');

  await hawser.transact((tx) => ((token = next), plans.put(tx, 'a', 'x'.repeat(900_000))));

  expect(dials).toBe(1);
});

test('neither a lookup nor a refusal shows a share that the token may not read', async () => {
  const admin = await connectWith(await cluster.ask('token root 600 admin:*'));
  const clerk = await connectWith(await cluster.ask('token clerk 600 write:depot/open'));
  await admin.admin('create-index', { name: 'n', pattern: 'depot/*', map: 'slots', field: 'number', unique: true });
  const [secret] = await admin.create(['depot/secret', 'depot/open']);
  await admin.transact((tx) => secret!.map('slots').withShape('any').put(tx, 'a', { number: 'X' }));

  expect(await admin.find('n', 'X')).toHaveLength(1);

  const slots = (await clerk.remote('depot/open')).map('slots').withShape('any');
  const outcome = await clerk.tryTransact((tx) => slots.put(tx, 'b', { number: 'X' }));

  expect(outcome).toMatchObject({ status: 'aborted', reason: 'duplicate', conflict: undefined });
  expect(await clerk.find('n', 'X')).toEqual([]);
  await expect(clerk.remote('depot/secret')).rejects.toMatchObject({ reason: 'denied' });
});
