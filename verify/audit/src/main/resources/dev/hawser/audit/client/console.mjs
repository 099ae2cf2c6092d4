// The audit's client process for the TypeScript library. It does the work of Console.java in the same shares, and writes
// the same record, so one judge holds both languages to the promises. Node and Java read the same monotonic clock.
import { linkSync, mkdirSync, openSync, readFileSync, unlinkSync, writeFileSync, writeSync } from 'node:fs';
import { createRequire } from 'node:module';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { pathToFileURL } from 'node:url';

const [library, name, folder, seed, rush, hostsFile, addresses, prefix, proxied, trust, tokenFile] =
  process.argv.slice(2);
const api = await import(pathToFileURL(join(library, 'dist/index.js')));
const WebSocket = createRequire(join(library, 'package.json'))('ws');

// These mirror Step.java, Block.java, Console.java and Rival.java.
const SHARES = 6;
const SLOTS = 10;
const COUNTER_LIMIT = 4;
const USUAL_DEADLINE_MS = 10_000;
const PAUSE_NANOS = 250e6;
const LAST_WAIT_MS = 30_000;
const ROUND_MS = 200;

const recordFile = openSync(join(folder, `${name}.events`), 'a');
const record = (type, event) => writeSync(recordFile, `${type} ${JSON.stringify(event)}\n`);
const probed = (topic, request, expected, got) => record('Probed', { topic, request, expected, got });
const nanos = () => Number(process.hrtime.bigint());
const asInJava = (reason) => reason.replace(/[A-Z]/g, '_$&').toUpperCase();
const textOf = (box) => (box ? `${box.container}@${box.stamp}` : '');
const slot = (number) => `s${number}`;

/** Random numbers that a seed fixes, so that every run of a body makes the same choices. */
class Dice {
  constructor(seed) {
    this.state = seed >>> 0;
  }

  below(limit) {
    this.state = (Math.imul(this.state, 1664525) + 1013904223) >>> 0;
    return Math.floor((this.state / 2 ** 32) * limit);
  }

  seed() {
    return Math.imul(this.below(2 ** 32), 0x9e3779b1);
  }

  shuffled(items) {
    const left = [...items];
    return items.map(() => left.splice(this.below(left.length), 1)[0]);
  }
}

const dice = new Dice(Number(BigInt.asUintN(32, BigInt(seed))));

const blockOf = (number, share) => ({
  number,
  share,
  slots: share.map('slots').withShape({ container: 'string', stamp: 'string' }),
  trucks: share.queue('trucks'),
  plan: share.list('plan'),
  counter: (key) => (key === 'tally' ? share.counter(key) : share.counter(key).bounded(0, COUNTER_LIMIT)),
});

/** Makes calls on a snapshot or in a transaction, and notes each with its answer. */
class Calls {
  steps = [];

  constructor(context, stamp = '') {
    this.context = context;
    this.stamp = stamp;
  }

  note(verb, block, key, text) {
    this.steps.push({ verb, share: block.number, key, text });
  }

  get(block, key) {
    const box = block.slots.get(this.context, key);
    this.note('GET', block, key, textOf(box));
    return box;
  }

  scan(block, from, to, limit) {
    const range = { from: slot(from), to: to === SLOTS ? undefined : slot(to), limit };
    const found = [...block.slots.scan(this.context, range)];
    this.note('SCAN', block, `${from},${to},${limit}`, found.map(([key, box]) => `${key}=${textOf(box)}`).join());
    return found;
  }

  count(block, key) {
    this.note('COUNT', block, key, String(block.counter(key).get(this.context)));
  }

  queue(block) {
    this.note('QUEUE', block, '', block.trucks.values(this.context).join());
  }

  order(block) {
    this.note('ORDER', block, '', block.plan.ids(this.context).join());
  }

  put(block, key, container) {
    const box = { container, stamp: this.stamp };
    block.slots.put(this.context, key, box);
    this.note('PUT', block, key, textOf(box));
  }

  delete(block, key) {
    block.slots.delete(this.context, key);
    this.note('DELETE', block, key, '');
  }

  add(block, key, amount) {
    block.counter(key).add(this.context, amount);
    this.note('ADD', block, key, String(amount));
  }
}

