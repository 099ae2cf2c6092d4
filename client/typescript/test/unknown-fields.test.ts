import { reactive } from '@vue/reactivity';
import { produce } from 'immer';
import { beforeEach, describe, expect, test } from 'vitest';
import { asNew, follow, Instant, MappingError, Opaque, type Shaped, type Transaction } from '../src/index.js';
import { OUTDATED } from '../src/values/marks.js';
import type { AnyShape } from '../src/values/shape.js';
import { useCluster } from './support/cluster.js';
import { storing } from './support/local-share.js';
import { type Edit, racingIn } from './support/race.js';

// An old program edits objects in which a newer one has stored a field that the old one does not know.
const cluster = useCluster('plain');
const race = racingIn(cluster);

const restart = () => OUTDATED.clear();
beforeEach(restart);

const CARGO = { kg: 'number' } as const;
const [light, heavy] = [{ kg: 1 }, { kg: 2 }];
const explosive = <T extends object>(cargo: T) => ({ ...cargo, hazard: 'explosive' });
const [LOSES, BUILT] = ["It would lose 'hazard'", 'a copy that you built'];
const refusal = (text: string) => ({ name: 'MappingError', message: expect.stringContaining(text) });

const NESTINGS: [string, (cargo: object) => unknown, AnyShape][] = [
  ['flat', (cargo) => cargo, CARGO],
  ['record', (cargo) => ({ cargo }), { cargo: CARGO }],
  ['nested-map', (cargo) => ({ holds: new Map([['aft', cargo]]) }), { holds: [CARGO] }],
  ['map', (cargo) => new Map([['aft', cargo]]), [CARGO]],
  ['map-key', (cargo) => new Map([[cargo, 'aft']]), [CARGO, 'string']],
  ['nested-list', (cargo) => ({ parcels: [cargo] }), { parcels: [CARGO] }],
  ['nested-set', (cargo) => ({ parcels: new Set([cargo]) }), { parcels: [CARGO] }],
  ['deep', (cargo) => ({ parcels: [{ parts: [{ cargo }] }] }), { parcels: [{ parts: [{ cargo: CARGO }] }] }],
  ['list', (cargo) => [cargo], [CARGO]],
  ['nameless', (cargo) => ({ '': cargo }), { '': CARGO }],
];

describe('a field that is stored after the snapshot', () => {
  describe.for(NESTINGS)('in a %s', ([name, around, shape]) => {
    const WRITES: Record<string, Edit> = {
      put: (tx, boxes) => boxes.withShape(shape).put(tx, 'a', around(heavy)),
      delete: (tx, boxes) => boxes.withShape(shape).delete(tx, 'a'),
    };

    test.for(Object.keys(WRITES))('is not lost to a blind %s', async (write) => {
      const newer = around(explosive(light));

      expect(await race(`${name}/${write}`, around(light), newer, WRITES[write]!)).toMatchObject({
        failure: refusal(LOSES),
        stored: newer,
      });
    });

    // The leader's guard knows no fields of a map's keys.
    test.skipIf(name === 'map-key').for(Object.keys(WRITES))('while a known field costs a %s no run', async (write) => {
      let runs = 0;
      const edit: Edit = (tx, boxes) => (runs++, WRITES[write]!(tx, boxes));

      const { failure } = await race(`${name}/blind/${write}`, around(light), around({ kg: 7 }), edit);

      expect([failure, runs]).toEqual([undefined, 1]);
    });
  });

  test.for([heavy, null])('is not lost to an update that sets its record to %o', async (cargo) => {
    const edit: Edit = (tx, boxes) => boxes.withShape<AnyShape>({ cargo: CARGO }).update(tx, 'a', { set: { cargo } });

    expect(await race(`update/${!cargo}`, { cargo: light }, { cargo: explosive(light) }, edit)).toMatchObject({
      failure: refusal(LOSES),
      stored: { cargo: explosive(light) },
    });
  });

  test.for<[string, Edit]>([
    ['put', (tx, boxes) => boxes.put(tx, 'a', 'gone')],
    ['delete', (tx, boxes) => boxes.delete(tx, 'a')],
  ])('is not lost to the %s of a program without a shape', async ([name, edit]) => {
    expect(await race(`shapeless/${name}`, 'empty', [light], edit)).toMatchObject({
      failure: refusal(".withShape([{ kg: 'number' }])"),
      stored: [light],
    });
  });

  test('keeps no update of other fields from being blind', async () => {
    let runs = 0;
    const edit: Edit = (tx, boxes) =>
      (runs++, boxes.withShape({ kg: 'number', cargo: CARGO })).update(tx, 'a', { set: { kg: 2, cargo: heavy } });

    const { stored } = await race('others', { kg: 1, cargo: light }, explosive({ kg: 1, cargo: light }), edit);

    expect([stored, runs]).toEqual([explosive({ kg: 2, cargo: heavy }), 1]);
  });
});

