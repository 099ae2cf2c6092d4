import { setTimeout as sleep } from 'node:timers/promises';
import { expect, test } from 'vitest';
import { WebSocket } from 'ws';
import { field, type Hawser, type Share, type Transaction } from '../src/index.js';
import { useCluster } from './support/cluster.js';

// These are the bursts of Java's OverlappingWritesTest. $ORDER_SEEDS asks for more seeds.
const cluster = useCluster('plain');

interface Note {
  text: string;
  other: string;
  edits: number;
}
interface Model {
  notes: Note[];
  jobs: string[];
}

const KINDS = ['put', 'rewrite', 'set', 'setOther', 'copy', 'add', 'compute', 'combine', 'move'] as const;
const FIRST: Note = { text: 'a', other: 'a', edits: 0 };
const JOBS = ['v', 'w', 'x', 'y', 'z'];

const notesIn = (share: Share) =>
  share.map<Note>('notes').withShape({ text: 'string', other: 'string', edits: 'number' });

class Dice {
  constructor(private state: number) {}

  below(limit: number): number {
    this.state = (Math.imul(this.state, 1664525) + 1013904223) >>> 0;
    return Math.floor((this.state / 2 ** 32) * limit);
  }

  chance = (part: number): boolean => this.below(1000) < part * 1000;
  pick = <T>(all: readonly T[]): T => all[this.below(all.length)]!;
}

function draw(kind: (typeof KINDS)[number], dice: Dice, share: Share) {
  const [notes, at, text, job] = [notesIn(share), dice.pick([0, 0, 0, 1]), dice.pick(['a', 'b', 'c']), dice.pick(JOBS)];
  const [key, anchor] = [`${at}`, dice.pick(JOBS.filter((other) => other !== job))];
  const [operator, edits, number] = [dice.below(4), field('edits'), text.charCodeAt(0)];
  const combined = [edits.max(number), edits.min(number - 90), edits.times(2), edits.times(2).plus(number)];
  const results = (was: number) => [Math.max(was, number), Math.min(was, number - 90), 2 * was, 2 * was + number];
  const change = (note: Note): Note =>
    ({
      put: { text, other: text, edits: 0 },
      rewrite: { ...note, text },
      set: { ...note, text },
      setOther: { ...note, other: text },
      copy: { ...note, other: note.text },
      add: { ...note, edits: note.edits + 1 },
      compute: { ...note, edits: text.charCodeAt(0) },
      combine: { ...note, edits: results(note.edits)[operator]! },
      move: note,
    })[kind];
  const bodies: Record<typeof kind, (tx: Transaction) => unknown> = {
    put: (tx) => notes.put(tx, key, change(FIRST)),
    rewrite: (tx) => notes.put(tx, key, change(notes.require(tx, key))),
    set: (tx) => notes.update(tx, key, { set: { text } }),
    setOther: (tx) => notes.update(tx, key, { set: { other: text } }),
    copy: (tx) => notes.update(tx, key, { set: { other: notes.require(tx, key).text } }),
    add: (tx) => notes.update(tx, key, { add: { edits: 1 } }),
    compute: (tx) => notes.update(tx, key, { set: { edits: text.charCodeAt(0) }, returning: ['edits'] }),
    combine: (tx) => notes.update(tx, key, { set: { edits: combined[operator]! } }),
    move: (tx) => share.list<string>('jobs')[operator < 2 ? 'moveBefore' : 'moveAfter'](tx, job, anchor),
  };
  const effect = (model: Model) => {
    model.notes[at] = change(model.notes[at]!);
    if (kind !== 'move') return;
    model.jobs = model.jobs
      .filter((other) => other !== job)
      .flatMap((other) => (other !== anchor ? other : operator < 2 ? [job, other] : [other, job]));
  };
  return { name: `${kind} ${kind === 'move' ? job + anchor : at + text}${operator}`, body: bodies[kind], effect };
}

/** Returns the calls of the burst, if it ended wrongly. */
async function play(seed: number, office: Hawser, page: Hawser, breakLink: () => void): Promise<string[]> {
  const dice = new Dice(Math.imul(seed, 0x9e3779b1));
  const [stored, rivals] = (await office.create([`burst/${seed}`, `busy/${seed}`])) as [Share, Share];
  await office.transact((tx) => {
    for (const key of ['0', '1']) notesIn(stored).put(tx, key, FIRST);
    for (const job of JOBS) stored.list<string>('jobs').append(tx, job, job);
  });
  const share = await page.open(stored.name);
  const busy = (await page[dice.chance(0.6) ? 'open' : 'remote'](rivals.name)).counter('busy');
  await page.transact((tx) => notesIn(share).require(tx, '0'));

  const kinds = Array.from({ length: 1 + dice.below(3) }, () => dice.pick(KINDS));
  const size = 2 + dice.below(13);
  const faultAt = dice.below(4 * size);
  const burst = [];
  for (let i = 0; i < size; i++) {
    const kind = dice.pick(kinds);
    const step = draw(kind, dice, share);
    const readsBusy = dice.chance(0.3);
    // What only a rerun writes is ordered if it is overwritten unread.
    const other = ['put', 'set', 'setOther'].includes(kind) && dice.chance(0.5) ? 'later' : 'first';
    const writesIn = !readsBusy || dice.chance(0.6) ? 'all' : other;
    const runs = { whole: 0, hasWritten: false };
    const rival = office.transact((tx) => rivals.counter('busy').add(tx, 1));
    if (readsBusy && dice.chance(0.5)) await Promise.race([rival, sleep(1)]);
    const outcome = page.tryTransact((tx) => {
      if (readsBusy) busy.get(tx);
      runs.hasWritten = writesIn === 'all' || (writesIn === 'first') === (runs.whole === 0);
      if (runs.hasWritten) step.body(tx);
      runs.whole++;
    });
    burst.push({
      step,
      name: step.name + (readsBusy ? ` after a read, in runs: ${writesIn}` : ''),
      outcome,
      runs,
      rival,
    });
    if (i === faultAt) breakLink();
    if (dice.chance(0.3)) await sleep(dice.pick([0, 5]));
  }

  const model: Model = { notes: [FIRST, FIRST], jobs: JOBS };
  for (const { step, outcome, runs, rival } of burst) {
    const [{ status }] = await Promise.all([outcome, rival]);
    expect(status).not.toBe('unknown');
    if (status === 'committed' && runs.hasWritten) step.effect(model);
  }
  const found = await office.transact((tx) => ({
    notes: ['0', '1'].map((key) => notesIn(stored).require(tx, key)),
    jobs: stored.list<string>('jobs').ids(tx),
  }));
  const textOf = ({ notes, jobs }: Model) =>
    [...notes.map(({ text, other, edits }) => text + other + edits), ...jobs].join();
  const calls = burst.map(({ name }) => name).join('; ');
  return textOf(found) === textOf(model)
    ? []
    : [`seed ${seed}: ${calls} ended as ${textOf(found)}, not ${textOf(model)}`];
}