class GaveUp extends Error {}

/** The jobs of Job.java. Each gets the blocks in a random order, and its own dice. */
const JOBS = {
  SHUFFLE(calls, blocks, dice) {
    const shares = 1 + dice.below(5);
    const first = dice.below(SLOTS);
    const ring = Array.from({ length: Math.max(2, shares) }, (_, i) => [blocks[i % shares], slot((first + i) % SLOTS)]);
    const boxes = ring.map(([block, key]) => calls.get(block, key));
    ring.forEach(([block, key], i) => {
      const box = boxes[(i + 1) % ring.length];
      if (box) calls.put(block, key, box.container);
      else calls.delete(block, key);
      calls.add(block, 'tally', 1);
    });
    calls.get(...ring[0]);
  },
  STOW(calls, [source, target], dice) {
    const row = dice.below(SLOTS - 1);
    const [found] = calls.scan(source, dice.below(SLOTS), SLOTS, 1);
    if (calls.scan(target, row, row + 2, 2).length === 0 && found) {
      calls.delete(source, found[0]);
      calls.put(target, slot(row + dice.below(2)), found[1].container);
    }
  },
  SURVEY(calls, [read, written]) {
    calls.get(read, 'note');
    calls.put(written, 'note', 'surveyed');
  },
  INSPECT(calls, [guarded, other], dice) {
    const container = `S${dice.below(2)}`;
    guarded.slots.update(calls.context, 'customs-seal', { set: { stamp: calls.stamp }, onlyIf: { container } });
    calls.note('RESTAMP', guarded, 'customs-seal', `${container}@${calls.stamp}`);
    calls.put(other, 'customs-seal', `S${dice.below(2)}`);
  },
  LEND_CRANE(calls, [lender, borrower]) {
    calls.add(lender, 'cranes', -1);
    calls.add(borrower, 'cranes', 1);
  },
  ADMIT_TRUCK(calls, blocks, dice) {
    for (const block of blocks.slice(0, 1 + dice.below(2))) {
      block.trucks.append(calls.context, `truck@${calls.stamp}`);
      calls.note('APPEND', block, '', `truck@${calls.stamp}`);
      calls.add(block, 'waiting', 1);
    }
  },
  SERVE_TRUCK(calls, [block]) {
    const truck = block.trucks.poll(calls.context);
    calls.note('POLL', block, '', truck ?? '');
    if (truck) calls.add(block, 'waiting', -1);
  },
  REPLAN(calls, [block], dice) {
    const [id, anchor] = dice.shuffled(['j0', 'j1', 'j2', 'j3', 'j4', 'j5']);
    const verb = ['REMOVE', 'MOVE_AFTER', 'INSERT_BEFORE'][dice.below(3)];
    if (verb === 'MOVE_AFTER') block.plan.moveAfter(calls.context, id, anchor);
    else block.plan.remove(calls.context, id);
    if (verb === 'INSERT_BEFORE') block.plan.insertBefore(calls.context, anchor, id, calls.stamp);
    calls.note(verb, block, id, anchor);
  },
  REVISE_HEADER(calls, blocks) {
    const first = blocks.find((block) => block.number === 0);
    calls.put(first, 'header', String(Number(calls.get(first, 'header')?.container ?? 0) + 1));
  },
  ENQUIRE(calls, blocks, dice) {
    for (const block of blocks.slice(0, 1 + dice.below(3))) {
      if (dice.below(2) === 0) calls.get(block, slot(dice.below(SLOTS)));
      else calls.scan(block, dice.below(SLOTS), SLOTS, 2);
    }
  },
  GIVE_UP(calls, [block], dice) {
    calls.put(block, slot(dice.below(SLOTS)), 'C0');
    throw new GaveUp();
  },
  SIGN(calls, blocks, dice) {
    for (const block of blocks.slice(0, 1 + dice.below(3))) {
      calls.put(block, `receipt:${calls.stamp}`, calls.context.id);
      calls.add(block, 'tally', 1);
    }
  },
};
const USUAL_JOBS = [...Object.keys(JOBS).filter((job) => job !== 'SIGN'), ...Array(6).fill('SHUFFLE')];