test('a refusal that rests on a stale copy does not stand', async () => {
  const edit: Edit = (tx, boxes) => boxes.withShape(CARGO).delete(tx, 'a');

  expect(await race('stale', explosive(light), light, edit)).toEqual({ failure: undefined, stored: undefined });
});

test.for(['delete', 'discard'] as const)('a lone %s in a share that is not open meets the field', async (removal) => {
  const [owner, stranger] = [await cluster.connect(), await cluster.connect()];
  const any = (await owner.create(`remote/${removal}`)).map('boxes').withShape('any');
  await owner.transact((tx) => any.put(tx, 'a', explosive(light)));
  // The stranger's snapshot must be later than that commit, or the leader alone would notice.
  const notes = (await stranger.create(`remote/${removal}/desk`)).map('notes');
  await stranger.transact((tx) => notes.put(tx, 'a', 'b'));
  const boxes = (await stranger.remote(any.share)).map('boxes').withShape(CARGO);

  const failure = await stranger.transact((tx) => boxes[removal](tx, 'a')).catch((error: unknown) => error);

  expect({ failure }).toMatchObject({ failure: removal === 'delete' ? refusal(LOSES) : undefined });
  await expect(stranger.transact((tx) => boxes.put(tx, 'b', light))).rejects.toThrow(BUILT);
});

test('a cluster that lacks the guard is told that the key was read', () => {
  const { local, boxes } = storing({ a: light });
  const draft = local.run((tx) => boxes.withShape(CARGO).delete(tx, 'a'));
  const partFor = (version: number) => draft.withDeclarations(draft.parts()[0]!, version);

  expect(partFor(11)).toMatchObject({ reads: [], guards: [{ kind: 'onlyKnownFields' }] });
  expect(partFor(10)).toMatchObject({ reads: [boxes.ref('a').key], guards: [] });
});

test('a spread commits though the unknown field is met only after its record was read', async () => {
  const hawser = await cluster.connect();
  const any = (await hawser.create('late')).map('boxes').withShape('any');
  await hawser.transact((tx) => (any.put(tx, 'a', light), any.put(tx, 'b', explosive(light))));
  const boxes = any.withShape(CARGO);

  await hawser.transact((tx) => ['a', 'b'].forEach((key) => boxes.put(tx, key, { ...boxes.require(tx, key), kg: 2 })));

  expect(any.values(hawser.snapshot())).toEqual([heavy, explosive(heavy)]);
});

test('so does one of a record that came before it in the same scan or list', () => {
  const scanned = storing({ a: light, b: explosive(light) });
  const boxes = scanned.any.withShape(CARGO);
  const [box] = boxes.values(scanned.local.snapshot);
  scanned.local.run((tx) => boxes.put(tx, 'a', { ...box!, kg: 2 }));

  restart();
  const listed = storing({ a: [light, explosive(light)] });
  const loads = listed.any.withShape([CARGO]);
  const parcels = loads.require(listed.local.snapshot, 'a').map((parcel) => ({ ...parcel, kg: 2 }));
  listed.local.run((tx) => loads.put(tx, 'a', parcels));

  expect([scanned.stored().a, listed.stored().a]).toEqual([heavy, [heavy, explosive(heavy)]]);
});

/** The box `a` has an unknown field, as have the first job and the list's element `a`. */
function start() {
  const { local, any, stored } = storing({ a: explosive(light), b: heavy });
  const [jobs, plan] = [local.share.queue('jobs'), local.share.list('plan')];
  local.run((tx) => {
    jobs.withShape('any').append(tx, explosive(light));
    plan.withShape('any').append(tx, 'a', explosive(light));
  });
  const run = (body: (tx: Transaction) => unknown) => () => local.run(body);
  return {
    local,
    run,
    stored,
    any,
    boxes: any.withShape(CARGO),
    jobs: jobs.withShape(CARGO),
    plan: plan.withShape(CARGO),
  };
}
type Story = (tx: Transaction, use: ReturnType<typeof start>) => unknown;