test('a burst ends as its calls that committed would, one after another', async () => {
  let socket: WebSocket;
  const office = await cluster.connect();
  const page = await cluster.connect({ openSocket: (url) => (socket = new WebSocket(url)) });

  const wrong: string[] = [];
  for (let seed = 1; seed <= Number(process.env.ORDER_SEEDS ?? 60); seed++)
    wrong.push(...(await play(seed, office, page, () => socket.terminate())));

  expect(wrong).toEqual([]);
});

// journal/bugs/a-backlog-whose-last-call-fails-ends-out-of-order.md
test('a backlog commits in its order, though its packets pass each other and its last call is aborted', async () => {
  let dice = new Dice(0);
  const openSocket = (url: string) => {
    const socket = new WebSocket(url);
    const send = socket.send.bind(socket);
    socket.send = (packet: Uint8Array) => {
      const copy = Buffer.from(packet);
      if (copy.includes('keystroke')) setTimeout(() => send(copy), dice.pick([2, 5, 30]));
      else send(packet);
    };
    return socket;
  };
  const page = await cluster.connect({ openSocket });
  const notes = notesIn(await page.create('burst/backlog'));
  await page.transact((tx) => notes.put(tx, 'n', FIRST));

  for (let seed = 1; seed <= Number(process.env.ORDER_SEEDS ?? 20); seed++) {
    dice = new Dice(Math.imul(seed, 0x9e3779b1));
    const [size, puts, abort] = [4 + dice.below(30), dice.chance(0.5), new AbortController()];
    const backlog = [];
    for (let i = 0; i < size; i++) {
      const text = `keystroke ${dice.below(3)}`;
      const type = (tx: Transaction) =>
        void (puts ? notes.put(tx, 'n', { ...FIRST, text }) : notes.update(tx, 'n', { set: { text } }));
      backlog.push(page.tryTransact(type, i === size - 1 ? { signal: abort.signal } : {}));
      if (dice.chance(0.5)) await sleep(1);
    }
    abort.abort();

    const times = (await Promise.allSettled(backlog)).flatMap((call) =>
      call.status === 'fulfilled' && call.value.status === 'committed' ? call.value.time : [],
    );
    expect(times.length, `seed ${seed}`).toBeGreaterThanOrEqual(size - 1);
    expect(times, `seed ${seed}`).toEqual([...times].sort((one, other) => one - other));
  }
});

/** Returns the most calls of the backlog's last third that were confirmed before the view had any of them. */
async function mostTogether(page: Hawser, write: (tx: Transaction, number: number) => unknown): Promise<number> {
  let [confirmed, most] = [0, 0];
  const observed = async (number: number) => {
    await page.tryTransact((tx) => void write(tx, number), {
      onDurable: () => number >= 100 && (most = Math.max(most, ++confirmed)),
    });
    confirmed = 0;
  };
  await Promise.all(Array.from({ length: 150 }, (_, number) => observed(number)));
  return most;
}

// journal/bugs/a-few-failed-guards-get-a-backlog-refused.md
test('a backlog still goes together after a few of its guards have failed', async () => {
  const page = await cluster.connect();
  const notes = notesIn(await page.create('burst/guards'));
  // This raises the limit on attempts in flight, so that the whole backlog is behind each guard.
  await Promise.all(Array.from({ length: 1000 }, () => page.transact((tx) => notes.put(tx, 'n', FIRST))));

  const most = await mostTogether(page, (tx, number) =>
    notes.update(tx, 'n', { set: { text: `${number}` }, onlyIf: { edits: number < 80 && number % 10 === 5 ? 1 : 0 } }),
  );

  expect(notes.require(page.snapshot(), 'n').text).toBe('149');
  expect(most).toBeGreaterThan(1);
});

// journal/bugs/typing-into-a-list-is-refused-on-a-slow-link.md
test('inserts that each follow the one before go together', async () => {
  const page = await cluster.connect();
  const letters = (await page.create('burst/typing')).list<string>('letters');
  await page.transact((tx) => letters.append(tx, '-1', ''));

  const most = await mostTogether(page, (tx, number) => letters.insertAfter(tx, `${number - 1}`, `${number}`, ''));

  expect(letters.ids(page.snapshot())).toEqual(Array.from({ length: 151 }, (_, index) => `${index - 1}`));
  expect(most).toBeGreaterThan(1);
});