/** Repeats a request for as long as the cluster is unavailable. */
async function patiently(request) {
  for (;;) {
    try {
      return await request();
    } catch (error) {
      if (!(error instanceof api.RefusedError && error.reason === 'unavailable')) throw error;
      await sleep(200);
    }
  }
}

/** One connection. It does what Clerk.java and Onlooker.java do. */
class Desk {
  runs = 0;

  static async connect(role) {
    const socketOptions = trust ? { ca: readFileSync(trust) } : {};
    if (hostsFile) {
      const [address] = readFileSync(hostsFile, 'utf8').split(' ');
      socketOptions.lookup = (_, { all }, found) => found(null, all ? [{ address, family: 4 }] : address, 4);
    }
    const urls = addresses.split(',').map((address) => `${trust ? 'wss' : 'ws'}://${address}`);
    const options = {
      token: tokenFile ? readFileSync(tokenFile, 'utf8').trim() : undefined,
      shortcuts: proxied === 'true' ? 'never' : 'toAnyGateway',
      openSocket: (url) => new WebSocket(url, socketOptions),
    };
    return new Desk(await patiently(() => api.Hawser.connect(urls, options)), `${name}/${role}`);
  }

  constructor(hawser, client) {
    this.hawser = hawser;
    this.client = client;
  }

  async open(numbers) {
    let askedNanos;
    const shares = await patiently(() => {
      askedNanos = nanos();
      return this.hawser.open(numbers.map((number) => prefix + number));
    });
    const blocks = shares.map((share, i) => blockOf(numbers[i], share));
    const fromNanos = nanos();
    record('Viewed', { ...this.read(this.hawser.snapshot(), blocks, 'OPENED', fromNanos), freshNanos: askedNanos });
    return blocks;
  }

  runJob(job, blocks, options) {
    const seed = dice.seed();
    return this.run(job, options, (calls) => {
      const own = new Dice(seed);
      JOBS[job](calls, own.shuffled(blocks), own);
    });
  }

  async run(job, { id = this.hawser.newTransactionId(), use = '', deadlineMs = USUAL_DEADLINE_MS, ...more }, work) {
    const disconnected = this.hawser.state === 'disconnected';
    const began = { id: id + use, client: this.client, job, nanos: nanos(), deadlineNanos: deadlineMs * 1e6 };
    record('Began', { ...began, disconnected });
    let ended;
    const end = (result, reason = '', time = 0, inView = false) => {
      const viewTime = inView ? this.hawser.snapshot().time : 0;
      if (ended) {
        probed('SURVIVAL', `${id}, which was durable`, `COMMITTED ${ended.time}`, `${result} ${time}`);
      } else {
        record('Ended', (ended = { id: began.id, nanos: nanos(), result, reason, time, inView, viewTime }));
      }
      return ended;
    };
    const body = (tx) => {
      const calls = new Calls(tx, `${this.client}.${++this.runs}`);
      try {
        work(calls);
      } finally {
        record('Ran', { id: began.id, stamp: calls.stamp, nanos: nanos(), snapshotTime: tx.time, steps: calls.steps });
      }
    };
    // The earliest report gives the next transaction the best chance to overtake this one.
    const onDurable = dice.below(3) === 0 ? (time) => end('COMMITTED', '', time) : undefined;
    try {
      const outcome = await this.hawser.tryTransact(body, { id, label: job, deadlineMs, onDurable, ...more });
      if (outcome.status === 'committed' && outcome.time === ended?.time) return ended;
      const reason = asInJava(outcome.reason ?? '') + (outcome.message ? `: ${outcome.message}` : '');
      return end(outcome.status.toUpperCase(), reason, outcome.time, outcome.visible);
    } catch (error) {
      if (!(error instanceof GaveUp || error instanceof api.ShareDeletedError)) throw error;
      return end('THREW', error instanceof GaveUp ? '' : 'DELETED');
    }
  }

  async resolve(id) {
    const { status, time = 0 } = await this.hawser.resolve(id);
    record('Resolved', { id, result: status === 'nothingWritten' ? 'ABORTED' : status.toUpperCase(), time });
  }

