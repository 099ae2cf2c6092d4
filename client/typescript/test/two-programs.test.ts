import { expect, test } from 'vitest';
import { asNew, type Hawser, MappingError, type Share, type Transaction } from '../src/index.js';
import { OUTDATED } from '../src/values/marks.js';
import { useCluster } from './support/cluster.js';

// Two connections edit the same few objects at once. The newer program stores marks, each only once, in fields that the older one lacks.
// A mark may go only with the newer program's delete, or with the older one's overwrite or discard.
const cluster = useCluster('plain');

const OLD = { number: 'string', kg: 'number', lid: { colour: 'string' }, parcels: [{ kg: 'number' }] } as const;
const NEW = {
  ...OLD,
  owner: 'string?',
  lid: { ...OLD.lid, lock: 'string?' },
  parcels: [{ ...OLD.parcels[0], hazard: 'string?' }],
} as const;
const KEYS = ['a', 'b', 'c', 'd'];

const marksIn = (value: unknown): string[] => JSON.stringify(value ?? null).match(/mark \d+/g) ?? [];
const built = () => ({ number: 'built', kg: 1, lid: { colour: 'red' }, parcels: [{ kg: 1 }] });

function oldEdits(share: Share) {
  const [boxes, jobs, plan] = [
    share.map('boxes').withShape(OLD),
    share.queue('jobs').withShape(OLD),
    share.list('plan').withShape(OLD),
  ];
  const withBox =
    (use: (tx: Transaction, box: ReturnType<typeof built>, key: string, other: string) => unknown) =>
    (tx: Transaction, key: string, other: string) =>
      [boxes.get(tx, key)].forEach((box) => box && use(tx, box, key, other));
  const keeping: Record<string, (tx: Transaction, key: string, other: string) => unknown> = {
    put: (tx, key) => boxes.put(tx, key, built()),
    putNew: (tx, key) => boxes.put(tx, key, asNew(built())),
    putText: (tx, key) => (share.map('boxes').put(tx, key, 'none'), boxes.delete(tx, key)),
    delete: (tx, key) => boxes.delete(tx, key),
    setKg: (tx, key) => boxes.update(tx, key, { set: { kg: 2 } }),
    setLid: (tx, key) => boxes.update(tx, key, { set: { lid: asNew({ colour: 'blue' }) } }),
    clearParcels: (tx, key) => boxes.update(tx, key, { set: { parcels: [] } }),
    moveTo: (tx, key, other) => (boxes.delete(tx, other), boxes.moveTo(tx, key, boxes, other)),
    move: withBox((tx, box, key, other) => (boxes.delete(tx, key), boxes.put(tx, other, { ...box, kg: 3 }))),
    moveRebuilt: withBox(
      (tx, { number, kg, lid, parcels }, key, other) => (
        boxes.delete(tx, key),
        boxes.put(tx, other, { number, kg, lid, parcels })
      ),
    ),
    dropParcel: withBox((tx, box, key) => boxes.put(tx, key, { ...box, parcels: box.parcels.slice(1) })),
    enqueue: withBox((tx, box, key) => (boxes.delete(tx, key), jobs.append(tx, box))),
    dequeue: (tx, key) => [jobs.poll(tx)].forEach((job) => job && boxes.put(tx, key, job)),
    poll: (tx) => jobs.poll(tx),
    toList: withBox(
      (tx, box, key, other) => (boxes.delete(tx, key), plan.remove(tx, other), plan.append(tx, other, box)),
    ),
    remove: (tx, key) => plan.remove(tx, key),
  };
  /** Each returns what it drops. */
  const dropping: typeof keeping = {
    overwrite: (tx, key) => [share.map('boxes').get(tx, key), boxes.overwrite(tx, key, built())],
    discard: (tx, key) => [share.map('boxes').get(tx, key), boxes.discard(tx, key)],
    discardJob: (tx) => [share.queue('jobs').peek(tx), jobs.discard(tx)],
    discardElement: (tx, key) => [share.list('plan').get(tx, key), plan.discard(tx, key)],
  };
  return { keeping, dropping };
}

const REACHES: Record<string, (hawser: Hawser, name: string) => Promise<Share>> = {
  open: (hawser, name) => hawser.open(name),
  remote: (hawser, name) => hawser.remote(name),
};

test.for(Object.keys(REACHES).flatMap((reach) => [1, 2].map((seed) => [reach, seed] as const)))(
  'no old write removes a field without overwrite or discard: %s, seed %i',
  async ([reach, seed]) => {
    const [newer, older] = [await cluster.connect(), await cluster.connect()];
    const share = await newer.create(`${reach}/${seed}`);
    const boxes = share.map('boxes').withShape(NEW);
    const { keeping, dropping } = oldEdits(await REACHES[reach]!(older, share.name));
    const edits = Object.entries({ ...keeping, ...dropping });
    let state = seed * 7919;
    const pick = <T>(items: readonly T[]) => items[(state = (state * 48271) % 0x7fffffff) % items.length]!;
    const [expected, endings] = [new Set<string>(), new Set<string>()];

    for (let round = 0; round < 400; round++) {
      // As a process that has just started, the old program is held back by nothing that it has met.
      OUTDATED.clear();
      const [key, mark, where] = [pick(KEYS), `mark ${round}`, pick(['owner', 'lock', 'hazard', 'nowhere', 'nowhere'])];
      const marking = newer.transact((tx) => {
        const [before, box] = [boxes.get(tx, key), built()];
        boxes.put(tx, key, {
          ...box,
          owner: where === 'owner' ? mark : null,
          lid: { ...box.lid, lock: where === 'lock' ? mark : null },
          parcels: [{ kg: 1, hazard: where === 'hazard' ? mark : null }],
        });
        return marksIn(before);
      });
      const steps = [0, 1].map(() => [pick(edits), pick([key, key, ...KEYS]), pick(KEYS)] as const);
      const editing = steps.map(async ([[name, edit], here, other]) => {
        const outcome = await older
          .tryTransact((tx) => edit(tx, here, other))
          .catch((failure: unknown) => (failure instanceof MappingError ? undefined : Promise.reject(failure)));
        endings.add(`${name} ${outcome?.status ?? 'refused'}`);
        return name in dropping && outcome?.status === 'committed' ? marksIn(outcome.value) : [];
      });

      if (where !== 'nowhere') expected.add(mark);
      for (const dropped of (await Promise.all([marking, ...editing])).flat()) expected.delete(dropped);
      const stored = await newer.transact((tx) => [
        boxes.values(tx),
        share.queue('jobs').values(tx),
        [...share.list('plan').entries(tx)],
      ]);
      expect(marksIn(stored).sort(), `round ${round}: ${steps.map(([[name]]) => name)}`).toEqual([...expected].sort());
    }

    // A library that refused everything would lose nothing either.
    for (const [name] of edits) expect(endings).toContain(`${name} committed`);
    for (const name of ['setKg', ...Object.keys(dropping)]) expect(endings).not.toContain(`${name} refused`);
    for (const name of ['put', 'putNew', 'delete']) expect(endings).toContain(`${name} refused`);
  },
);
