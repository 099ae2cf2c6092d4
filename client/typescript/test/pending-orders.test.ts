import { expect, test, vi } from 'vitest';
import { InDoubtError, type Transaction } from '../src/index.js';
import type { Change } from '../src/kernel/writes.js';
import { encodeObject } from '../src/values/objects.js';
import { doubtOf, putSlot, ScriptedGateway, SOME_ID } from './support/scripted-gateway.js';

// Optimistic calls, the frames with their commits, and their outcomes come in any order.
const FENCED = 7;

/** Each booking adds to a counter, appends to a queue and sets a note in one share, and fills a slot in the other. It reads nothing. */
async function booking() {
  const { gateway, hawser, shares, yard, ship } = await ScriptedGateway.start();
  const [lifts, gate] = [shares[0]!.counter('lifts'), shares[0]!.queue<string>('gate')];
  const views: { count: number; queued: string[]; note: string | undefined; loaded: string[] }[] = [];
  hawser.liveQuery(
    (now) => ({ count: lifts.get(now), queued: gate.values(now), note: yard.get(now, 'note'), loaded: ship.keys(now) }),
    (view) => views.push(view!),
  );
  async function book(name: string, deadlineMs = 10_000, setsNote = true) {
    const id = hawser.newTransactionId();
    const body = (tx: Transaction) => {
      lifts.add(tx, 1);
      gate.append(tx, name);
      if (setsNote) yard.put(tx, 'note', name);
      ship.put(tx, name, name);
    };
    void hawser.tryTransact(body, { id, deadlineMs, optimistic: true });
    await gateway.pulse();
    return id;
  }
  return { gateway, hawser, views, book };
}

const changesOf = (name: string, time: number, setsNote = true): Change[][] => [
  [
    { kind: 'add', key: 'lifts\x07', delta: 1n },
    { kind: 'put', key: `gate\x08${time}`, object: encodeObject(name) },
    ...(setsNote ? [putSlot('note', name)] : []),
  ],
  [putSlot(name, name)],
];

// journal/bugs/pending-writes-vanish-though-they-commit.md
test.for(Array.from({ length: 60 }, (_, i) => i + 1))(
  'each view has whole transactions, each once, and keeps those that win: seed %i',
  async (seed) => {
    let state = seed * 7919;
    const random = (bound: number) => (state = (state * 48271) % 0x7fffffff) % bound;
    const { gateway, views, book } = await booking();
    const answers: (() => Promise<void>)[] = [];
    const frames: typeof answers = [];
    const winners: string[] = [];
    // Two calls that set the note are never in flight together, so the others leave it alone.
    const withoutNote = new Set<string>();
    let isNoteInFlight = false;
    const commit = (id: string, name: string, time: number) =>
      frames.push(async () => {
        const isCatchUp = random(3) === 0;
        for (const [i, changes] of changesOf(name, time, !withoutNote.has(name)).entries())
          await (isCatchUp ? gateway.netChange(i + 1, ...changes) : gateway.entryOf(id, i + 1, time, ...changes));
        await gateway.endFrame(time);
      });

    // Steps are far apart in the cluster's time, as on a slow link.
    for (let i = 101; i < 140 || answers.length + frames.length > 0; i++) {
      const time = i * 1_000_000;
      const [name, step, checked] = [`n${time}`, random(i < 140 ? 4 : 2), views.length - 1];
      const shown = [...winners];
      if (step < 2) await [answers, frames][step]!.shift()?.();
      else if (step === 2) commit(SOME_ID, name, time);
      else if (answers.length < 3) {
        const setsNote = !isNoteInFlight;
        if (!setsNote) withoutNote.add(name);
        isNoteInFlight = true;
        const [id, wins] = [await book(name, 10_000, setsNote), random(4) > 0];
        if (wins) {
          winners.push(name);
          commit(id, name, time);
        }
        answers.push(() => {
          if (setsNote) isNoteInFlight = false;
          return wins ? gateway.commit(id, time) : gateway.deny(id, 'note', 1, FENCED);
        });
      }

      for (const { count, queued, note, loaded } of views.slice(checked)) {
        expect([count, [...queued].sort(), note]).toEqual([
          loaded.length,
          loaded,
          queued.filter((each) => !withoutNote.has(each)).at(-1),
        ]);
        expect(loaded).toEqual(expect.arrayContaining(shown));
      }
    }
    expect(winners).not.toEqual([]);
  },
);