  lookAtLatest(blocks) {
    const fromNanos = nanos();
    const snapshot = this.hawser.snapshot();
    record('Viewed', this.read(snapshot, blocks, 'LATEST', fromNanos));
    if (snapshot.unavailableShares.length > 0) {
      const whole = this.hawser.lastWholeSnapshot();
      const known = blocks.filter(({ share }) => [...whole.shares, ...whole.unavailableShares].includes(share.name));
      record('Viewed', this.read(whole, known, 'LAST_WHOLE', fromNanos));
    }
    return snapshot;
  }

  /** The library names no commits to a watcher, so to the judge every call is a catch-up. */
  onChanges(snapshot, changes, blocks, deleted = []) {
    const changed = blocks.flatMap((block) => block.slots.changedKeys(changes).map((key) => `${block.number}/${key}`));
    const view = this.read(snapshot, blocks, 'WATCHED', nanos());
    record('Delivered', { view, catchUp: true, commits: [], changed, deleted });
  }

  /** The library would only log what a watcher throws. */
  watch(watcher) {
    this.hawser.watch((snapshot, changes) => {
      try {
        watcher(snapshot, changes);
      } catch (error) {
        console.error(error);
        process.exit(1);
      }
    });
  }

  read(snapshot, blocks, occasion, fromNanos) {
    const freshNanos = Math.floor(nanos() - Math.min(snapshot.ageMs, 1e9) * 1e6);
    const calls = new Calls(snapshot);
    const view = { client: this.client, occasion, fromNanos, freshNanos, time: snapshot.time, steps: calls.steps };
    const [shares, doubted, unavailable] = [[], [], []];
    for (const block of blocks) {
      if (snapshot.unavailableShares.includes(block.share.name)) {
        unavailable.push(block.number);
        const got = caught(api.ShareUnavailableError, () => block.slots.get(snapshot, 'note'))?.share ?? 'read';
        probed('UNAVAILABLE', `${this.client} at ${snapshot.time}`, block.share.name, got);
        continue;
      }
      shares.push(block.number);
      const reads = [
        () => calls.scan(block, 0, SLOTS, SLOTS),
        () => calls.queue(block),
        () => calls.order(block),
        ...['header', 'note', 'customs-seal', 'form', 'berth-plan'].map((key) => () => calls.get(block, key)),
        ...['tally', 'cranes', 'waiting'].map((key) => () => calls.count(block, key)),
      ];
      if (reads.filter((read) => caught(api.InDoubtError, read)).length > 0) doubted.push(block.number);
    }
    return { ...view, toNanos: nanos(), shares, doubted, unavailable };
  }
}

/** Returns the error of the given type that the action throws, if it does. */
function caught(type, action) {
  try {
    action();
  } catch (error) {
    if (error instanceof type) return error;
    throw error;
  }
}

async function until(isDone) {
  for (let leftMs = LAST_WAIT_MS; leftMs > 0 && !isDone(); leftMs -= 50) await sleep(50);
}

let working = true;
const loops = [];

function repeat(round) {
  const loop = async () => {
    while (working) await round();
  };
  loops.push(loop());
}

/** Returns nothing for a block of the port, or for a ship that has yet to get its number. */
function asShip(share, snapshot) {
  const box = share.map('slots').get(snapshot, 'number');
  return box && blockOf(Number(box.container), share);
}