describe('a record with an unknown field', () => {
  // journal/bugs/a-move-in-two-transactions-loses-unknown-fields.md
  test.for<[string, Story]>([
    ['deleted', (tx, { boxes }) => boxes.delete(tx, 'a')],
    ['replaced by one that was read', (tx, { boxes }) => boxes.put(tx, 'a', boxes.require(tx, 'b'))],
    ['polled', (tx, { jobs }) => jobs.poll(tx)],
    ['taken', (tx, { jobs }) => jobs.take(tx)],
    ['removed from a list', (tx, { plan }) => plan.remove(tx, 'a')],
    ['replaced in a list', (tx, { plan }) => plan.replace(tx, 'a', asNew(heavy))],
    ['moved, and then deleted', (tx, { boxes }) => (boxes.moveTo(tx, 'a', boxes, 'c'), boxes.delete(tx, 'c'))],
    [
      'copied, and deleted twice',
      (tx, { boxes }) => (boxes.put(tx, 'c', boxes.require(tx, 'a')), boxes.delete(tx, 'a'), boxes.delete(tx, 'c')),
    ],
    ['polled, while its twin takes the only copy', (tx, { boxes, jobs }) => boxes.put(tx, 'a', jobs.take(tx))],
    [
      'stripped of it',
      (tx, { boxes }) => boxes.put(tx, 'a', Object.assign(boxes.require(tx, 'a'), { hazard: undefined })),
    ],
    [
      'deleted after a copy that threw',
      (tx, { boxes, any }) => {
        const nested = any.withShape({ cargo: CARGO, kg: 'number' });
        expect(() => nested.put(tx, 'c', { cargo: boxes.require(tx, 'a'), kg: 'x' as never })).toThrow(TypeError);
        boxes.delete(tx, 'a');
      },
    ],
  ])('cannot be %s', ([, story]) => {
    const use = start();

    expect(use.run((tx) => story(tx, use))).toThrow(LOSES);
  });

  test.for<[string, Story, object]>([
    ['updated', (tx, { boxes }) => boxes.update(tx, 'a', { set: heavy }), { a: explosive(heavy), b: heavy }],
    ['moved', (tx, { boxes }) => boxes.moveTo(tx, 'a', boxes, 'c'), { b: heavy, c: explosive(light) }],
    ['discarded', (tx, { boxes }) => boxes.discard(tx, 'a'), { b: heavy }],
    ['overwritten', (tx, { boxes }) => boxes.overwrite(tx, 'a', { kg: 3 }), { a: { kg: 3 }, b: heavy }],
    ["deleted with the shape 'any'", (tx, { any }) => any.delete(tx, 'a'), { b: heavy }],
    [
      'swapped',
      (tx, { boxes }) => boxes.values(tx).forEach((box, i) => boxes.put(tx, 'ba'[i]!, { ...box })),
      { a: heavy, b: explosive(light) },
    ],
    [
      'polled and stored',
      (tx, { boxes, jobs }) => boxes.put(tx, 'b', { ...jobs.take(tx), kg: 3 }),
      { a: explosive(light), b: explosive({ kg: 3 }) },
    ],
    [
      'edited twice',
      (tx, { boxes }) =>
        [3, 4].map((kg) => ({ ...boxes.require(tx, 'a'), kg })).forEach((box) => boxes.put(tx, 'a', box)),
      { a: explosive({ kg: 4 }), b: heavy },
    ],
    [
      'wrapped in another record',
      (tx, { boxes, any }) => (
        any.withShape({ cargo: CARGO }).put(tx, 'c', { cargo: boxes.require(tx, 'a') }),
        boxes.delete(tx, 'a')
      ),
      { b: heavy, c: { cargo: explosive(light) } },
    ],
  ])('can be %s', ([, story, result]) => {
    const use = start();

    use.local.run((tx) => story(tx, use));

    expect(use.stored()).toEqual(result);
  });

  test('can be discarded from a queue or a list', () => {
    const { local, jobs, plan } = start();

    local.run((tx) => (jobs.discard(tx), plan.discard(tx, 'a'), expect(plan.ids(tx)).toEqual([])));

    expect([jobs.size(local.snapshot), plan.get(local.snapshot, 'a')]).toEqual([0, undefined]);
  });

  type Cargo = Shaped<typeof CARGO>;
  test.for<[string, (cargo: Cargo) => Cargo]>([
    ['itself', (cargo) => Object.assign(cargo, heavy)],
    ['a spread', (cargo) => ({ ...cargo, ...heavy })],
    ["Vue's proxy", (cargo) => ({ ...reactive(cargo), ...heavy })],
    ["Immer's copy", (cargo) => produce(cargo, (draft) => void (draft.kg = 2))],
  ])('keeps it in %s, also long after it was read', ([, edit]) => {
    const { local, boxes, stored } = start();
    const [a, b] = boxes.values(local.snapshot);

    local.run((tx) => (boxes.put(tx, 'a', edit(a!)), boxes.put(tx, 'b', edit(b!))));

    expect(stored()).toEqual({ a: explosive(heavy), b: heavy });
  });

  test('can be saved from one form again and again, but not once the field has changed', () => {
    const { local, run, boxes, any, stored } = start();
    const form = boxes.require(local.snapshot, 'a');

    for (const kg of [3, 4, 5]) local.run((tx) => boxes.put(tx, 'a', { ...form, kg }));
    expect(stored().a).toEqual(explosive({ kg: 5 }));

    local.run((tx) => any.update(tx, 'a', { set: { hazard: 'toxic' } }));
    expect(run((tx) => boxes.put(tx, 'a', form))).toThrow(LOSES);
  });

  test('keeps its very bytes', () => {
    const [storedNull, wholeFloat] = [Uint8Array.of(0), Uint8Array.of(4, 0x40, 0, 0, 0, 0, 0, 0, 0)].map(
      (bytes) => new Opaque(bytes),
    );
    const { local, boxes } = storing({ a: { kg: 1, note: storedNull, seal: { note: storedNull, kg: wholeFloat } } });
    const old = boxes.withShape(CARGO);

    local.run((tx) => old.put(tx, 'b', { ...old.require(tx, 'a') }));

    expect(old.version(local.snapshot, 'b')).toBe(old.version(local.snapshot, 'a'));
  });

  test('is refused as a copy by JSON, which would change its type', () => {
    const { local, boxes } = storing({ a: { kg: 1, eta: new Instant(5) } });
    const old = boxes.withShape(CARGO);
    const box = old.require(local.snapshot, 'a');

    for (const copy of [JSON.parse(JSON.stringify(box)), { ...box, ...JSON.parse(JSON.stringify(box)) }])
      expect(() => local.run((tx) => old.put(tx, 'b', copy))).toThrow("has no field 'eta'");
  });
});