// journal/bugs/a-pending-append-hides-the-one-before.md
test('pending appends queue behind each other', async () => {
  const { views, book } = await booking();

  for (const name of ['a', 'b']) await book(name);

  expect(views.at(-1)!.queued).toEqual(['a', 'b']);
});

test('an outcome that does not come holds the queries back until its call ends, and its commit shows once', async () => {
  const { gateway, views, book } = await booking();
  await book('a', 2_000);

  for (const [i, changes] of changesOf('a', 101).entries()) await gateway.netChange(i + 1, ...changes);
  await gateway.netChange(2, putSlot('b', 'b'));
  await gateway.endFrame(102);
  await gateway.endFrame(1_000_103);
  expect(views.at(-1)).toEqual({ count: 1, queued: ['a'], note: 'a', loaded: ['a'] });
  await vi.advanceTimersByTimeAsync(2_000);

  expect(views.at(-1)).toEqual({ count: 1, queued: ['a'], note: 'a', loaded: ['a', 'b'] });
});

test('a commit that is in doubt holds no query back', async () => {
  const { gateway, views, book } = await booking();
  const id = await book('a');

  await gateway.netChange(1, doubtOf(id, 'other'), { kind: 'add', key: 'lifts\x07', delta: 5n });
  await gateway.endFrame(102);

  expect(views.at(-1)).toEqual({ count: 6, queued: ['a'], note: 'a', loaded: ['a'] });
});

test('a pending write stays while a share is opened, which shows once the outcome has come', async () => {
  const { gateway, hawser, views, book } = await booking();
  const id = await book('a');
  const opening = hawser.open('quay');
  await gateway.opened(2, 3);
  await gateway.freshCopy(3, putSlot('q', 'b'));
  await gateway.netChange(1, putSlot('note', 'b'));
  await gateway.endFrame(102);
  const [quay, shown] = [(await opening).map('slots'), [] as unknown[]];
  hawser.liveQuery(
    (now) => quay.get(now, 'q'),
    (box) => shown.push(box),
    (obstacle) => shown.push(obstacle),
  );
  await gateway.pulse();
  expect(shown).toEqual([expect.any(InDoubtError)]);

  await gateway.commit(id, 103);

  expect(shown.at(-1)).toBe('b');
  expect(views.slice(1).filter(({ note }) => note !== 'a')).toEqual([]);
});

// journal/bugs/pending-writes-vanish-though-they-commit.md
test("a pending write stays though its outcome comes over a second after another's catch-up", async () => {
  const { gateway, views, book } = await booking();
  await book('a');

  await gateway.netChange(1, putSlot('note', 'b'));
  await gateway.endFrame(102);
  await gateway.endFrame(1_000_103);

  expect(views.at(-1)).toEqual({ count: 1, queued: ['a'], note: 'a', loaded: ['a'] });
});

// journal/bugs/a-body-reads-another-transactions-pending-write.md
test("a body runs only for its attempts, and never reads another's pending write", async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  const read: unknown[] = [];

  void hawser.tryTransact((tx) => yard.put(tx, 'permit', 'granted'), { optimistic: true });
  void hawser.tryTransact((tx) => yard.put(tx, 'seen', `${read.push(yard.get(tx, 'permit'))}`), { optimistic: true });
  await gateway.pulse();

  expect(read).toEqual([undefined]);
});

// journal/bugs/a-pending-transaction-shows-twice.md
test('a transaction whose rival has lost shows once when its commit comes ahead of its outcome', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  const shown = new Set<unknown>();
  hawser.liveQuery(
    (now) => yard.get(now, 'tally'),
    (tally) => shown.add(tally),
  );
  const ids = ['a', 'b'].map((mark) => {
    const id = hawser.newTransactionId();
    const body = (tx: Transaction) => yard.put(tx, 'tally', (yard.get(tx, 'tally') ?? '') + mark);
    void hawser.tryTransact(body, { id, optimistic: true });
    return id;
  });
  await gateway.pulse();

  await gateway.deny(ids[0]!, 'tally', 1, FENCED);
  await gateway.entryOf(ids[1]!, 1, 101, putSlot('tally', 'b'));
  await gateway.entry(1, 102, putSlot('tally', 'a'));
  await gateway.endFrame(102);

  expect(shown).toEqual(new Set([undefined, 'a', 'b']));
});

