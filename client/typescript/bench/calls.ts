import { Hawser, type ReadContext, type Share, type Snapshot, table, type Transaction } from '../src/index.js';

const ROWS_PER_COMMIT = 10_000;
const LIVE_QUERIES = 5000;
const MOST_COMMITS = 500;
const PATIENCE_MS = 1000;

const key = (number: number) => `MSKU${(Math.imul(number, 0x9e3779b1) >>> 0).toString(16)}`;
const random = (bound: number) => Math.floor(Math.random() * bound);
const box = (number: number) => ({
  number: key(number),
  vessel: `V${Math.floor(number / 10)}`,
  weightKg: random(30_000),
  reefer: random(500) === 0,
});
const BOX = { number: 'string', vessel: 'string', weightKg: 'number', reefer: 'boolean' } as const;
type Body = (tx: Transaction, turn: number) => unknown;

/** Returns the mean microseconds of the calls that `hawser bench api` times in Java. A browser's clock is too coarse for medians. */
export async function timeCalls(addresses: string, size: number): Promise<Record<string, number>> {
  const hawser = await Hawser.connect(addresses.split(','), { deadlineMs: 300_000 });
  const calls = new Calls(hawser, size);
  const name = `bench-api/${random(2 ** 48)}`;
  for (const collection of ['map', 'set', 'queue', 'list'] as const) {
    await calls[collection](await hawser.create(name));
    await hawser.delete(name, (await hawser.locate(name)).id);
  }
  hawser.close();
  return calls.micros;
}

class Calls {
  readonly micros: Record<string, number> = {};

  constructor(
    private readonly hawser: Hawser,
    private readonly size: number,
  ) {}

  async map(share: Share): Promise<void> {
    const first = share.map('boxes').withShape(BOX);
    await this.#fill('map: put all', (tx, i) => first.put(tx, key(i), box(i)));
    share.close();
    const remote = (await this.hawser.remote(share.name)).map('boxes').withShape(BOX);
    await this.#fetch('unopened map: get', (now, turn) => remote.get(now, key(turn % this.size)));
    const some = Array.from({ length: 300 }, () => this.#anyKey());
    await this.#fetch('unopened map: get 300', (now) => remote.getAll(now, some));
    await this.#fetch('unopened map: size', (now) => remote.size(now));
    await this.#time('history of one key', 1, async () => {
      for await (const commit of this.hawser.history(share.name, { collection: 'boxes', key: key(0) })) void commit;
    });
    await this.#time('open all', 1, () => this.hawser.open(share.name));
    const boxes = this.hawser.snapshot().share(share.name).map('boxes').withShape(BOX);
    await this.#read('map: get', (now) => boxes.get(now, this.#anyKey()));
    await this.#read('map: size', (now) => boxes.size(now));
    await this.#read('map: scan 100', (now) => boxes.scan(now, { from: this.#anyKey(), limit: 100 }));
    await this.#read('map: all keys', (now) => boxes.keys(now));
    await this.#read('map: filter all', (now) => boxes.values(now).filter(({ reefer }) => reefer));
    await this.#commit('map: commit a put', (tx, i) => boxes.put(tx, key(i), box(i)));
    await this.#commit('map: commit an update', (tx, i) => boxes.update(tx, this.#anyKey(), { set: { weightKg: i } }));
    await this.#commit('map: commit size and put', (tx, i) => boxes.put(tx, key(this.size + i), box(boxes.size(tx))));
    await this.#commit('map: commit a move', (tx, i) => boxes.moveTo(tx, key(this.size + i), boxes, `moved${i}`));
    await this.#commit('map: commit a delete', (tx, i) => boxes.delete(tx, `moved${i}`));

