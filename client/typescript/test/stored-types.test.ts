import { runInNewContext } from 'node:vm';
import { ref } from '@vue/reactivity';
import { describe, expect, onTestFinished, test, vi } from 'vitest';
import {
  Decimal,
  Duration,
  field,
  Instant,
  MappingError,
  Opaque,
  type Shape,
  type SharedMap,
  Uuid,
} from '../src/index.js';
import { Glimpses } from '../src/remote/glimpses.js';
import { Delivery } from '../src/transaction/delivery.js';
import type { AnyShape } from '../src/values/shape.js';
import { useCluster } from './support/cluster.js';
import { LocalShare, storing } from './support/local-share.js';
import { type Boxes, type Edit, racingIn } from './support/race.js';

// An old program edits objects that are stored in types which its values do not show.
const cluster = useCluster('plain');
const race = racingIn(cluster);

const light = { kg: 1 };
const shaped = (boxes: Boxes) => boxes.withShape<AnyShape>({ kg: 'number' });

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
  const jobs = (await other.create(name)).queue('jobs').withShape('any');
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
  async function overtakeGlimpse(name: string, way: string, before: unknown, newer: unknown) {
    const [old, other] = [await cluster.connect(), await cluster.connect()];
    const boxes: Boxes = (await other.create(name)).map('boxes').withShape('any');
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
    const newer = new Decimal('1.50');
    const { old, desk, boxes, stored } = await overtakeGlimpse('rerun-put', 'remote', 1.5, newer);

    const put = old.transact((tx) => (desk.get(tx, 'news'), boxes.put(tx, 'a', 0.25)));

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

// journal/bugs/typescript-turns-a-java-set-into-a-list.md
test.for<[string, string, unknown, unknown]>([
  ['set', 'a', new Set(['x']), ['y']],
  ['set', 'b', new Set(['x']), ['y']],
  ['list', 'a', ['x'], new Set(['y'])],
  ['list', 'b', ['x'], new Set(['y'])],
])('a blind put is refused if a %s has arrived since its snapshot: key %s', async ([kind, key, arrived, tags]) => {
  const { failure } = await race(`arrived-${kind}-${key}`, light, { tags: arrived }, (tx, boxes) =>
    boxes.withShape({ kg: 'number?', tags: ['string'] }).put(tx, key, { tags: tags as string[] }),
  );

  expect(String(failure)).toContain(`has a ${kind}`);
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

// Kotlin reads a missing field as its default, so a stored null is another value.
test('a copy keeps the nulls that are stored in it', () => {
  const { local, boxes, stored } = storing({ a: { seal: { note: new Opaque(Uint8Array.of(0)) } } });
  const sealed = boxes.withShape({ seal: { note: 'string?' }, kg: 'number?', owner: 'string?' });
  const box = sealed.require(local.snapshot, 'a');

  local.run((tx) => sealed.put(tx, 'a', { ...structuredClone(box), kg: 2, owner: null }));
  local.run((tx) => sealed.put(tx, 'b', ref(box).value));

  expect(stored()).toEqual({ a: { seal: { note: null }, kg: 2 }, b: { seal: { note: null } } });
});

test('a map with two keys of the same content is refused', () => {
  const a = new Map([
    [light, 1],
    [{ ...light }, 2],
  ]);

  expect(() => storing({ a })).toThrow('two keys');
});

test('the work of checking a list does not grow with the square of its length', () => {
  let looks = 0;
  const counted = (record: typeof light) =>
    new Proxy(record, { ownKeys: (target) => (looks++, Reflect.ownKeys(target)) });
  const parcels = (firstKg: number) => Array.from({ length: 500 }, (_, i) => ({ kg: firstKg + i }));
  const { local, boxes } = storing({ a: parcels(0) });

  local.run((tx) => boxes.withShape([{ kg: 'number' }]).put(tx, 'a', parcels(1000).map(counted)));

  expect(looks).toBeLessThan(50 * 500);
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
    const { local, any: boxes, stored } = storing({ a: all });

    local.run((tx) => {
      boxes.put(tx, 'a', structuredClone(all));
      boxes.put(tx, 'b', ref(structuredClone(all)).value);
      boxes.put(tx, 'c', structuredClone(typed.eta));
    });
    local.run((tx) => boxes.put(tx, 'd', JSON.parse(JSON.stringify(safeInJson))));

    expect(stored()).toStrictEqual({ a: all, b: all, c: typed.eta, d: safeInJson });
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
    const { local, boxes } = storing({ a: value });
    const copy: unknown = JSON.parse(JSON.stringify(value));
    const shape: AnyShape = {
      id: 'uuid',
      eta: 'instant',
      stay: 'duration',
      fee: 'decimal',
      bytes: 'bytes',
      tags: ['instant'],
      seals: ['decimal'],
    };
    const records = local.share.map('records').withShape<AnyShape>(shape);

    for (const key of ['a', 'new'])
      expect(() => local.run((tx) => boxes.put(tx, key, copy))).toThrow(
        typeof copy === 'string' ? 'Keep the type' : 'only with a shape',
      );
    expect(() => local.run((tx) => records.put(tx, 'a', { [name]: copy }))).toThrow(`at '/${name}', but the value has`);
    expect(() => local.run((tx) => records.update(tx, 'a', { set: { [name]: copy } }))).toThrow(
      `at '/${name}', but the value has`,
    );
  });
});

describe('with a shape', () => {
  interface Call {
    fee: number;
    note?: string;
  }
  const CALL: Shape<Call> = { fee: 'number', note: 'string?' };

  function calling(values: Record<string, unknown>) {
    const { local, stored } = storing(values);
    return { local, stored, calls: local.share.map<Call>('boxes').withShape(CALL) };
  }

  test('a built record may leave out its fields', () => {
    const { local, calls, stored } = calling({ a: { fee: 1, note: 'late' } });

    local.run((tx) => calls.put(tx, 'a', { fee: 3 }));

    expect(stored().a).toEqual({ fee: 3 });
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

    expect(() => local.run((tx) => calls.put(tx, 'a', structuredClone(calls.require(tx, 'b'))))).toThrow(
      'could be the stored',
    );
  });

  test('a guard on a widened number holds', async () => {
    const hawser = await cluster.connect();
    const share = await hawser.create('widened');
    const calls = share.map<Call>('calls').withShape(CALL);
    await hawser.transact((tx) =>
      share
        .map('calls')
        .withShape('any')
        .put(tx, 'a', { fee: new Decimal('12.50') }),
    );

    await hawser.transact((tx) => calls.update(tx, 'a', { set: { note: 'paid' }, onlyIf: { fee: 12.5 } }));

    expect(structuredClone(calls.get(hawser.snapshot(), 'a'))).toEqual({ fee: 12.5, note: 'paid' });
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
    const { local, any, stored } = storing({});
    const boxes = any.withShape({ id: 'number', counts: 'any' });
    type Job = { $type: 'Lift'; id: number; counts: Record<string, number> } | { $type: 'Pause'; id: number };
    const jobs = local.share
      .queue<Job>('jobs')
      .withShape({ $type: { Lift: { id: 'number', counts: 'any' }, Pause: { id: 'number' } } });
    local.run((tx) => jobs.append(tx, { $type: 'Lift', id: 1, counts: { a: 1, b: 2 } }));

    local.run((tx) => boxes.put(tx, 'a', { id: jobs.take(tx).id, counts: { a: 1 } }));

    expect(stored()).toEqual({ a: { id: 1, counts: { a: 1 } } });
  });
});

test('a guard need not name the nested fields that its shape lacks', async () => {
  const hawser = await cluster.connect();
  const boxes: Boxes = (await hawser.create('guarded')).map('boxes').withShape('any');
  const [heavy, explosive] = [{ kg: 2 }, (cargo: object) => ({ ...cargo, hazard: 'explosive' })];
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
