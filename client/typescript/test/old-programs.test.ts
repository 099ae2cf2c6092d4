import { runInNewContext } from 'node:vm';
import { reactive } from '@vue/reactivity';
import { produce } from 'immer';
import { expect, test } from 'vitest';
import { Instant, MappingError, type ReadContext, type Shape, type Transaction } from '../src/index.js';
import { OUTDATED } from '../src/values/marks.js';
import { LocalShare } from './support/local-share.js';

// An old program moves, swaps and edits at random, and copies each record that it touches in some way. The same edit is made on plain
// data by a new program, which knows `owner`, `lock` and `hazard` too. The old one must throw, or leave the same data.

interface Parcel {
  id: number;
  kg: number;
}

interface Box {
  id: number;
  kg: number;
  note?: string | undefined;
  eta: Instant;
  lid: { colour: number };
  waiting: Parcel[];
  done: Parcel[];
}

const PARCEL = { id: 'number', kg: 'number' } as const;
const BOX: Shape<Box> = {
  ...PARCEL,
  note: 'string?',
  eta: 'instant',
  lid: { colour: 'number' },
  waiting: [PARCEL],
  done: [PARCEL],
};
const KNOWN = [...Object.keys(BOX), 'colour'];

type Copy = <T extends object>(record: T, change: Partial<T>) => T;

const inOtherRealm: (record: object) => object = runInNewContext('(record) => ({ ...record })');
const COPIES = {
  same: (record, change) => Object.assign(record, change),
  proxy: (record, change) => Object.assign(reactive(record) as typeof record, change),
  spread: (record, change) => ({ ...record, ...change }),
  immer: (record, change) => ({ ...produce({ ...record }, (draft) => void Object.assign(draft, change)) }),
  realm: (record, change) => Object.assign(inOtherRealm(record) as typeof record, change),
  clone: (record, change) => Object.assign(structuredClone({ ...record }), change),
  json: (record, change) => Object.assign(JSON.parse(JSON.stringify(record)), change),
  rebuild: (record, change) => ({
    ...(Object.fromEntries(Object.entries(record).filter(([name]) => KNOWN.includes(name))) as typeof record),
    ...change,
  }),
} satisfies Record<string, Copy>;
type Way = keyof typeof COPIES;

/** A place is a key of the map `yard` or of the map `ship`. */
interface Store {
  get(place: number): Box | undefined;
  put(place: number, box: Box): void;
  delete(place: number): void;
  setLid(place: number, lid: Box['lid']): void;
}

interface Step {
  store: Store;
  copy: Copy;
  here: number;
  there: number;
  a: Box;
  b: Box | undefined;
  /** A box from a third place, as the transaction or an earlier snapshot shows it. */
  third: Box | undefined;
  change: Partial<Box>;
}

const EDITS: Record<string, (step: Step) => void> = {
  edit: ({ store, copy, here, a, change }) => store.put(here, copy(a, change)),
  deleteAndPut({ store, copy, here, there, a, change }) {
    store.delete(here);
    store.put(there, copy(a, change));
  },
  putAndDelete({ store, copy, here, there, a, change }) {
    store.put(there, copy(a, change));
    store.delete(here);
  },
  swap({ store, copy, here, there, a, b, change }) {
    if (!b) return;
    store.put(here, copy(b, {}));
    store.put(there, copy(a, change));
  },
  archiveAndEdit({ store, copy, here, there, a, change }) {
    store.put(there, a);
    store.put(here, copy(a, change));
  },
  swapLids({ store, copy, here, there, a, b }) {
    if (!b) return;
    store.setLid(here, copy(b.lid, {}));
    store.setLid(there, copy(a.lid, { colour: 9 }));
  },
  finishParcel({ store, copy, here, a }) {
    const [first, ...waiting] = a.waiting;
    if (first) store.put(here, copy(a, { waiting, done: [...a.done, copy(first, { kg: 9 })] }));
  },
  passParcel({ store, copy, here, there, a, b }) {
    const [first, ...waiting] = a.waiting;
    if (!b || !first) return;
    store.put(there, copy(b, { waiting: [copy(first, {}), ...b.waiting] }));
    store.put(here, copy(a, { waiting }));
  },
  reverseParcels({ store, copy, here, a }) {
    store.put(here, copy(a, { waiting: a.waiting.map((parcel) => copy(parcel, { kg: parcel.kg + 1 })).reverse() }));
  },
  duplicate: ({ store, copy, there, a, change }) => store.put(there, copy(a, change)),
  giveWay({ store, copy, here, there, a, third, change }) {
    if (!third) return;
    store.put(here, { ...third, kg: 8 });
    store.put(there, copy(a, change));
  },
};

const PLACES = [0, 1, 2, 3, 4, 5];

