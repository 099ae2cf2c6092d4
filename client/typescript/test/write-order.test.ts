// journal/bugs/typed-text-ends-as-an-earlier-keystroke.md
import { expect, test, vi } from 'vitest';
import { WebSocket } from 'ws';
import type { Outcome } from '../src/index.js';
import { Delivery } from '../src/transaction/delivery.js';
import { useCluster } from './support/cluster.js';
import { ScriptedGateway } from './support/scripted-gateway.js';

const cluster = useCluster('plain');
const [SHIP, ABANDONED] = [2, 4];
const sleep = (ms: number) => new Promise((resume) => setTimeout(resume, ms));
const timesOf = (outcomes: Outcome<unknown>[]) => outcomes.map((it) => (it.status === 'committed' ? it.time : NaN));

test.for(['open', 'remote'] as const)(
  'updates commit in order though some are held up on the way: %s',
  async (path) => {
    const office = await cluster.connect();
    const stored = (await office.create(`order/${path}`)).map<{ text: string }>('notes');
    await office.transact((tx) => stored.put(tx, 'a', { text: '' }));
    const toDelay = new Set(['key 2.', 'key 9.', 'key 17.']);
    const openSocket = (url: string) => {
      const socket = new WebSocket(url);
      const send = socket.send.bind(socket);
      socket.send = (packet: Uint8Array) => {
        const late = [...toDelay].find((text) => Buffer.from(packet).includes(text));
        if (late === undefined) return send(packet);
        toDelay.delete(late);
        setTimeout(() => send(packet), 150);
      };
      return socket;
    };
    const page = await cluster.connect({ openSocket });
    const notes = (await page[path](stored.share)).map<{ text: string }>('notes');

    const calls = [];
    for (let key = 0; key < 20; key++) {
      calls.push(page.tryTransact((tx) => notes.update(tx, 'a', { set: { text: `key ${key}.` } })));
      await sleep(5);
    }

    const times = timesOf(await Promise.all(calls));
    expect(times).toEqual(times.filter((time) => time > 0).sort((a, b) => a - b));
    expect(await office.transact((tx) => stored.get(tx, 'a'))).toEqual({ text: 'key 19.' });
  },
);

test('a burst of puts of one key needs few second attempts', async () => {
  const page = await cluster.connect();
  const notes = (await page.create('order/burst')).map<number>('notes');
  const attempts = vi.spyOn(Delivery.prototype, 'start');

  await Promise.all(Array.from({ length: 200 }, (_, i) => page.transact((tx) => notes.put(tx, 'a', i))));

  expect(notes.get(page.snapshot(), 'a')).toBe(199);
  expect(attempts.mock.calls.length).toBeLessThan(300);
  attempts.mockRestore();
});

async function start() {
  const scene = await ScriptedGateway.start();
  await scene.gateway.switchTo(10);
  /** Returns each attempt that has been sent since the last look, as its id and those that it follows. */
  const takeSent = async () => {
    await vi.advanceTimersByTimeAsync(0);
    const attempts = scene.gateway.sent('submit');
    scene.gateway.packets.length = 0;
    return attempts.map(({ id, parts }) => [id, ...parts.flatMap(({ guards }) => guards.map((it) => it.earlier))]);
  };
  const put = (value: number) =>
    void scene.hawser.tryTransact((tx) => scene.shares[0]!.counter('lifts').set(tx, value));
  return { ...scene, takeSent, put };
}

test('calls that came too early wait for the one before, and then go on together', async () => {
  const { gateway, takeSent, put } = await start();
  [1, 2, 3].forEach(put);
  const sent = await takeSent();
  const [a = '', b = '', c = ''] = sent.map(([id]) => id);
  expect(sent).toEqual([[a], [b, a], [c, b]]);

  for (const id of [b, c]) await gateway.denyKey(id, '', 7, ABANDONED, 1, 0);
  expect(await takeSent()).toEqual([]);
  await gateway.commit(a, 200);

  expect(await takeSent()).toEqual([[b], [c, b]]);
});

test('a call that was sent to a lost group gives up its place in the other shares', async () => {
  const { gateway, hawser, shares, takeSent, put } = await start();
  void hawser.tryTransact((tx) => shares.forEach((share) => share.counter('lifts').set(tx, 1)));
  put(2);
  const [, b = ''] = (await takeSent()).map(([id]) => id);
  await gateway.denyKey(b, '', 7, ABANDONED, 1, 0);

  await gateway.pulse(SHIP);

  expect(await takeSent()).toEqual([[b]]);
});

test('calls keep their order in a share whose leader is lost while they fetch', async () => {
  const { gateway, hawser, takeSent } = await start();
  const finding = hawser.remote('bills');
  await gateway.fetchedNothing(2, 3);
  const bills = await finding;
  void hawser.tryTransact((tx) => (bills.queue('bills').append(tx, { euros: 1 }), bills.counter('due').set(tx, 1)));
  void hawser.tryTransact((tx) => bills.counter('due').set(tx, 2));
  await vi.advanceTimersByTimeAsync(400);

  for (const { request } of gateway.sent('fetch')) await gateway.refuseRequest(request);

  expect(await takeSent()).toEqual([]);
});

// journal/bugs/typed-text-ends-as-an-earlier-keystroke.md
test.fails('updates of an unopened share commit in order though the first fetch of one is held up', async () => {
  const office = await cluster.connect();
  const stored = (await office.create('order/fetch')).map<{ text: string }>('notes');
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
  const notes = (await page.remote(stored.share)).map<{ text: string }>('notes');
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
