import { runInNewContext } from 'node:vm';
import { ref } from '@vue/reactivity';
import { describe, expect, onTestFinished, test, vi } from 'vitest';
import {
  Decimal,
  Duration,
  field,
  follow,
  Instant,
  MappingError,
  Opaque,
  type Shape,
  type Share,
  type SharedMap,
  type Transaction,
  Uuid,
} from '../src/index.js';
import { Glimpses } from '../src/remote/glimpses.js';
import { Delivery } from '../src/transaction/delivery.js';
import type { AnyShape } from '../src/values/shape.js';
import { useCluster } from './support/cluster.js';
import { LocalShare } from './support/local-share.js';

// An old program edits objects in which a newer one has stored a field that the old one does not know.
const cluster = useCluster('plain');

type Boxes = SharedMap<string, unknown>;
type Edit = (tx: Transaction, boxes: Boxes) => void;

const [light, heavy] = [{ kg: 1 }, { kg: 2 }];
const explosive = (cargo: object) => ({ ...cargo, hazard: 'explosive' });

/** Runs the edit on a snapshot from before the newer program's commit. */
async function race(share: string, before: unknown, newer: unknown, edit: Edit) {
  const [[old, proxy], other] = [await cluster.connectByProxy(), await cluster.connect()];
  const boxes: Boxes = (await old.create(share)).map('boxes');
  await old.transact((tx) => boxes.put(tx, 'a', before));
  await other.open(share);
  proxy.hold('toProcess');
  await other.transact((tx) => boxes.overwrite(tx, 'a', newer));

  const ending = old.transact((tx) => edit(tx, boxes)).catch((failure: unknown) => failure);
  proxy.heal();
  return { failure: await ending, stored: await other.transact((tx) => boxes.get(tx, 'a')) };
}

const refusal = { name: 'MappingError', message: expect.stringContaining("'hazard'") };

test.for<[string, (cargo: object) => unknown]>([
  ['flat', (cargo) => cargo],
  ['record', (cargo) => ({ cargo })],
  ['nested-map', (cargo) => ({ holds: new Map([['aft', cargo]]) })],
  ['map', (cargo) => new Map([['aft', cargo]])],
  ['map-key', (cargo) => new Map([[cargo, 'aft']])],
  ['nested-list', (cargo) => ({ parcels: [cargo] })],
  ['nested-set', (cargo) => ({ parcels: new Set([cargo]) })],
  ['deep', (cargo) => ({ parcels: [{ parts: [{ cargo }] }] })],
  ['list', (cargo) => [cargo]],
])('a put that lacks a field which is stored after its snapshot is refused: %s', async ([name, around]) => {
  const edit: Edit = (tx, boxes) => boxes.put(tx, 'a', around(heavy));

  expect(await race(name, around(light), around(explosive(light)), edit)).toMatchObject({
    failure: refusal,
    stored: around(explosive(light)),
  });
});

test('so is an update', async () => {
  const edit: Edit = (tx, boxes) => boxes.update(tx, 'a', { set: { cargo: heavy } });

  expect(await race('update', { cargo: light }, { cargo: explosive(light) }, edit)).toMatchObject({
    failure: refusal,
    stored: { cargo: explosive(light) },
  });
});

const rebuild = (tx: Transaction, boxes: Boxes) => boxes.put(tx, 'b', { ...heavy, cargo: null });
const shaped = (boxes: Boxes) => boxes.withShape<AnyShape>({ kg: 'number', cargo: { kg: 'number', cargo: 'any' } });

test.for<[string, unknown, unknown, Edit]>([
  ['deleted', light, explosive(light), (tx, boxes) => boxes.delete(tx, 'a')],
  ['deleted-first', 'none', explosive(light), (tx, boxes) => (boxes.delete(tx, 'a'), boxes.put(tx, 'a', heavy))],
  ['deleted-with-shape', light, explosive(light), (tx, boxes) => shaped(boxes).delete(tx, 'a')],
  [
    'replaced',
    light,
    explosive(light),
    (tx, boxes) => (boxes.overwrite(tx, 'c', { kg: 3 }), boxes.put(tx, 'a', boxes.get(tx, 'c'))),
  ],
  [
    'unset',
    { cargo: light },
    { cargo: explosive(light) },
    (tx, boxes) => boxes.update(tx, 'a', { set: { cargo: null } }),
  ],
  ['left-out', { kg: 9 }, { kg: 9, cargo: explosive(light) }, (tx, boxes) => shaped(boxes).put(tx, 'a', { kg: 9 })],
])('so is a copy whose original gains the field, and is removed unread: %s', async ([name, before, newer, remove]) => {
  const edit: Edit = (tx, boxes) => (remove(tx, boxes), rebuild(tx, boxes));

  expect(await race(name, before, newer, edit)).toMatchObject({ failure: refusal, stored: newer });
});