test('an add that would overflow its counter does not show', async () => {
  const { gateway, hawser, shares } = await ScriptedGateway.start();
  const [lifts, shown] = [shares[0]!.counter('lifts'), new Set()];
  await gateway.entry(1, 101, { kind: 'add', key: 'lifts\x07', delta: 2n ** 63n - 1n });
  await gateway.endFrame(101);
  hawser.liveQuery(
    (now) => lifts.getBigInt(now),
    (count) => shown.add(count),
  );

  void hawser.tryTransact((tx) => lifts.add(tx, 1), { optimistic: true });
  await gateway.pulse();

  expect([...shown]).toEqual([2n ** 63n - 1n]);
});

// journal/bugs/an-empty-live-query-freezes-the-others.md
test('a live query that has read an empty range can end, and the others go on', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  const shown: unknown[] = [];
  hawser.liveQuery(
    (now) => yard.get(now, 'a'),
    (box) => shown.push(box),
  );
  const end = hawser.liveQuery(
    (now) => yard.scan(now, { from: 'c', to: 'c' }),
    () => {},
  );

  for (const time of [101, 102, 103]) {
    if (time === 103) end();
    await gateway.entry(1, time, putSlot('a', `${time}`));
    await gateway.endFrame(time);
  }

  expect(shown).toEqual([undefined, '101', '102', '103']);
});

test.for([
  [true, true],
  [true, false],
  [false, true],
  [false, false],
])(
  'a note that waits for an earlier one is shown throughout (first wins: %s, answer first: %s)',
  async ([wins, answersFirst]) => {
    const { gateway, views, book } = await booking();
    const first = await book('a');
    await book('b');
    const shownFrom = views.length - 1;
    const answer = () => (wins ? gateway.commit(first, 200) : gateway.deny(first, 'note', 1, FENCED));
    const frame = async () => {
      for (const [i, changes] of wins ? changesOf('a', 200).entries() : [])
        await gateway.entryOf(first, i + 1, 200, ...changes);
      await gateway.endFrame(200);
    };

    for (const step of answersFirst ? [answer, frame] : [frame, answer]) await step();
    await vi.advanceTimersByTimeAsync(10);

    expect(views.slice(shownFrom).filter(({ note }) => note !== 'b')).toEqual([]);
    expect(views.at(-1)).toMatchObject({ count: wins ? 2 : 1, queued: wins ? ['a', 'b'] : ['b'] });
  },
);

// journal/bugs/typed-letters-are-lost-on-a-slow-link.md
test.for(['put', 'read', 'read and log'])('each keystroke shows at once and stays, by %s', async (way) => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  const lengths: number[] = [];
  hawser.liveQuery(
    (now) => yard.get(now, 'text')?.length ?? 0,
    (length) => lengths.push(length!),
  );

  // While no further probe is answered, calls wait for room before their bodies run.
  await gateway.pulseFor(gateway.lastProbe);
  const calls = [];
  for (let length = 1; length <= 12; length++) {
    void hawser.tryTransact((tx) => yard.put(tx, `other${length}`, ''));
    let runs = 0;
    const save = (tx: Transaction) => {
      if (way !== 'put') yard.get(tx, 'text');
      if (way === 'read and log') yard.put(tx, `log${length}`, '');
      yard.put(tx, 'text', 'x'.repeat(length));
      return ++runs;
    };
    calls.push(hawser.tryTransact(save, { optimistic: true }).then((outcome) => ({ outcome, runs })));
    await vi.advanceTimersByTimeAsync(0);
    expect(lengths.at(-1)).toBe(length);
    await vi.advanceTimersByTimeAsync(60);
  }
  for (let answered = 0; answered < 24; answered++) {
    await gateway.pulseFor(gateway.lastProbe);
    const [{ id, parts }, time] = [gateway.sent('submit')[answered]!, 101 + answered];
    await gateway.commit(id, time);
    await gateway.entryOf(id, 1, time, ...parts[0]!.writes);
    await gateway.endFrame(time, gateway.lastProbe);
  }

  for (const { outcome, runs } of await Promise.all(calls))
    expect(outcome).toMatchObject({ status: 'committed', value: runs, runs });
  expect(lengths).toEqual([...lengths].sort((one, other) => one - other));
  expect(yard.get(hawser.snapshot(), 'text')).toHaveLength(12);
});
