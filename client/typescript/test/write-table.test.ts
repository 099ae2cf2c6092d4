import { execFile } from 'node:child_process';
import { promisify } from 'node:util';
import { expect, test } from 'vitest';
import {
  AbortedError,
  asNew,
  Decimal,
  type Hawser,
  Instant,
  KeyOccupiedError,
  MappingError,
  type Share,
  type Transaction,
} from '../src/index.js';
import { keyOfBytes } from '../src/kernel/keys.js';
import { scan } from '../src/kernel/tree.js';
import { Kind, prefixOf } from '../src/values/collection-keys.js';
import { OUTDATED } from '../src/values/marks.js';
import { layoutOf } from '../src/values/shape.js';
import { useCluster } from './support/cluster.js';

// An older and a newer program make each write, and each pair of writes, by every path: from Java and TypeScript in an open share, in
// ranges and in a share that is not open, over HTTP and from Python. WritePlayer.java is the Java half.
const cluster = useCluster('plain');

const boxOf = (number: string, kg: number, colour: string) => ({
  number,
  kg,
  fee: new Decimal(`${kg}.50`),
  eta: new Instant(kg),
  lid: { colour },
});
const STORED = {
  newer: { ...boxOf('newer', 1, 'blue'), lid: { colour: 'blue', lock: 'seal' }, owner: 'Ada' },
  older: boxOf('older', 2, 'grey'),
};
const SHAPE = { number: 'string', kg: 'number', fee: 'decimal', eta: 'instant', lid: { colour: 'string' } } as const;
const PROGRAMS = {
  older: { shape: SHAPE, box: boxOf('built', 3, 'red') },
  newer: {
    shape: { ...SHAPE, lid: { colour: 'string', lock: 'string' }, owner: 'string' },
    box: { ...boxOf('built', 3, 'red'), lid: { colour: 'red', lock: 'bolt' }, owner: 'Bea' },
  },
} as const;
type Program = keyof typeof PROGRAMS;

/** Each case has one collection of every kind. */
function useOf(tx: Transaction, share: Share, name: string, program: Program) {
  const { shape, box } = PROGRAMS[program];
  const [map, queue, list] = [
    share.map(name).withShape(shape),
    share.queue(name).withShape(shape),
    share.list(name).withShape(shape),
  ];
  return { tx, box, map, queue, list, set: share.set(name), counter: share.counter(name) };
}

class AbsentError extends Error {}

interface Action {
  make(use: ReturnType<typeof useOf>, key: string): unknown;
  /** The same write over HTTP, if that has one. */
  http?(key: string, value: { lid: object }): object;
}

const ACTIONS = {
  put: { make: ({ tx, map, box }, key) => map.put(tx, key, box), http: (key, value) => ({ key, value }) },
  overwrite: {
    make: ({ tx, map, box }, key) => map.overwrite(tx, key, box),
    http: (key, value) => ({ op: 'overwrite', key, value }),
  },
  delete: { make: ({ tx, map }, key) => map.delete(tx, key), http: (key) => ({ op: 'delete', key }) },
  putNew: { make: ({ tx, map, box }, key) => map.put(tx, key, asNew({ ...box, lid: asNew(box.lid) })) },
  discard: { make: ({ tx, map }, key) => map.discard(tx, key), http: (key) => ({ op: 'discard', key }) },
  copy: { make: ({ tx, map }, key) => [map.get(tx, key)].map((found) => found && map.put(tx, 'copy', { ...found })) },
  discardJob: { make: ({ tx, queue }) => queue.discard(tx) },
  discardFromList: {
    make: ({ tx, list }, key) => list.discard(tx, key),
    http: (key) => ({ kind: 'list', op: 'discard', key }),
  },
  setLid: {
    make: ({ tx, map, box }, key) => map.update(tx, key, { set: { lid: box.lid } }),
    http: (key, { lid }) => ({ op: 'update', key, set: { lid } }),
  },
  addKg: {
    make: ({ tx, map }, key) => map.update(tx, key, { add: { kg: 1 } }),
    http: (key) => ({ op: 'update', key, add: { kg: 1 } }),
  },
  move: { make: ({ tx, map }, key) => map.moveTo(tx, key, map, 'absent') },
  enqueue: { make: ({ tx, queue, box }) => queue.append(tx, box), http: (_, value) => ({ kind: 'queue', value }) },
  poll: { make: ({ tx, queue }) => queue.poll(tx) },
  appendToList: {
    make: ({ tx, list, box }, key) => list.append(tx, key, box),
    http: (key, value) => ({ kind: 'list', op: 'append', key, value }),
  },
  replaceInList: {
    make({ tx, list, box }, key) {
      if (!list.replace(tx, key, box)) throw new AbsentError();
    },
    http: (key, value) => ({ kind: 'list', key, value }),
  },
  removeFromList: {
    make: ({ tx, list }, key) => list.remove(tx, key),
    http: (key) => ({ kind: 'list', op: 'delete', key }),
  },
  addToSet: { make: ({ tx, set }, key) => set.add(tx, key), http: (key) => ({ kind: 'set', key }) },
  deleteFromSet: {
    make: ({ tx, set }, key) => set.delete(tx, key),
    http: (key) => ({ kind: 'set', op: 'delete', key }),
  },
  addToCounter: {
    make: ({ tx, counter }) => counter.add(tx, 2),
    http: () => ({ kind: 'counter', op: 'add', value: 2 }),
  },
  setCounter: { make: ({ tx, counter }) => counter.set(tx, 0), http: () => ({ kind: 'counter', value: 0 }) },
} satisfies Record<string, Action>;