/** Does what Pilot.java does, and returns a function that tells whether its watcher still sees a ship. */
async function sendPilot() {
  const pilot = await Desk.connect('p');
  const port = await pilot.open([0, 1 + dice.below(SHARES - 1)]);
  const watched = new Map();
  pilot.watch((snapshot, changes) => {
    const deleted = (changes.deletedShares ?? []).flatMap((ship) => watched.get(ship)?.number ?? []);
    for (const ship of watched.keys()) {
      if (changes.deletedShares?.includes(ship) || !snapshot.unavailableShares.includes(ship)) watched.delete(ship);
    }
    for (const share of snapshot.shares) {
      const ship = asShip(snapshot.share(share), snapshot);
      if (ship) watched.set(share, ship);
    }
    pilot.onChanges(snapshot, changes, [...port, ...watched.values()], deleted);
  });
  const visit = async (ship) => {
    const kind = dice.below(4);
    const block = port[dice.below(port.length)];
    const ended = await pilot.run('VISIT', dice.below(4) === 0 ? { deadlineMs: 1 + dice.below(200) } : {}, (calls) => {
      if (kind < 2) calls.get(ship, 'note');
      if (kind > 0) calls.put(ship, 'note', 'visited');
      if (kind < 3) calls.add(block, 'tally', 1);
    });
    // Otherwise the next open of the name would give this share again.
    if (ended.reason === 'DELETED')
      probed('OLD_HANDLES', `visit to ${ship.number}`, 'deleted: true', `deleted: ${ship.share.isDeleted}`);
    return ended;
  };
  for (const shipName of [`${prefix}ship/a`, `${prefix}ship/b`]) {
    let share, ship, lastShip;
    const board = async () => {
      try {
        share ??= await pilot.hawser.open(shipName);
        ship = asShip(share, pilot.hawser.snapshot());
      } catch (error) {
        const expected = [api.ShareDeletedError, api.NoSuchShareError, api.ShareUnavailableError, api.RefusedError];
        if (!expected.some((type) => error instanceof type)) throw error;
        if (error instanceof api.ShareDeletedError) share = undefined;
      }
      if (ship && lastShip && ship.number !== lastShip.number) {
        const error = caught(api.ShareDeletedError, () => lastShip.slots.get(pilot.hawser.snapshot(), 'number'));
        const got = error ? `deleted: ${lastShip.share.isDeleted}` : 'read';
        probed('OLD_HANDLES', `ship ${lastShip.number}`, 'deleted: true', got);
        await visit(lastShip);
      }
    };
    repeat(async () => {
      await sleep(dice.below(60));
      if (!ship) await board();
      else if ((await visit(ship)).result === 'THREW') [lastShip, ship, share] = [ship];
    });
  }
  return () => watched.size > 0;
}

/** Joins the next race of Rival.java for an id. */
async function useAnId(desk, blocks) {
  const round = Math.floor(nanos() / 1e6 / ROUND_MS) + 1;
  const minted = desk.hawser.newTransactionId();
  const [offer, agreed] = [minted, `round-${round}`].map((file) => join(folder, 'ids', file));
  writeFileSync(offer, minted);
  try {
    linkSync(offer, agreed);
  } catch (error) {
    if (error.code !== 'EEXIST') throw error;
  }
  unlinkSync(offer);
  const id = readFileSync(agreed, 'utf8');
  await sleep(Math.max(0, round * ROUND_MS + 2 + dice.below(id === minted ? 30 : 10) - nanos() / 1e6));
  const deadlineMs = dice.below(4) === 0 ? 1 + dice.below(40) : USUAL_DEADLINE_MS;
  await desk.runJob('SIGN', blocks, { id, use: `#${desk.client}.${++desk.runs}`, deadlineMs });
}

async function saveForm(desk, blocks, after) {
  const [block, other] = dice.shuffled(blocks);
  const snapshot = desk.hawser.snapshot();
  await sleep(dice.below(4) === 0 ? dice.below(500) : 20);
  let shown, version;
  const show = () => ([shown, version] = [block.slots.get(snapshot, 'form'), block.slots.version(snapshot, 'form')]);
  if (snapshot.unavailableShares.includes(block.share.name) || caught(api.InDoubtError, show)) return;
  const { id, result, time } = await desk.run('SAVE_FORM', { after }, (calls) => {
    calls.note('ONLY_IF', block, 'form', textOf(shown));
    block.slots.onlyIfVersion(calls.context, 'form', version);
    calls.add(other, 'tally', 1);
    calls.put(block, 'form', 'saved');
  });
  if (result === 'COMMITTED') probed('AFTER', `${id} after ${after}`, 'later', time > after ? 'later' : `at ${time}`);
}