test('a blind update keeps a decimal that has replaced a number since its snapshot', async () => {
  const edit: Edit = (tx, boxes) => shaped(boxes).update(tx, 'a', { set: { kg: 0.25 } });

  const { stored } = await race('widening', { kg: 1.5 }, { kg: new Decimal('1.50') }, edit);

  expect(stored).toEqual({ kg: new Decimal('0.25') });
});

test('so does one that the leader computes', async () => {
  const edit: Edit = (tx, boxes) =>
    (boxes as SharedMap<string, { kg: number; net: number }>)
      .withShape({ kg: 'number', net: 'number' })
      .update(tx, 'a', { set: { kg: field('net').plus(0.25) } });

  const { stored } = await race('computing', { kg: 1.5, net: 1 }, { kg: new Decimal('1.50'), net: 1 }, edit);

  expect(stored).toEqual({ kg: new Decimal('1.25'), net: 1 });
});

// journal/bugs/a-racing-typescript-put-misses-the-first-entrys-type.md
test('so does a put under a new key, if that decimal is in the first entry', async () => {
  await race('new-key', { kg: 1.5 }, { kg: new Decimal('1.50') }, (tx, boxes) =>
    shaped(boxes).put(tx, 'b', { kg: 0.25 }),
  );

  const reader = await cluster.connect();
  const boxes = (await reader.open('new-key')).map('boxes');
  expect(await reader.transact((tx) => boxes.get(tx, 'b'))).toEqual({ kg: new Decimal('0.25') });
});

test.for(['open', 'range', 'remote'])('so does an append, if a decimal has just filled its queue: %s', async (way) => {
  const [[old, proxy], other] = [await cluster.connectByProxy(), await cluster.connect()];
  const name = `first-job-${way}`;
  const jobs = (await other.create(name)).queue('jobs');
  const share = await (way === 'remote'
    ? old.remote(name)
    : way === 'open'
      ? old.open(name)
      : old.open(name, { ranges: [{ collection: 'jobs' }] }));
  await old.transact((tx) => share.queue('jobs').size(tx));
  const send = Delivery.prototype.start;
  const overtaken = vi.spyOn(Delivery.prototype, 'start').mockImplementationOnce(function (this: Delivery) {
    proxy.hold('toGateway');
    send.call(this);
    void other.transact((tx) => jobs.append(tx, { loads: [{ kg: new Decimal('1.50') }] })).then(() => proxy.heal());
  });
  onTestFinished(() => overtaken.mockRestore());

  const shaped = share.queue('jobs').withShape({ loads: [{ kg: 'number' }] });
  await old.transact((tx) => shaped.append(tx, { loads: [{ kg: 0.25 }] }));

  expect((await other.transact((tx) => jobs.values(tx)))[1]).toEqual({ loads: [{ kg: new Decimal('0.25') }] });
});

// journal/bugs/a-typescript-rerun-trusts-a-stale-glimpse.md
describe('a run on a later snapshot does not trust an earlier glimpse', () => {
  const [number, decimal] = [{ kg: 0.25 }, { kg: new Decimal('0.25') }];

  /** The newer program commits right after the old one's first glimpse, and the old one's view shows that before it goes on. */
  async function overtakeGlimpse(name: string, way: string, before: object, newer: object) {
    const [old, other] = [await cluster.connect(), await cluster.connect()];
    const boxes: Boxes = (await other.create(name)).map('boxes');
    const desk = (await other.create(`${name}/desk`)).map('notes');
    await other.transact((tx) => boxes.put(tx, 'a', before));
    await old.open(`${name}/desk`);
    const ranges = [{ collection: 'boxes', from: 'w' }];
    const share = await (way === 'remote' ? old.remote(name) : old.open(name, { ranges }));
    const { fetch } = Glimpses.prototype;
    const spy = vi.spyOn(Glimpses.prototype, 'fetch').mockImplementationOnce(async function (this: Glimpses, ...all) {
      await fetch.apply(this, all);
      await other.transact((tx) => (boxes.overwrite(tx, 'a', newer), desk.put(tx, 'news', true)));
      await expect.poll(() => desk.get(old.snapshot(), 'news'), { timeout: 10_000 }).toBe(true);
    });
    onTestFinished(() => spy.mockRestore());
    const stored = async (key: string) => other.fetch((read) => remote.get(read, key));
    const remote = (await other.remote(name)).map('boxes');
    return { old, desk, boxes: share.map('boxes') as Boxes, stored };
  }

  test.for<[string, string, string, Edit]>([
    ['update', 'remote', 'a', (tx, boxes) => shaped(boxes).update(tx, 'a', { set: number })],
    ['new-key', 'remote', 'x', (tx, boxes) => shaped(boxes).put(tx, 'x', number)],
    ['new-key', 'range', 'x', (tx, boxes) => shaped(boxes).put(tx, 'x', number)],
  ])('after a loss on another key: %s, %s', async ([name, way, key, edit]) => {
    const newer = { kg: new Decimal('1.50') };
    const { old, desk, boxes, stored } = await overtakeGlimpse(`rerun-${name}-${way}`, way, { kg: 1.5 }, newer);

    await old.transact((tx) => (desk.get(tx, 'news'), edit(tx, boxes)));

    expect(await stored(key)).toEqual(decimal);
  });

  test('so a put without a shape is refused', async () => {
    const newer = { kg: new Decimal('1.50') };
    const { old, desk, boxes, stored } = await overtakeGlimpse('rerun-put', 'remote', { kg: 1.5 }, newer);

    const put = old.transact((tx) => (desk.get(tx, 'news'), boxes.put(tx, 'a', number)));

    await expect(put).rejects.toThrow(MappingError);
    expect(await stored('a')).toEqual(newer);
  });

  test('if the glimpse itself has made it run again', async () => {
    const [kg, net] = [new Decimal('1.50'), new Decimal('1.50')];
    const { old, boxes, stored } = await overtakeGlimpse('rerun-glimpsed', 'range', { kg: 1.5, net }, { kg, net });

    await old.transact((tx) => boxes.withShape({ kg: 'number', net: 'number' }).put(tx, 'x', { ...number, net: 0.5 }));

    expect(await stored('x')).toEqual({ ...decimal, net: new Decimal('0.5') });
  });
});