    const byVessel = boxes.index(({ vessel }) => vessel);
    await this.#time('local index: build all', 1, () => byVessel.find(this.hawser.snapshot(), 'V0'));
    await this.#read('local index: find 10', (now) => byVessel.find(now, box(random(this.size)).vessel));
    await this.#commit('local index: commit find and put', (tx, i) =>
      boxes.put(tx, key(i), box(i + byVessel.find(tx, 'V0').size)),
    );

    const heaviest = table(boxes, { orderBy: ({ weightKg }) => -weightKg, sums: { kg: ({ weightKg }) => weightKg } });
    await this.#time('table: build all', 1, () => heaviest.size(this.hawser.snapshot()));
    await this.#read('table: page of 50', (now) => heaviest.page(now, random(this.size), 50).map(({ value }) => value));
    await this.#commit('table: commit sum and put', (tx, i) => boxes.put(tx, key(i), box(heaviest.sum(tx, 'kg'))));

    const queries = Array.from({ length: LIVE_QUERIES }, (_, i) =>
      this.hawser.liveQuery(
        (now) => boxes.get(now, key(i)),
        () => {},
      ),
    );
    await this.#commit('map: commit beside 5,000 live queries', (tx, i) => boxes.put(tx, 'other', box(i)));
    queries.forEach((stop) => stop());
  }

  async set(share: Share): Promise<void> {
    const holds = share.set('holds');
    await this.#fill('set: add all', (tx, i) => holds.add(tx, key(i)));
    await this.#read('set: contains', (now) => holds.has(now, this.#anyKey()));
    await this.#read('set: size', (now) => holds.size(now));
    await this.#read('set: all elements', (now) => holds.values(now));
    await this.#commit('set: commit a removal', (tx, i) => holds.delete(tx, key(i)));
    await this.#commit('counter: commit an addition', (tx) => share.counter('moves').add(tx, 1));
  }

  async queue(share: Share): Promise<void> {
    const gate = share.queue('gate').withShape(BOX);
    await this.#fill('queue: append all', (tx, i) => gate.append(tx, box(i)));
    await this.#read('queue: peek', (now) => gate.peek(now));
    await this.#read('queue: size', (now) => gate.size(now));
    await this.#commit('queue: commit an append', (tx, i) => gate.append(tx, box(i)));
    await this.#commit('queue: commit a poll', (tx) => gate.poll(tx));
  }

  async list(share: Share): Promise<void> {
    const jobs = share.list('jobs').withShape(BOX);
    await this.#fill('list: append all', (tx, i) => jobs.append(tx, key(i), box(i)));
    await this.#read('list: get', (now) => jobs.get(now, this.#anyKey()));
    await this.#read('list: size', (now) => jobs.size(now));
    await this.#read('list: slice 50', (now) => jobs.slice(now, random(this.size), 50));
    await this.#read('list: all entries', (now) => jobs.entries(now));
    await this.#commit('list: commit an insertion', (tx, i) => jobs.insertAfter(tx, this.#anyKey(), `new${i}`, box(i)));
    await this.#commit('list: commit a move', (tx) => jobs.moveBefore(tx, 'new0', this.#anyKey()));
    await this.#commit('list: commit a removal', (tx, i) => jobs.remove(tx, key(i)));
  }

  #anyKey(): string {
    return key(random(this.size));
  }

  #fill(name: string, row: Body): Promise<void> {
    return this.#time(name, 1, async () => {
      for (let from = 0; from < this.size; from += ROWS_PER_COMMIT) {
        await this.hawser.transact((tx) => {
          for (let i = from; i < Math.min(this.size, from + ROWS_PER_COMMIT); i++) row(tx, i);
        });
      }
    });
  }

  #read(name: string, call: (now: Snapshot) => unknown): Promise<void> {
    return this.#time(name, 200 * MOST_COMMITS, () => call(this.hawser.snapshot()));
  }

  #fetch(name: string, block: (now: ReadContext, turn: number) => unknown): Promise<void> {
    return this.#time(name, MOST_COMMITS, (turn) => this.hawser.fetch((now) => block(now, turn)));
  }

  #commit(name: string, body: Body): Promise<void> {
    return this.#time(name, MOST_COMMITS, (turn) => this.hawser.transact((tx) => void body(tx, turn)));
  }

  async #time(name: string, repeats: number, call: (turn: number) => unknown): Promise<void> {
    const startMs = performance.now();
    let turns = 0;
    while (turns < repeats && performance.now() - startMs < PATIENCE_MS) {
      const result = call(turns++);
      if (result instanceof Promise) await result;
    }
    this.micros[name] = Math.round(((performance.now() - startMs) * 10_000) / turns) / 10;
    // The connection must have its turn between two rows that compute for a second each.
    await new Promise((resume) => setTimeout(resume, 300));
  }
}
