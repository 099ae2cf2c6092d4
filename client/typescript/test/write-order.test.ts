import { setTimeout as sleep } from 'node:timers/promises';
import { expect, test } from 'vitest';
import { WebSocket } from 'ws';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('plain');

// journal/bugs/typed-text-ends-as-an-earlier-keystroke.md
test.fails('updates of an unopened share commit in order though the first fetch of one is held up', async () => {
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
  await Promise.race([second, sleep(10_000)]);
  release();
  await Promise.all([first, second]);

  expect(await office.transact((tx) => stored.get(tx, 'a'))).toEqual({ text: 'xy' });
});