test('a first entry that is rewritten with the types that it had is no conflict', async () => {
  const typed = (kg: string) => ({ kg: new Decimal(kg), parts: [{ at: new Instant(0, 0) }], tags: new Set(['a']) });
  const edit: Edit = (tx, boxes) =>
    boxes
      .withShape({ kg: 'any', parts: 'any', tags: 'any' })
      .put(tx, 'b', { kg: 'none', parts: [{ at: 'soon' }], tags: {} });
  let runs = 0;

  const { failure } = await race('same-types', typed('1.0'), typed('2.0'), (tx, boxes) => (runs++, edit(tx, boxes)));

  expect([failure, runs]).toEqual([undefined, 1]);
});

test('an update names the object whose decimal is no bigint', async () => {
  const edit: Edit = (tx, boxes) =>
    (boxes as SharedMap<string, { kg: bigint }>)
      .withShape({ kg: 'bigint' })
      .update(tx, 'a', { set: { kg: field('kg').plus(1) } });

  const { failure } = await race('fraction', { kg: 1 }, { kg: new Decimal('1.50') }, edit);

  expect(String(failure)).toMatch(/^TypeError: .*boxes\/a.*1\.50/);
});

test('a blind put does not turn an instant back into the text that it was at its snapshot', async () => {
  const { failure, stored } = await race('dating', 'soon', new Instant(0, 0), (tx, boxes) =>
    boxes.put(tx, 'a', 'later'),
  );

  expect(failure).toBeInstanceOf(MappingError);
  expect(stored).toEqual(new Instant(0, 0));
});

test('a refusal that rests on a stale copy does not stand', async () => {
  const edit: Edit = (tx, boxes) => {
    boxes.delete(tx, 'a');
    boxes.put(tx, 'b', heavy);
  };

  expect(await race('stale', explosive(light), light, edit)).toEqual({ failure: undefined, stored: undefined });
});

test("a connection, a share, its collections and a snapshot work inside Vue's refs", async () => {
  const hawser = await cluster.connect();
  const share = await hawser.create('vue');
  const boxes = share.map<object>('boxes');
  const handles = [
    hawser,
    share,
    boxes,
    boxes.index(String),
    share.list('a'),
    share.queue('a'),
    share.set('a'),
    share.counter('a'),
    hawser.snapshot(),
  ];

  for (const handle of handles) expect(ref(handle).value).toBe(handle);
});

function storing(values: Record<string, unknown>) {
  const local = new LocalShare();
  const boxes: Boxes = local.share.map('boxes');
  local.run((tx) => Object.entries(values).forEach(([key, value]) => boxes.overwrite(tx, key, value)));
  return { local, boxes, stored: () => Object.fromEntries(boxes.scan(local.snapshot)) };
}