type Write = readonly [action: keyof typeof ACTIONS, key: string];

const each = (actions: Write[0][], keys: string[]): Write[] =>
  actions.flatMap((action) => keys.map((key) => [action, key] as const));

/** The writes of a group meet in a key, or in the check for lost fields. */
const GROUPS = [
  [
    ...each(['put', 'setLid'], ['newer', 'older', 'absent']),
    ...each(['delete', 'addKg', 'appendToList', 'replaceInList', 'removeFromList'], ['newer', 'absent']),
    ...each(['overwrite', 'move', 'discard', 'copy', 'discardFromList'], ['newer']),
    ...each(['putNew'], ['newer', 'older']),
    ...each(['enqueue', 'poll', 'discardJob'], ['']),
  ],
  each(['addToSet', 'deleteFromSet'], ['newer', 'absent']),
  each(['addToCounter', 'setCounter'], ['']),
];

interface Case {
  collection: string;
  writes: Write[];
}

/** Makes a transaction of each case in the share, and tells how they ended. */
type Path = (share: string, program: Program, cases: Case[]) => Promise<string[]>;

const REACHES = ['open', 'ranges', 'remote'] as const;

const inJava =
  (reach: string): Path =>
  async (share, program, cases) =>
    (await cluster.ask(`write ${share} ${reach} ${program} ${JSON.stringify(cases)}`)).split(' ');

const inTypeScript =
  (hawser: Hawser, reach: string): Path =>
  async (name, program, cases) => {
    const ranges = cases.map(({ collection }) => ({ collection }));
    const share = await (reach === 'remote'
      ? hawser.remote(name)
      : hawser.open(name, reach === 'ranges' ? { ranges } : {}));
    async function play({ collection, writes }: Case) {
      try {
        await hawser.transact((tx) =>
          writes.forEach(([action, key]) => ACTIONS[action].make(useOf(tx, share, collection, program), key)),
        );
        return 'committed';
      } catch (failure) {
        if (failure instanceof MappingError) return 'refused';
        if ([AbortedError, KeyOccupiedError, AbsentError].some((type) => failure instanceof type)) return 'aborted';
        throw failure;
      }
    }
    return Promise.all(cases.map(play));
  };

function jsonOf(program: Program) {
  const { box, shape } = PROGRAMS[program];
  const knows = [...Object.keys(shape), { lid: Object.keys(shape.lid) }];
  const value = { ...box, fee: { $decimal: `${box.fee}` }, eta: { $instant: `${box.eta}` } };
  return { knows, value };
}

const inPython: Path = async (share, program, cases) => {
  const python = promisify(execFile)('python3', ['-B', '-m', 'tests.play_writes'], {
    cwd: new URL('../../python', import.meta.url),
  });
  python.child.stdin!.end(JSON.stringify({ addresses: cluster.addresses, share, cases, ...jsonOf(program) }));
  return JSON.parse((await python).stdout);
};

const overHttp: Path = (share, program, cases) => {
  const { knows, value } = jsonOf(program);
  async function play({ collection, writes }: Case) {
    const forms = writes.map(([action, key]) => (ACTIONS[action] as Action).http?.(key, value));
    if (forms.includes(undefined)) return 'impossible';
    const { id } = (await (await fetch(`http://${cluster.addresses}/v1/id`)).json()) as { id: string };
    const body = JSON.stringify({ id, writes: forms.map((form) => ({ share, collection, knows, ...form })) });
    const response = await fetch(`http://${cluster.addresses}/v1/commit`, { method: 'POST', body });
    const text = await response.text();
    if (response.status === 400 && text.includes('would drop')) return 'refused';
    return { 200: 'committed', 409: 'aborted' }[response.status] ?? text;
  }
  return Promise.all(cases.map(play));
};