/** Plays one transaction, and tells whether it was refused. Few values are drawn, so that many records look alike. */
function play(seed: number, ways: readonly Way[], { hasNewFields = true, onlyEdit = '' } = {}): boolean {
  let state = seed * 7919;
  const random = (bound: number) => (state = (state * 48271) % 0x7fffffff) % bound;
  const pick = <T>(items: readonly T[]) => items[random(items.length)]!;
  const label = () => random(2);
  const perhaps = (name: string) => (hasNewFields && random(3) === 0 ? { [name]: `${name} ${label()}` } : {});
  const parcels = () => Array.from({ length: random(3) }, () => ({ id: label(), kg: random(2), ...perhaps('hazard') }));
  const newBox = (): Box => ({
    id: label(),
    kg: random(2),
    ...(random(3) === 0 && { note: 'dented' }),
    eta: new Instant(random(2)),
    lid: { colour: random(2), ...perhaps('lock') },
    waiting: parcels(),
    done: parcels(),
    ...perhaps('owner'),
  });
  const model = new Map(PLACES.filter(() => random(4) > 0).map((place) => [place, newBox()]));
  const local = new LocalShare();
  OUTDATED.clear();
  const maps = ['yard', 'ship'].map((name) => local.share.map<Box>(name, 'integer').withShape(BOX));
  const mapOf = (place: number) => maps[place % 2]!;
  const wholly = (place: number) => mapOf(place).withShape('any');
  local.run((tx) => model.forEach((box, place) => wholly(place).put(tx, place, box)));

  const edits = Object.entries(EDITS).filter(([name]) => !onlyEdit || name === onlyEdit);
  const steps = Array.from({ length: 1 + random(3) }, () => {
    const here = pick(PLACES);
    const change = pick<Partial<Box>>([{}, { kg: 9 }, { note: 'new' }, { note: undefined }]);
    const [edit, way, there] = [pick(edits), pick(ways), pick(PLACES.filter((place) => place !== here))];
    return { edit, way, here, there, change };
  });
  const playOn = (store: Store, earlier: Store['get'], copyBy: (way: Way) => Copy) => {
    for (const { edit, way, here, there, change } of steps) {
      const [a, b] = [store.get(here), store.get(there)];
      const elsewhere = PLACES.filter((place) => place !== here && place !== there)[seed % 4]!;
      const third = edit[0] !== 'giveWay' ? undefined : seed % 3 === 0 ? store.get(elsewhere) : earlier(elsewhere);
      if (a) edit[1]({ store, copy: copyBy(way), here, there, a, b, third, change });
    }
  };
  const storeIn = (tx: Transaction, context: ReadContext): Store => ({
    get: (place) => mapOf(place).get(context, place),
    put: (place, box) => mapOf(place).put(tx, place, box),
    delete: (place) => mapOf(place).delete(tx, place),
    setLid: (place, lid) => mapOf(place).update(tx, place, { set: { lid } }),
  });
  // A form is read before its transaction.
  const isForm = steps.length === 1 && random(2) === 0;
  const show = () => new Map(maps.flatMap((map) => [...map.scan(local.snapshot)]));
  // What was read before the first unknown field must be read again, as a page that is refreshed does.
  const shown = isForm || steps.some(({ edit }) => edit[0] === 'giveWay') ? (show(), show()) : new Map<number, Box>();

  try {
    local.run((tx) =>
      playOn(
        { ...storeIn(tx, tx), ...(isForm && { get: (place) => shown.get(place) }) },
        (place) => shown.get(place),
        (way) => COPIES[way],
      ),
    );
  } catch (refusal) {
    if (refusal instanceof MappingError || /^TypeError: The shape has/.test(String(refusal))) return true;
    throw refusal;
  }
  const before = new Map(model);
  playOn(
    {
      get: (place) => model.get(place),
      put: (place, box) => model.set(place, box),
      delete: (place) => model.delete(place),
      setLid: (place, lid) => model.set(place, { ...model.get(place)!, lid }),
    },
    (place) => before.get(place),
    () => COPIES.spread,
  );
  const stored = PLACES.map((place) => wholly(place).get(local.snapshot, place));
  const story = steps.map(({ edit, way }) => `${edit[0]} by ${way}`).join(', ');
  expect(stored, `seed ${seed}: ${story}`).toEqual(PLACES.map((place) => model.get(place)));
  return false;
}

const RUNS = Number(process.env.HAWSER_EDITS ?? 600);

/** Returns the share of the runs that were refused. */
const refusedOf = (ways: readonly Way[], options?: Parameters<typeof play>[2]) =>
  Array.from({ length: RUNS }, (_, seed) => play(seed + 1, ways, options)).filter(Boolean).length / RUNS;

const KEEPING = ['same', 'proxy', 'spread', 'immer', 'realm'] as const;

test('each edit throws, or equals that of the new program', () => {
  // Most boxes have new fields, so many edits must be refused. But a library that refused them all would be useless.
  expect(refusedOf(Object.keys(COPIES) as Way[])).toBeLessThan(0.65);
  expect(refusedOf(KEEPING)).toBeLessThan(0.5);
  for (const way of ['clone', 'json', 'rebuild'] as const) expect(refusedOf([way])).toBeLessThan(0.9);
});

test.for(['duplicate', 'giveWay'])('so does a copy whose original stays or gives way: %s', (onlyEdit) => {
  for (const ways of [['rebuild'], ['rebuild', 'spread', 'same']] as const)
    expect(refusedOf(ways, { onlyEdit })).toBeLessThan(0.9);
});

test.for(['edit', 'swap', 'swapLids', 'finishParcel', 'passParcel', 'reverseParcels'])(
  'values that were read, their proxies and their spreads are never refused in an edit that drops no box: %s',
  (onlyEdit) => expect(refusedOf(KEEPING, { onlyEdit })).toBe(0),
);

test('no copy that keeps the types is refused while no newer program has stored anything', () => {
  expect(refusedOf([...KEEPING, 'clone', 'rebuild'], { hasNewFields: false })).toBe(0);
});