// journal/bugs/a-typescript-copy-lacks-unknown-fields.md
describe('a record that was built', () => {
  const MEETINGS: [string, Story][] = [
    ['get', (tx, { boxes }) => boxes.get(tx.unchecked(), 'a')],
    ['peek', (tx, { jobs }) => jobs.peek(tx)],
    ['a list', (tx, { plan }) => plan.get(tx, 'a')],
    ['an index', (tx, { boxes }) => boxes.index(({ kg }) => kg).find(tx, 7)],
    ['follow', (tx, { boxes }) => follow(tx, boxes.ref('a'), CARGO)],
    ['discard', (tx, { jobs }) => jobs.discard(tx)],
    ['overwrite', (tx, { boxes }) => boxes.overwrite(tx, 'a', heavy)],
  ];

  test.for(MEETINGS)('is refused once %s has met an unknown field, in any collection', ([, meet]) => {
    const use = start();
    const { local, run, boxes, jobs, plan } = use;
    const writes = [
      (tx: Transaction) => boxes.put(tx, 'c', light),
      (tx: Transaction) => jobs.append(tx, light),
      (tx: Transaction) => plan.append(tx, 'c', light),
      (tx: Transaction) =>
        local.share
          .map('ship')
          .withShape([{ cargo: CARGO }])
          .put(tx, 'c', [{ cargo: light }]),
      (tx: Transaction) =>
        local.share
          .map('quay')
          .withShape({ cargo: CARGO })
          .update(tx, 'c', { set: { cargo: light } }),
    ];
    local.run((tx) => writes.forEach((write) => write(tx)));
    local.run((tx) => plan.remove(tx, 'c'));

    expect(run((tx) => (boxes.put(tx, 'd', light), meet(tx, use)))).toThrow(BUILT);
    for (const write of writes) expect(run(write)).toThrow(BUILT);
  });

  test('is refused in a queue beside an edit of its original', () => {
    const { run, boxes, jobs } = start();
    const edit = (tx: Transaction) => {
      const box = boxes.require(tx, 'a');
      boxes.put(tx, 'a', { ...box, kg: 2 });
      jobs.append(tx, { kg: box.kg });
    };

    expect(run(edit)).toThrow(BUILT);
  });

  test('does not pass by the mark of another type', () => {
    const { local, run, any, boxes } = start();
    local.run((tx) => (any.put(tx, 'x', { id: 1, more: 1 }), any.put(tx, 'y', {})));
    const [, empty] = ['x', 'y'].map((key) => any.withShape({ id: 'number?' }).require(local.snapshot, key));

    expect(run((tx) => boxes.put(tx, 'c', { ...empty, kg: boxes.require(tx, 'a').kg }))).toThrow(BUILT);
  });

  test('is stored by overwrite, and by asNew, which covers no record inside it', () => {
    const { local, run, boxes, any, stored } = start();
    const loads = any.withShape({ parcels: [CARGO] });
    boxes.get(local.snapshot, 'a');

    local.run((tx) => {
      boxes.put(tx, 'b', asNew(light));
      loads.put(tx, 'c', { parcels: [asNew(light)] });
      loads.overwrite(tx, 'd', { parcels: [light] });
    });

    expect(stored()).toEqual({ a: explosive(light), b: light, c: { parcels: [light] }, d: { parcels: [light] } });
    expect(run((tx) => loads.put(tx, 'e', asNew({ parcels: [asNew(light), light] })))).toThrow(BUILT);
    expect(() => asNew([light])).toThrow(TypeError);
  });

  // journal/bugs/an-earlier-read-refuses-a-new-typescript-record.md
  test('is stored if it has another shape, or once the process has restarted', () => {
    const { local, boxes, stored } = start();
    const log = local.share.queue('log').withShape({ kg: 'number', at: 'number' });

    local.run((tx) => log.append(tx, { kg: boxes.require(tx, 'a').kg, at: 5 }));
    restart();
    local.run((tx) => boxes.put(tx, 'c', light));

    expect([log.values(local.snapshot), stored().c]).toEqual([[{ kg: 1, at: 5 }], light]);
  });
});