/** Returns each case's ending, and the bytes that its collections then have. */
async function resultsOf(owner: Hawser, name: string, path: Path, program: Program, cases: Case[]) {
  const share = await owner.create(name);
  await owner.transact((tx) => {
    for (const { collection } of cases) {
      const { map, queue, list, set, counter } = useOf(tx, share, collection, 'newer');
      for (const [key, box] of Object.entries(STORED)) {
        map.put(tx, key, box);
        queue.append(tx, box);
        list.append(tx, key, box);
        set.add(tx, key);
        counter.add(tx, 1);
      }
    }
  });
  const endings = await path(name, program, cases);
  await owner.transact((tx) => share.counter('done').add(tx, 1));
  const { tree } = owner.snapshot().copyOf(name);
  return cases.map(({ collection, writes }, i) => ({
    writes: writes.join(' and '),
    ending: endings[i],
    // A queue's keys hold the times of commits.
    stored: scan(tree, { from: collection, to: `${collection} ` }).map(
      ({ key, object }) => `${key.startsWith(prefixOf(collection, Kind.queue)) ? 'queued' : key} ${keyOfBytes(object)}`,
    ),
  }));
}

const ROWS = GROUPS.flatMap((group) =>
  group.flatMap((first) => (['older', 'newer'] as const).map((program) => ({ first, program, group }))),
);

test.for(ROWS)(
  '$first, alone and before any write, does the same by every path: $program program',
  async ({ first, program, group }) => {
    const [owner, writer] = [await cluster.connect(), await cluster.connect()];
    const cases = [[first], ...group.map((next) => [first, next])].map((writes, i) => ({
      collection: `case${i}`,
      writes,
    }));
    const resultsBy = (label: string, path: Path) =>
      resultsOf(owner, `${program}/${first.join('')}/${label}`, path, program, cases);

    // What one case meets would change the others, so the older program has met the new fields before all.
    for (const shape of [SHAPE, SHAPE.lid]) OUTDATED.set(layoutOf(shape).signature, { place: '', unknown: '' });
    const [http, python, ...inThisClient] = await Promise.all([
      resultsBy('http', overHttp),
      resultsBy('python', inPython),
      ...REACHES.map((reach) => resultsBy(reach, inTypeScript(writer, reach))),
    ]);
    const expected = inThisClient[0]!;
    // Nothing is written if an older program's one write is refused and its other aborts. The clients differ in which they notice first.
    const mayAbort = ([action]: Write) => /^(addKg|setLid|move|appendToList|replaceInList)$/.test(action);
    const mayBeRefused = ([action, key]: Write) =>
      /^(put|setLid|appendToList|replaceInList|enqueue|poll)$/.test(action) ||
      (/^(putNew|delete|removeFromList)$/.test(action) && key === 'newer');
    const hasTwoCauses = ({ writes }: Case) =>
      program === 'older' && writes.length > 1 && writes.some(mayAbort) && writes.some(mayBeRefused);
    const whateverTheCause = (results: typeof expected) =>
      results.map((one, i) =>
        one.ending === 'aborted' && hasTwoCauses(cases[i]!) ? { ...one, ending: 'refused' } : one,
      );

    for (const [i, reach] of REACHES.entries()) {
      expect.soft(inThisClient[i], `TypeScript, ${reach}`).toEqual(expected);
      const ofJava = await resultsBy(`java-${reach}`, inJava(reach));
      expect.soft(whateverTheCause(ofJava), `Java, ${reach}`).toEqual(whateverTheCause(expected));
    }
    // HTTP has no process that could have met a field, so it guards only removals. It refuses one before a leader finds a list's key absent.
    const drops = (i: number) =>
      program === 'older' &&
      cases[i]!.writes.some(
        ([action, key]) =>
          action === 'poll' ||
          (/^(put|putNew|setLid|delete|replaceInList|removeFromList)$/.test(action) && key === 'newer'),
      );
    for (const [name, results] of Object.entries({ http, python })) {
      const isAlsoAborted = (i: number) =>
        drops(i) && results[i]!.ending === 'refused' && expected[i]!.ending === 'aborted';
      const ofHttp = expected.map((one, i) => (isAlsoAborted(i) ? { ...one, ending: 'refused' } : one));
      const isForHttp = (_: unknown, i: number) =>
        results[i]!.ending !== 'impossible' && expected[i]!.ending !== 'refused';
      expect.soft(results.filter(isForHttp), name).toEqual(ofHttp.filter(isForHttp));
    }
    expect(
      expected.filter(({ ending, stored }) => stored.length === 0 || (program === 'newer' && ending === 'refused')),
    ).toEqual([]);
  },
);