/** A body stops the whole process, so a long one stays under what the judge takes for a pause. */
function plan(desk, berth, thoughtMs) {
  const rewrite = (calls, waitMs) => {
    calls.get(berth, 'berth-plan');
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, waitMs);
    calls.put(berth, 'berth-plan', 'planned');
  };
  const longRunning = { bodyMs: 2000, outline: (tx) => rewrite(new Calls(tx, 'outline'), 0) };
  const [job, options] = thoughtMs > 0 ? ['LONG_PLAN', { longRunning, deadlineMs: 30_000 }] : ['QUICK_PLAN', {}];
  return desk.run(job, options, (calls) => rewrite(calls, thoughtMs));
}

let tickNanos = nanos();
setInterval(() => {
  const toNanos = nanos();
  if (toNanos - tickNanos > PAUSE_NANOS) record('Paused', { process: name, fromNanos: tickNanos, toNanos });
  tickNanos = toNanos;
}, 20);

const numbers = Array.from({ length: SHARES }, (_, number) => number);
const [main, second, lookout] = await Promise.all(['w', 'r', 'l'].map(Desk.connect));
const blocks = await main.open(numbers);
const fewBlocks = await lookout.open(dice.shuffled(numbers).slice(0, 1 + dice.below(2)));
const kept = rush === 'true' ? await second.open([0]) : [];
main.watch((snapshot, changes) => main.onChanges(snapshot, changes, blocks));
lookout.watch((snapshot, changes) => lookout.onChanges(snapshot, changes, fewBlocks));
const seesShips = await sendPilot();

let inFlight;
let lastCommitBeganNanos = 0;
for (const hasty of [true, false, true, false, true, false]) {
  repeat(async () => {
    const id = main.hawser.newTransactionId();
    const options = { id };
    if (hasty) {
      inFlight = id;
      options.deadlineMs = dice.below(8) === 0 ? 1 + dice.below(20) : 100 + dice.below(900);
    }
    const beganNanos = nanos();
    const { result } = await main.runJob(USUAL_JOBS[dice.below(USUAL_JOBS.length)], blocks, options);
    if (result === 'COMMITTED') lastCommitBeganNanos = Math.max(lastCommitBeganNanos, beganNanos);
    if (result === 'UNKNOWN' && dice.below(2) === 0) void main.resolve(id);
    await sleep(dice.below(40));
  });
}
if (rush === 'true') {
  for (const [desk, open] of [
    [main, blocks],
    [second, kept],
  ]) {
    repeat(async () => {
      if ((await desk.runJob('REVISE_HEADER', open, {})).result !== 'COMMITTED') await sleep(20);
    });
  }
}
mkdirSync(join(folder, 'ids'), { recursive: true });
repeat(() => useAnId(main, blocks));
repeat(() => saveForm(main, blocks, second.hawser.snapshot().time));
repeat(() => sleep(dice.below(200)).then(() => plan(main, blocks[1], 0)));
repeat(() => sleep(dice.below(8000)).then(() => plan(main, blocks[1], 1 + dice.below(150))));
repeat(() => sleep(dice.below(400)).then(() => inFlight && second.resolve(inFlight)));
repeat(async () => {
  const held = main.lookAtLatest(blocks);
  for (let looks = dice.below(100); looks > 0 && working; looks--) {
    await sleep(dice.below(200));
    main.lookAtLatest(blocks);
  }
  record('Viewed', main.read(held, blocks, 'HELD', nanos()));
});
repeat(async () => {
  const open = [...kept];
  for (const number of dice.shuffled(numbers.slice(kept.length)).slice(0, 1 + dice.below(3))) {
    open.push(...(await second.open([number])));
    for (let looks = 1 + dice.below(6); looks > 0; looks--) {
      await sleep(dice.below(200));
      second.lookAtLatest(open);
    }
  }
  open.slice(kept.length).forEach((block) => block.share.close());
});

console.log('at work');
await new Promise((resolve) => process.stdin.resume().on('end', resolve));
const stopNanos = nanos();
while (lastCommitBeganNanos < stopNanos) await sleep(100);
working = false;
await Promise.all(loops);
for (const { hawser, client } of [main, lookout]) {
  await until(() => hawser.snapshot().unavailableShares.length === 0);
  probed('RETURNS', client, '', hawser.snapshot().unavailableShares.join());
}
await until(() => !seesShips());
process.exit(0);