// journal/bugs/typescript-without-a-shape-refuses-one-version.md
describe('a program of one version', () => {
  const BOX = {
    number: 'string',
    note: 'string?',
    seals: [{ note: 'string?' }],
    holds: [{ row: 'number?' }, 'string'],
  } as const;
  const box = { number: 'A', note: 'wet', seals: [{ note: 'cut' }, {}], holds: new Map([[{ row: 1 }, 'aft']]) };

  test('can clone, leave out, log, rebuild and delete, and reads plain objects', () => {
    const { local, any } = storing({ a: box });
    const [boxes, log] = [any.withShape(BOX), local.share.queue('log').withShape({ number: 'string', at: 'number' })];

    local.run((tx) => boxes.put(tx, 'a', structuredClone(boxes.require(tx, 'a'))));
    local.run((tx) => log.append(tx, { number: boxes.require(tx, 'a').number, at: 5 }));
    expect({ ...boxes.require(local.snapshot, 'a') }).toStrictEqual(box);
    local.run((tx) => boxes.put(tx, 'a', { number: 'A', seals: [], holds: new Map([[{}, 'aft']]) }));
    local.run((tx) => (boxes.delete(tx, 'a'), log.append(tx, { number: 'A', at: log.take(tx).at + 1 })));

    expect(log.values(local.snapshot)).toStrictEqual([{ number: 'A', at: 6 }]);
  });

  test('puts, updates and deletes without reading a key', () => {
    const { local, any } = storing({ a: box, b: box, c: box, d: light });
    const boxes = any.withShape(BOX);

    const draft = local.run((tx) => {
      boxes.put(tx, 'a', box);
      boxes.update(tx, 'b', { set: { seals: [{}], note: null } });
      boxes.delete(tx, 'c');
      any.withShape(CARGO).put(tx, 'd', heavy);
    });

    expect(draft.parts()).toMatchObject([{ reads: [] }]);
  });
});

test('a record where the shape has a scalar is removed only on purpose', () => {
  const { local, any, stored } = storing({ a: { seal: { number: 7 } } });
  const old = any.withShape({ seal: 'string' });

  expect(() => old.get(local.snapshot, 'a')).toThrow(MappingError);
  expect(() => local.run((tx) => old.delete(tx, 'a'))).toThrow("It would lose 'number'");
  expect(() => local.run((tx) => old.update(tx, 'a', { set: { seal: 'S' } }))).toThrow("It would lose 'number'");
  local.run((tx) => old.discard(tx, 'a'));

  expect(stored()).toEqual({});
});

test('the refusal of a built record names where its shape has met the field, which may be another collection', async () => {
  const hawser = await cluster.connect();
  const share = await hawser.create('namesakes');
  await hawser.transact((tx) => share.map('boxes').withShape('any').put(tx, 'a', explosive(light)));
  share.map('boxes').withShape(CARGO).get(hawser.snapshot(), 'a');

  const weighing = hawser.transact((tx) => share.map('scales').withShape({ kg: 'integer' }).put(tx, 'b', heavy));

  await expect(weighing).rejects.toMatchObject(refusal("'hazard' in namesakes:boxes/a"));
});
