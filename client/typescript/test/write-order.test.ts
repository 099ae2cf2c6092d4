import { setTimeout as sleep } from 'node:timers/promises';
import { expect, test } from 'vitest';
import { WebSocket } from 'ws';
import type { Share, SharedMap, Transaction } from '../src/index.js';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('plain');

test('updates of an unopened share commit in order though the first fetch of one is held up', async () => {
  const office = await cluster.connect();
  const stored = (await office.create('order/fetch')).map<{ text: string }>('notes').withShape({ text: 'string' });
  await office.transact((tx) => stored.put(tx, 'a', { text: '' }));
  let onHeld: (() => void) | undefined;
  const openSocket = (url: string) => {
    const socket = new WebSocket(url);
    const send = socket.send.bind(socket);
    socket.send = (packet: Uint8Array) => {
      if (!onHeld || !Buffer.from(packet).includes(stored.share)) return send(packet);
      release = () => send(packet);
      onHeld();
      onHeld = undefined;
    };
    return socket;
  };
  let release = () => {};
  const page = await cluster.connect({ openSocket });
  const notes = (await page.remote(stored.share)).map<{ text: string }>('notes').withShape({ text: 'string' });
  const type = (text: string) => page.transact((tx) => void notes.update(tx, 'a', { set: { text } }));

  const held = new Promise<void>((resume) => (onHeld = resume));
  const first = type('x');
  await held;
  const second = type('xy');
  await Promise.race([second, sleep(1_000)]);
  release();
  await Promise.all([first, second]);

  expect(await office.transact((tx) => stored.get(tx, 'a'))).toEqual({ text: 'xy' });
});

type Notes = SharedMap<string, { text: string; edits: number }>;
const WAYS: Record<string, (tx: Transaction, notes: Notes, text: string) => unknown> = {
  put: (tx, notes, text) => notes.put(tx, 'a', { text, edits: 0 }),
  set: (tx, notes, text) => notes.update(tx, 'a', { set: { text } }),
  setAndAdd: (tx, notes, text) => notes.update(tx, 'a', { set: { text }, add: { edits: 1 } }),
  readAndPut: (tx, notes, text) => notes.put(tx, 'a', { ...notes.require(tx, 'a'), text }),
};
const notesIn = (share: Share): Notes =>
  share.map<{ text: string; edits: number }>('notes').withShape({ text: 'string', edits: 'number' });

test.each(Object.keys(WAYS).flatMap((way) => [`${way} open`, `${way} remote`]))(
  'a write by %s is not overtaken while its attempt is lost with its link',
  async (name) => {
    const [way, access] = name.split(' ') as [string, 'open' | 'remote'];
    const office = await cluster.connect();
    const stored = notesIn(await office.create(`order/${way}-${access}`));
    await office.transact((tx) => stored.put(tx, 'a', { text: '', edits: 0 }));
    let onLost: ((socket: WebSocket) => void) | undefined;
    const openSocket = (url: string) => {
      const socket = new WebSocket(url);
      const send = socket.send.bind(socket);
      socket.send = (packet: Uint8Array) => {
        if (!onLost || !Buffer.from(packet).includes('the first text')) return send(packet);
        onLost(socket);
        onLost = undefined;
      };
      return socket;
    };
    const page = await cluster.connect({ openSocket });
    const notes = notesIn(await page[access](stored.share));
    const type = (text: string) => page.transact((tx) => void WAYS[way]!(tx, notes, text));

    const lost = new Promise<WebSocket>((resume) => (onLost = resume));
    const first = type('the first text');
    const socket = await lost;
    const later = Promise.all(['a', 'ab', 'abc'].map(type));
    await Promise.race([later, sleep(300)]);
    socket.terminate();
    await Promise.all([first, later]);

    expect(await office.transact((tx) => stored.require(tx, 'a').text)).toBe('abc');
  },
);

test.each(['put', 'set', 'setAndAdd'])(
  'a burst of writes by %s takes few round trips, and ends as the last',
  async (way) => {
    const page = await cluster.connect();
    const notes = notesIn(await page.create(`order/burst-${way}`));
    await page.transact((tx) => notes.put(tx, 'a', { text: '', edits: 0 }));
    let [sent, mostInFlight] = [0, 0];
    const observed = async (number: number) => {
      await page.transact((tx) => void WAYS[way]!(tx, notes, `${number}`), {
        onDurable: () => (mostInFlight = Math.max(mostInFlight, ++sent)),
      });
      sent = 0;
    };

    await Promise.all(Array.from({ length: 3_000 }, (_, index) => observed(index + 1)));

    expect(notes.require(page.snapshot(), 'a').text).toBe('3000');
    expect(mostInFlight).toBeGreaterThan(10);
  },
);