describe('without a shape', () => {
  test('a flat record that was built is put without reading its key', () => {
    const { local, boxes } = storing({ a: light });

    expect(local.run((tx) => boxes.put(tx, 'a', heavy)).parts()).toMatchObject([
      { reads: [], writes: [{ kind: 'replace' }] },
    ]);
  });

  test('so are an update and a put of text beside it', () => {
    const { local, boxes } = storing({ a: light, b: { kg: 1, tags: ['wet'] } });
    const draft = local.run((tx) => {
      boxes.update(tx, 'a', { set: { kg: 2, note: null } });
      boxes.put(tx, 'b', { kg: 2, tags: [] });
      local.share.map('places').put(tx, 'MSKU1', 'b');
    });

    expect(draft.parts()).toMatchObject([{ reads: [] }]);
  });

  test('a job that is discarded and rebuilt is refused', () => {
    const local = new LocalShare();
    const jobs = local.share.queue('jobs');
    local.run((tx) => jobs.append(tx, explosive(light)));

    expect(() => local.run((tx) => (jobs.discard(tx), jobs.append(tx, heavy)))).toThrow("'hazard'");
  });

  test.for<[string, string, string, object]>([
    ['in an empty slot', 'boxes', 'c', { number: 'A', kg: 1 }],
    ['with no value in common', 'boxes', 'c', heavy],
    ['over another box', 'boxes', 'd', { number: 'A', kg: 7 }],
    ['in another map', 'ship', 'c', { number: 'A', kg: 1 }],
    ['there, with new fields', 'ship', 'c', { number: 'A', bay: 1, tier: 2 }],
  ])('a box that is rebuilt, while an edited copy of another takes its place, is refused: %s', ([, map, key, copy]) => {
    const { local, boxes } = storing({
      a: explosive({ number: 'A', kg: 1 }),
      b: { number: 'B', kg: 3, hazard: 'none' },
      d: { number: 'D', kg: 7 },
    });
    const earlier = boxes.get(local.snapshot, 'b');

    for (const other of [(tx: Transaction) => boxes.get(tx, 'b'), () => earlier]) {
      const edit = (tx: Transaction) => {
        boxes.put(tx, 'a', { ...(other(tx) as object), kg: 4 });
        local.share.map(map).put(tx, key, copy);
      };
      expect(() => local.run(edit)).toThrow(MappingError);
    }
  });

  test.for(['boxes', 'ship'])('so is a copy whose original stays, in the map %s', (map) => {
    const { local, boxes } = storing({ a: explosive(light) });
    const copy = (tx: Transaction) => ({ kg: (boxes.get(tx, 'a') as typeof light).kg });

    expect(() => local.run((tx) => local.share.map(map).put(tx, 'b', copy(tx)))).toThrow("'hazard'");
  });

  test('so is a copy of what the run has itself copied', () => {
    const { local, boxes } = storing({ a: explosive({ number: 'A', kg: 1 }) });
    const ship = local.share.map('ship');
    local.run((tx) => ship.put(tx, 'c', { number: 'C', kg: 1 }));
    const edit = (tx: Transaction) => {
      boxes.put(tx, 'b', { ...(boxes.get(tx, 'a') as object), note: 'wet' });
      const { number, kg, note } = boxes.get(tx, 'b') as Record<string, unknown>;
      ship.put(tx, 'c', { number, kg, note });
    };

    expect(() => local.run(edit)).toThrow("'hazard'");
  });

  test('boxes can be edited in place by spreads, each with a line in a log', () => {
    const [a, b] = [explosive({ number: 'A', kg: 1, state: 'new' }), { number: 'B', kg: 2, state: 'new' }];
    const { local, boxes, stored } = storing({ a, b });
    const log = local.share.queue('log');

    local.run((tx) =>
      (boxes as SharedMap<string, typeof b>).scan(tx).forEach((box, key) => {
        boxes.put(tx, key, { ...box, kg: 5, state: 'weighed' });
        log.append(tx, { number: box.number, state: 'weighed', at: 5 });
      }),
    );

    expect(stored()).toEqual({ a: { ...a, kg: 5, state: 'weighed' }, b: { ...b, kg: 5, state: 'weighed' } });
    expect(log.size(local.snapshot)).toBe(2);
  });

  // See journal/bugs/typescript-without-a-shape-refuses-one-version.md.
  test('the same calls log a departure or lose a field, so they are refused until shapes tell which', () => {
    const depart = (ofBoxes?: Shape<unknown>, ofLines?: Shape<unknown>) => {
      const { local, boxes } = storing({ a: explosive({ number: 'MSKU1' }) });
      const log = local.share.queue<unknown>('log');
      local.run((tx) => {
        (ofBoxes ? boxes.withShape(ofBoxes) : boxes).delete(tx, 'a');
        (ofLines ? log.withShape(ofLines) : log).append(tx, { number: 'MSKU1', at: 5 });
      });
      return log.values(local.snapshot);
    };
    const line = { number: 'string', at: 'number' } as const;

    expect(() => depart()).toThrow("'hazard'");
    expect(() => depart(line, line)).toThrow("'hazard'");
    expect(depart({ number: 'string', hazard: 'string' }, line)).toEqual([{ number: 'MSKU1', at: 5 }]);
  });

  // journal/bugs/typescript-without-a-shape-refuses-one-version.md
  test.fails('a program of one version can log the number of a box that it has read', () => {
    const { local, boxes } = storing({ a: { number: 'A', kg: 1 } });
    const line = (tx: Transaction) => ({ number: (boxes.get(tx, 'a') as { number: string }).number, at: 5 });

    expect(() => local.run((tx) => local.share.queue('log').append(tx, line(tx)))).not.toThrow();
  });

  test('a copy that gains a field in another collection is refused, though its original stays', () => {
    const { local, boxes } = storing({ a: explosive({ number: 'A', kg: 1 }) });
    const copy = (tx: Transaction) => ({ number: (boxes.get(tx, 'a') as { number: string }).number, kg: 2, at: 5 });

    expect(() => local.run((tx) => local.share.map('plan').put(tx, 'noted', copy(tx)))).toThrow("'hazard'");
  });

  const copyBesideAnEdit = (write: (tx: Transaction, share: Share, copy: object) => void) => () => {
    const { local, boxes } = storing({ a: explosive({ number: 'A', kg: 1 }) });
    const edit = (tx: Transaction) => {
      const box = boxes.get(tx, 'a') as { number: string };
      boxes.put(tx, 'a', { ...box, kg: 2 });
      write(tx, local.share, { number: box.number, kg: 2, at: 5 });
    };

    expect(() => local.run(edit)).toThrow("'hazard'");
  };

  test(
    'so is one in a map beside an edit of its original',
    copyBesideAnEdit((tx, share, copy) => share.map('plan').put(tx, 'noted', copy)),
  );

  // journal/bugs/a-typescript-copy-lacks-unknown-fields.md
  test.fails(
    'so is one in a queue beside an edit of its original',
    copyBesideAnEdit((tx, share, copy) => share.queue('plan').append(tx, copy)),
  );

  // journal/bugs/follow-escapes-the-check-of-copies.md
  test('so is a copy of what a reference leads to, unless a shape knows the field', () => {
    const { local, boxes } = storing({ a: explosive(light) });
    const copy = (shape?: Shape<unknown>) =>
      local.run((tx) => boxes.put(tx, 'b', { kg: (follow(tx, boxes.ref('a'), shape) as typeof light).kg }));

    expect(() => copy()).toThrow("'hazard'");
    expect(() => copy({ kg: 'number' })).toThrow("'hazard'");
    expect(() => copy({ kg: 'number', hazard: 'string' })).not.toThrow();
  });

  // journal/bugs/a-typescript-copy-lacks-unknown-fields.md
  test.fails('so is a copy of what an earlier snapshot has shown', () => {
    const { local, boxes, stored } = storing({ a: explosive({ number: 'A', kg: 1 }) });
    const { number } = stored().a as { number: string };

    expect(() => local.run((tx) => boxes.put(tx, 'c', { number, kg: 2 }))).toThrow("'hazard'");
  });

  // journal/bugs/an-earlier-read-refuses-a-new-typescript-record.md
  test.for([undefined, { container: 'string', to: 'string' } as const])(
    'a new job may have a value of one that was taken earlier, with the shape %o',
    (shape) => {
      const { local } = storing({});
      const newer = local.share.queue<unknown>('jobs');
      const jobs = shape ? newer.withShape(shape) : newer;
      for (let i = 0; i < 20; i++) {
        local.run((tx) => newer.append(tx, { container: `C${i}`, to: `A${i}`, urgent: true }));
        local.run((tx) => jobs.poll(tx));
      }

      local.run((tx) => jobs.append(tx, { container: 'C99', to: 'A3' }));

      expect(newer.values(local.snapshot)).toEqual([{ container: 'C99', to: 'A3' }]);
    },
  );

  // journal/bugs/a-move-in-two-transactions-loses-unknown-fields.md
  test.fails('a box that one run has taken cannot be rebuilt by the next', () => {
    const { local, boxes } = storing({ a: explosive({ number: 'A', kg: 1 }) });
    let taken = { number: '' };
    local.run((tx) => ((taken = boxes.get(tx, 'a') as typeof taken), boxes.delete(tx, 'a')));

    expect(() => local.run((tx) => local.share.map('ship').put(tx, 'c', { number: taken.number }))).toThrow("'hazard'");
  });

  test('a copy that passes for a new record takes no field from any other, and its original keeps all', () => {
    const [a, b] = [explosive({ number: 'A', kg: 1 }), { number: 'B', kg: 2, hazard: 'toxic' }];
    const { local, boxes, stored } = storing({ a, b });

    local.run((tx) => boxes.put(tx, 'c', { number: 'A', kg: 1 }));

    expect(() => local.run((tx) => boxes.put(tx, 'b', { number: 'A', kg: 1 }))).toThrow("'hazard'");
    expect(stored()).toEqual({ a, b, c: { number: 'A', kg: 1 } });
  });

  test('elements can be copied, added and dropped, and a field can be removed by name', () => {
    const { local, boxes } = storing({ a: { parcels: [explosive(light), explosive({ kg: 3 })] } });
    const typed = boxes as SharedMap<string, { parcels: object[] }>;
    const change = (edit: (parcels: object[]) => object[]) => {
      local.run((tx) => typed.put(tx, 'a', { parcels: edit(typed.require(tx, 'a').parcels) }));
      return typed.require(local.snapshot, 'a').parcels;
    };

    expect(() => change((parcels) => [...parcels, heavy])).toThrow("'hazard'");
    change((parcels) => [...parcels, { ...heavy, hazard: null }]);
    change((parcels) => parcels.slice(1));
    expect(change(([first, second]) => [{ ...first, kg: 4 }, second!])).toEqual([explosive({ kg: 4 }), heavy]);
    expect(change(([, second]) => [{ kg: 5, hazard: null }, second!])).toEqual([{ kg: 5 }, heavy]);
  });

  test.for<[string, unknown, (read: object) => unknown]>([
    ['in another list', { waiting: [explosive(light)], done: [] }, () => ({ waiting: [], done: [light] })],
    [
      'there, with a new field',
      { waiting: [explosive(light)], done: [] },
      () => ({ waiting: [], done: [{ kg: 1, at: 5 }] }),
    ],
    ['inside a record that was read', { lid: explosive(light) }, (box) => Object.assign(box, { lid: heavy })],
    ['beside a copy of another', [explosive(light), explosive(heavy)], () => [explosive({ kg: 3 }), { kg: 4 }]],
    [
      'beside a copy and a drop',
      [explosive(light), explosive(heavy), { kg: 9 }],
      () => [explosive({ kg: 3 }), { kg: 4 }],
    ],
    ['in the place of its holder', { id: 1, parcels: [explosive({ id: 2 })] }, () => ({ id: 2, parcels: null })],
  ])('an element that is rebuilt is refused: %s', ([, before, edit]) => {
    const { local, boxes } = storing({ a: before });

    expect(() => local.run((tx) => boxes.put(tx, 'a', edit(boxes.require(tx, 'a') as object)))).toThrow("'hazard'");
  });

  test('an element that was read elsewhere does not vouch for one that is rebuilt', () => {
    const { local, boxes } = storing({ a: [explosive(light)], b: explosive(heavy) });

    expect(() => local.run((tx) => boxes.put(tx, 'a', [{ kg: 3 }, boxes.get(tx, 'b')]))).toThrow("'hazard'");
  });

  test('nor does a copy in an archive', () => {
    const { local, boxes } = storing({ a: explosive(light) });
    const edit = (tx: Transaction) => {
      local.share.queue('history').append(tx, boxes.get(tx, 'a'));
      boxes.put(tx, 'a', heavy);
    };

    expect(() => local.run(edit)).toThrow("'hazard'");
  });

  test('a job that is rebuilt at the end of its queue is refused', () => {
    const local = new LocalShare();
    const jobs = local.share.queue<{ kg: number }>('jobs');
    local.run((tx) => jobs.append(tx, explosive(light) as never));

    expect(() => local.run((tx) => jobs.append(tx, { kg: jobs.take(tx).kg + 1 }))).toThrow("'hazard'");
  });

  test('a working copy can be saved again and again, and then beside a new element', () => {
    const { local, boxes, stored } = storing({ a: [explosive(light)] });
    const parcels = stored().a as { kg: number }[];

    for (let kg = 2; kg < 30; kg++) {
      parcels[0]!.kg = kg;
      local.run((tx) => boxes.put(tx, 'a', kg < 29 ? parcels : [...parcels, { ...light, hazard: null }]));
    }

    expect(stored()).toEqual({ a: [explosive({ kg: 29 }), light] });
  });

  test('unlike records can be edited together by spreading, and a line can be dropped from an order with an id', () => {
    const order = { id: 1, state: 'new', lines: [{ id: 1, kg: 2 }] };
    const { local, boxes, stored } = storing({ a: explosive(order), b: order });

    local.run((tx) =>
      boxes.scan(tx).forEach((old, key) => boxes.put(tx, key, { ...(old as object), state: 'void', lines: [] })),
    );

    expect(stored()).toEqual({
      a: explosive({ id: 1, state: 'void', lines: [] }),
      b: { id: 1, state: 'void', lines: [] },
    });
  });

  test('overwrite keeps and refuses nothing', () => {
    const { local, boxes, stored } = storing({ a: explosive({ lid: explosive(light), at: new Instant(1) }) });

    local.run((tx) => boxes.overwrite(tx, 'a', { lid: heavy, at: 'noon' }));

    expect(stored()).toEqual({ a: { lid: heavy, at: 'noon' } });
  });

  test('the work of checking a list does not grow with the square of its length', () => {
    let looks = 0;
    const counted = (record: object) => new Proxy(record, { ownKeys: (target) => (looks++, Reflect.ownKeys(target)) });
    const parcels = (firstKg: number) => Array.from({ length: 500 }, (_, i) => ({ kg: firstKg + i }));
    const { local, boxes } = storing({ a: parcels(0) });

    local.run((tx) => boxes.put(tx, 'a', parcels(1000).map(counted)));

    expect(looks).toBeLessThan(50 * 500);
  });

  // Kotlin reads a missing field as its default, so a stored null is another value.
  test('a copy keeps the nulls that are stored in it, or is refused', () => {
    const { local, boxes, stored } = storing({ a: { seal: { note: new Opaque(Uint8Array.of(0)) } } });
    const box = stored().a as object;

    local.run((tx) => boxes.put(tx, 'a', { ...structuredClone(box), kg: 2, owner: null }));
    local.run((tx) => boxes.put(tx, 'b', ref(box).value));

    expect(stored()).toEqual({ a: { seal: { note: null }, kg: 2 }, b: { seal: { note: null } } });
    const move = (tx: Transaction) => {
      boxes.put(tx, 'c', structuredClone(box));
      boxes.delete(tx, 'b');
    };
    expect(() => local.run(move)).toThrow("'note'");
  });

  // journal/bugs/typescript-without-a-shape-refuses-one-version.md
  test.fails('a clone of a list with an empty record can be put back', () => {
    const { local, boxes } = storing({ a: { seals: [{ note: 'cut' }, {}] } });

    local.run((tx) => boxes.put(tx, 'a', structuredClone(boxes.require(tx, 'a'))));
  });

  test('a map with two keys of the same content is refused', () => {
    expect(() =>
      storing({
        a: new Map([
          [light, 1],
          [{ ...light }, 2],
        ]),
      }),
    ).toThrow('two keys');
  });
});

