// A process that takes numbers from one object until its input ends, and then prints all that it was told as JSON.
// Its arguments are its name, a gateway's address, and 'stays' if its main session may go nowhere else.
import { setTimeout as sleep } from 'node:timers/promises';
import { Hawser } from '@hawser/client';
import { WebSocket } from 'ws';
import { Reader } from '../../dist/kernel/reader.js';
import { readBookmark } from '../../dist/wire/bookmark.js';
import { decodePacket } from '../../dist/wire/to-process.js';

const [name, address, stays] = process.argv.slice(2);
const SHORTCUT_HELLO = 111;
const BOOKMARKS_OF_HELLO = 41;
const report = { taken: [], notApplied: [], faults: [] };
let verdictsByShortcut = 0;

function isShortcutHello(packet) {
  const input = new Reader(packet);
  if (packet[0] === BOOKMARKS_OF_HELLO) {
    input.byte();
    input.list(readBookmark);
  }
  return input.byte() === SHORTCUT_HELLO;
}

/** Counts the commits that a shortcut confirms. */
function openSocket(url) {
  const socket = new WebSocket(url);
  const send = socket.send.bind(socket);
  let isShortcut;
  socket.send = (packet) => {
    isShortcut ??= isShortcutHello(packet);
    if (stays && !isShortcut && new URL(url).host !== address) socket.terminate();
    else send(packet);
  };
  socket.on('message', (packet) => {
    if (isShortcut)
      verdictsByShortcut += decodePacket(new Uint8Array(packet)).filter(({ kind }) => kind === 'committed').length;
  });
  return socket;
}

const hawser = await Hawser.connect(address, { openSocket, deadlineMs: 60_000 });
const [desk, left, right] = await hawser.open(['desk', 'left', 'right']);
const [numbers, holders] = [desk.map('numbers').withShape({ next: 'number' }), desk.map('holders', 'integer')];
const sides = [left, right].map((share) => share.counter('weight'));

let seen = { time: 0, next: 0 };
function check(view) {
  const { next } = numbers.require(view, 'next');
  if (view.time < seen.time || next < seen.next) report.faults.push(`a step back at ${view.time}`);
  if (sides[0].get(view) + sides[1].get(view) !== 0) report.faults.push(`half a commit at ${view.time}`);
  if (holders.has(view, next) || (next > 0 && !holders.has(view, next - 1))) report.faults.push(`a gap at ${next}`);
  seen = { time: view.time, next };
}
hawser.watch(check);

let isFinished = false;
process.stdin.on('data', () => console.log(JSON.stringify({ commits: report.taken.length, verdictsByShortcut })));
process.stdin.on('end', () => (isFinished = true));

async function takeNumbers(loop) {
  for (let call = 0; !isFinished; call++) {
    const holder = `${name}/${loop}/${call}`;
    let number;
    const outcome = await hawser.tryTransact((tx) => {
      queueMicrotask(() => check(hawser.snapshot()));
      number = numbers.require(tx, 'next').next;
      numbers.put(tx, 'next', { next: number + 1 });
      holders.put(tx, number, holder);
    });
    let { status, time } = outcome;
    while (status === 'unknown') ({ status, time } = await hawser.resolve(outcome.id));
    if (status === 'committed') {
      report.taken.push({ number, holder, time });
    } else {
      report.notApplied.push(holder);
      await sleep(20);
    }
  }
}

/** Keeps commits across the other shares under way, so that excerpts have entries and are held back by prepared attempts. */
async function shiftWeight() {
  while (!isFinished) {
    const weight = 1 + Math.floor(Math.random() * 2 ** 20);
    await hawser.tryTransact((tx) => sides.forEach((side, i) => side.add(tx, i === 0 ? weight : -weight)));
    await sleep(10);
  }
}

await Promise.all([takeNumbers(0), takeNumbers(1), shiftWeight()]);
hawser.close();
console.log(JSON.stringify(report));
