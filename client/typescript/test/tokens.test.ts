import { readFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { expect, test } from 'vitest';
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

test('neither a lookup nor a refusal shows a share that the token may not read', async () => {
  const admin = await connectWith(await cluster.ask('token root 600 admin:*'));
  const clerk = await connectWith(await cluster.ask('token clerk 600 write:depot/open'));
  await admin.admin('create-index', { name: 'n', pattern: 'depot/*', map: 'slots', field: 'number', unique: true });
  const [secret] = await admin.create(['depot/secret', 'depot/open']);
  await admin.transact((tx) => secret!.map('slots').put(tx, 'a', { number: 'X' }));

  expect(await admin.find('n', 'X')).toHaveLength(1);

  const slots = (await clerk.remote('depot/open')).map('slots');
  const outcome = await clerk.tryTransact((tx) => slots.put(tx, 'b', { number: 'X' }));

  expect(outcome).toMatchObject({ status: 'aborted', reason: 'duplicate', conflict: undefined });
  expect(await clerk.find('n', 'X')).toEqual([]);
  await expect(clerk.remote('depot/secret')).rejects.toMatchObject({ reason: 'denied' });
});