describe('a copy of typed values', () => {
  const typed = {
    id: new Uuid('123e4567-e89b-12d3-a456-426614174000'),
    eta: new Instant(5, 6),
    stay: new Duration(7),
    fee: new Decimal('12.50'),
    bytes: Uint8Array.of(1),
    tags: new Set([new Instant(1)]),
    seals: new Map([['door', new Decimal('1.0')]]),
  };
  const safeInJson = { next: new LocalShare().share.map('boxes').ref('b'), newer: new Opaque(Uint8Array.of(0x7f, 1)) };

  test('keeps their types in a clone and in a proxy, under any key', () => {
    const all = { ...typed, ...safeInJson };
    const { local, boxes, stored } = storing({ a: all });

    local.run((tx) => {
      boxes.put(tx, 'a', structuredClone(all));
      boxes.put(tx, 'b', ref(structuredClone(all)).value);
      boxes.put(tx, 'c', structuredClone(typed.eta));
    });
    local.run((tx) => boxes.put(tx, 'd', JSON.parse(JSON.stringify(safeInJson))));

    expect(stored()).toStrictEqual({ a: all, b: all, c: typed.eta, d: safeInJson });
  });

  test('is refused after JSON also in an empty collection, with another field', () => {
    const { local, boxes } = storing({ a: { eta: typed.eta } });
    const copy = (tx: Transaction) => ({ ...JSON.parse(JSON.stringify(boxes.get(tx, 'a'))), note: 'copied' });

    expect(() => local.run((tx) => local.share.map('ship').put(tx, 'a', copy(tx)))).toThrow('Keep the type');
  });

  test('is refused after JSON also in an update of a field that the object lacks', () => {
    const { local, boxes } = storing({ a: { eta: typed.eta }, b: light });

    expect(() => local.run((tx) => boxes.update(tx, 'b', { set: { eta: `${typed.eta}` } }))).toThrow('Keep the type');
  });

  test('is not taken for a dictionary that happens to have its mark as a key', () => {
    const a = { labels: { $hawser: 'Decimal', text: '5', colour: 'red' }, others: { $hawser: 'Uuid' } };

    expect(storing({ a }).stored()).toStrictEqual({ a });
  });

  test('keeps their types if it comes from another realm', () => {
    const foreign = runInNewContext(
      '({ at: new Date(1000), tags: new Set([[1]]), seals: new Map([[1, {}]]), bytes: Uint8Array.of(1) })',
    );

    expect(storing({ a: foreign }).stored().a).toStrictEqual({
      at: new Instant(1),
      tags: new Set([[1]]),
      seals: new Map([[1, {}]]),
      bytes: Uint8Array.of(1),
    });
  });

  test.for(Object.entries(typed))('is refused after JSON has changed the type of %s', ([name, value]) => {
    const { local, boxes } = storing({ a: { [name]: value } });
    const copy = JSON.parse(JSON.stringify({ [name]: value }));

    for (const key of ['a', 'new']) expect(() => local.run((tx) => boxes.put(tx, key, copy))).toThrow('Keep the type');
    expect(() => local.run((tx) => boxes.update(tx, 'a', { set: copy }))).toThrow('Keep the type');
  });
});

describe('with a shape', () => {
  interface Call {
    fee: number;
    note?: string;
  }
  const CALL: Shape<Call> = { fee: 'number', note: 'string' };

  function calling(values: Record<string, unknown>) {
    const { local, stored } = storing(values);
    return { local, stored, calls: local.share.map<Call>('boxes').withShape(CALL) };
  }

  test('a built record may leave out its fields, but no others, even where it is only a copy', () => {
    const { local, calls, stored } = calling({ a: { fee: 1, note: 'late' }, b: explosive({ fee: 2 }) });

    local.run((tx) => calls.put(tx, 'a', { fee: 3 }));

    expect(stored().a).toEqual({ fee: 3 });
    expect(() => local.run((tx) => calls.put(tx, 'c', { fee: calls.require(tx, 'b').fee }))).toThrow("'hazard'");
  });

  test('a widened number is read as a number, and stays a decimal with its scale', () => {
    const { local, calls, stored } = calling({ a: { fee: new Decimal('12.50') } });
    const call = calls.require(local.snapshot, 'a');
    expect(call.fee).toBe(12.5);

    local.run((tx) => calls.put(tx, 'b', call));
    local.run((tx) => calls.put(tx, 'c', { ...calls.require(tx, 'a') }));
    local.run((tx) => calls.update(tx, 'a', { set: { fee: 0.25 } }));

    expect(Object.values(stored())).toEqual(['0.25', '12.50', '12.50'].map((text) => ({ fee: new Decimal(text) })));
  });

  test('a number that could be either of two stored decimals is refused', () => {
    const { local, calls } = calling({ a: { fee: new Decimal('5.0') }, b: { fee: new Decimal('5.00') } });

    expect(() => local.run((tx) => calls.put(tx, 'a', { ...calls.require(tx, 'b') }))).toThrow('could be the stored');
  });

  test('a guard on a widened number holds', async () => {
    const hawser = await cluster.connect();
    const share = await hawser.create('widened');
    const calls = share.map<Call>('calls').withShape(CALL);
    await hawser.transact((tx) => share.map('calls').put(tx, 'a', { fee: new Decimal('12.50') }));

    await hawser.transact((tx) => calls.update(tx, 'a', { set: { note: 'paid' }, onlyIf: { fee: 12.5 } }));

    expect(calls.get(hawser.snapshot(), 'a')).toEqual({ fee: 12.5, note: 'paid' });
  });

  test('a value that does not fit is refused, when it is read and when it is written', () => {
    const { local, calls } = calling({
      a: { fee: 'free' },
      b: { fee: new Decimal('9007199254740993') },
      c: { fee: 2n ** 60n },
    });

    for (const key of ['a', 'b', 'c']) expect(() => calls.get(local.snapshot, key)).toThrow(MappingError);
    expect(() => local.run((tx) => calls.put(tx, 'd', { fee: '1' as never }))).toThrow("number at '/fee'");
    // @ts-expect-error The compiler holds the shape to the type.
    expect(() => calls.withShape({ fee: 'int', note: 'string' })).toThrow('is no shape');
  });

  test('a job that is taken may share fields with its result, and a dictionary may lose keys', () => {
    const { local, boxes, stored } = storing({});
    type Job = { $type: 'Lift'; id: number; counts: Record<string, number> } | { $type: 'Pause'; id: number };
    const jobs = local.share.queue<Job>('jobs').withShape({ $type: 'string', id: 'number', counts: 'any' });
    local.run((tx) => jobs.append(tx, { $type: 'Lift', id: 1, counts: { a: 1, b: 2 } }));

    local.run((tx) => boxes.put(tx, 'a', { id: jobs.take(tx).id, counts: { a: 1 } }));

    expect(stored()).toEqual({ a: { id: 1, counts: { a: 1 } } });
  });
});

test('a guard need not name the nested fields that its shape lacks', async () => {
  const hawser = await cluster.connect();
  const boxes: Boxes = (await hawser.create('guarded')).map('boxes');
  const older = boxes.withShape<AnyShape>({ note: 'string', parcels: [{ kg: 'number' }] });
  await hawser.transact((tx) => boxes.put(tx, 'a', { parcels: [explosive(light)] }));
  const statusIf = async (parcel: object) =>
    (await hawser.tryTransact((tx) => older.update(tx, 'a', { set: { note: 'seen' }, onlyIf: { parcels: [parcel] } })))
      .status;

  expect(await statusIf(light)).toBe('committed');
  expect(await statusIf(explosive(light))).toBe('committed');
  expect(await statusIf(heavy)).toBe('aborted');
  expect(await statusIf({ ...light, hazard: 'none' })).toBe('aborted');
});
