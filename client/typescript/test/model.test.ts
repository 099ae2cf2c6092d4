import { isDeepStrictEqual } from 'node:util';
import { expect, test } from 'vitest';
import { type Hawser, MappingError, type ReadContext, type Share, type Transaction } from '../src/index.js';
import { OUTDATED } from '../src/values/marks.js';
import { useCluster } from './support/cluster.js';

// Random transactions of an old and a new program are each played by the Java client or by this one, against one model.
// ScriptPlayer.java is the Java half. Only the new program knows `hazmat` and `size.height`.
const cluster = useCluster('plain');

interface Box {
  number: string;
  weight: number;
  size: { width: number; height?: number | null };
  hazmat?: string | null;
}

type Value = Box | string;

/** What a step does with `key`, `other` and `box`. The steps that take a box from a key do nothing if it holds none. */
const ACTIONS = [
  ...['put', 'put', 'overwrite', 'putText', 'delete', 'edit', 'update', 'moveTo'],
  ...['copy', 'copyEarlier', 'swap', 'takeSize', 'enqueue', 'dequeue', 'toList', 'fromList'],
] as const;

interface Step {
  action: (typeof ACTIONS)[number];
  key: string;
  other: string;
  box: Box;
}

interface Script {
  isNew: boolean;
  steps: Step[];
}

const isBox = (value: Value | undefined): value is Box => typeof value === 'object';

/** The rules of docs/objects.md, on plain data. */
class Model {
  readonly slots = new Map<string, Value>();
  readonly queue: Box[] = [];
  readonly list = new Map<string, Box>();

  play({ steps }: Script): void {
    const earlier = new Map(this.slots);
    for (const step of steps) this.#step(step, earlier);
  }

  /** Says whether the rules refuse a script. For a built record that depends on what the process has met, so it says nothing. */
  refuses({ isNew, steps }: Script): boolean | undefined {
    const trial = Object.assign(new Model(), structuredClone({ ...this }));
    const has = (...actions: Step['action'][]) => steps.some(({ action }) => actions.includes(action));
    for (const step of steps) {
      // A map of texts knows no field at all.
      if (step.action === 'putText' && isBox(trial.slots.get(step.key))) return undefined;
      trial.#step(step, this.slots);
    }
    if (isNew) return false;
    if (has('put', 'edit', 'takeSize')) return undefined;
    const kept = trial.#extendedRecords();
    const keepsAll = this.#extendedRecords().every((record) => {
      const at = kept.findIndex((other) => isDeepStrictEqual(other, record));
      return at >= 0 && kept.splice(at, 1);
    });
    return keepsAll ? false : has('overwrite', 'update') ? undefined : true;
  }

  #extendedRecords(): object[] {
    return [...this.slots.values(), ...this.queue, ...this.list.values()]
      .filter(isBox)
      .flatMap((box) => [...('hazmat' in box ? [box] : []), ...('height' in box.size ? [box.size] : [])]);
  }

  #step({ action, key, other, box }: Step, earlier: Map<string, Value>): unknown {
    const { slots } = this;
    const [here, there] = [slots.get(key), slots.get(other)];
    const old = isBox(here) ? here : undefined;
    const replace = (at: string, value: Value | undefined) => isBox(value) && slots.set(at, value);
    const edited = { ...old, ...box, size: { ...old?.size, ...box.size } };
    switch (action) {
      case 'put':
        return slots.set(key, withoutNulls(edited));
      case 'overwrite':
        return slots.set(key, withoutNulls(box));
      case 'putText':
        return slots.set(key, box.number);
      case 'delete':
        return slots.delete(key);
      case 'edit':
        return old && slots.set(key, withoutNulls({ ...edited, weight: old.weight + 1 }));
      case 'update':
        return old && slots.set(key, { ...old, weight: box.weight });
      case 'moveTo':
        return here && slots.delete(key) && slots.set(other, here);
      case 'copy':
        return replace(other, here);
      case 'copyEarlier':
        return replace(other, earlier.get(key));
      case 'swap':
        return old && replace(key, there) && replace(other, old);
      case 'takeSize':
        return isBox(there) && slots.set(key, withoutNulls({ ...edited, size: there.size }));
      case 'enqueue':
        return old && this.queue.push(old);
      case 'dequeue':
        return replace(key, this.queue.shift());
      case 'toList':
        return old && (this.list.delete(other), this.list.set(other, old));
      case 'fromList':
        return replace(key, this.list.get(other));
    }
  }
}

const withoutNulls = (box: Box): Box => JSON.parse(JSON.stringify(box, (_, value) => value ?? undefined));

const OLD = { number: 'string', weight: 'number', size: { width: 'number' } } as const;
const NEW = { ...OLD, size: { ...OLD.size, height: 'number?' }, hazmat: 'string?' } as const;

function play(hawser: Hawser, share: Share, { isNew, steps }: Script): Promise<unknown> {
  OUTDATED.clear();
  const shape = (isNew ? NEW : OLD) as typeof NEW;
  const [texts, slots, queue, list] = [
    share.map<Value>('slots'),
    share.map<Box>('slots').withShape(shape),
    share.queue<Box>('queue').withShape(shape),
    share.list<Box>('list').withShape(shape),
  ];
  const boxAt = (context: ReadContext, key: string) =>
    isBox(texts.get(context, key)) ? slots.get(context, key) : undefined;
  const earlier = hawser.snapshot().unchecked();

  function step(tx: Transaction, { action, key, other, box }: Step): unknown {
    const put = (at: string, value: Box | undefined) => value && slots.put(tx, at, value);
    const withBox = (at: string, use: (found: Box) => unknown) => [boxAt(tx, at)].map((found) => found && use(found));
    switch (action) {
      case 'put':
        return put(key, box);
      case 'overwrite':
        return slots.overwrite(tx, key, box);
      case 'putText':
        return texts.put(tx, key, box.number);
      case 'delete':
        return slots.delete(tx, key);
      case 'edit':
        return withBox(key, (old) => put(key, { ...box, weight: old.weight + 1 }));
      case 'update':
        return withBox(key, () => slots.update(tx, key, { set: { weight: box.weight } }));
      case 'moveTo':
        if (key !== other && slots.has(tx, key)) slots.delete(tx, other);
        return slots.moveTo(tx, key, slots, other);
      case 'copy':
        return put(other, boxAt(tx, key));
      case 'copyEarlier':
        return put(other, boxAt(earlier, key));
      case 'swap':
        return withBox(key, (first) => withBox(other, (second) => (put(key, second), put(other, first))));
      case 'takeSize':
        return withBox(other, ({ size }) => put(key, { ...box, size }));
      case 'enqueue':
        return withBox(key, (found) => queue.append(tx, found));
      case 'dequeue':
        return put(key, queue.poll(tx));
      case 'toList':
        return withBox(key, (found) => (list.remove(tx, other), list.append(tx, other, found)));
      case 'fromList':
        return put(key, list.get(tx, other));
    }
  }
  return hawser
    .transact((tx) => steps.forEach((one) => step(tx, one)))
    .catch((failure: unknown) => (failure instanceof MappingError ? 'refused' : Promise.reject(failure)));
}

test.for([1, 2, 3, 4])('both clients follow one model, from seed %i', async (seed) => {
  const hawser = await cluster.connect();
  const share = await hawser.create(`model/${seed}`);
  const model = new Model();
  const random = (bound: number) => (seed = (seed * 48271) % 0x7fffffff) % bound;
  const randomStep = (isNew: boolean): Step => {
    const box: Box = { number: `N${random(1000)}`, weight: random(1000), size: { width: random(1000) } };
    if (isNew) [box.hazmat, box.size.height] = [random(3) ? `H${random(9)}` : null, random(3) ? random(9) : null];
    return { action: ACTIONS[random(ACTIONS.length)]!, key: `k${random(4)}`, other: `k${random(4)}`, box };
  };

  for (let round = 0; round < 250; round++) {
    const [isNew, inJava] = [random(2) === 0, random(2) === 0];
    const script = { isNew, steps: Array.from({ length: 1 + random(4) }, () => randomStep(isNew)) };
    const answer = await (inJava
      ? cluster.ask(`play ${share.name} ${JSON.stringify(script)}`)
      : play(hawser, share, script));
    const isRefused = answer === 'refused';
    expect(isRefused, `the refusal of ${JSON.stringify(script)}`).toBe(model.refuses(script) ?? isRefused);
    if (!isRefused) model.play(script);

    const stored = await hawser.transact((tx) => ({
      slots: share.map('slots').scan(tx),
      queue: share.queue('queue').values(tx),
      list: [...share.list('list').entries(tx)],
    }));
    expect(stored, `after ${inJava ? 'Java' : 'TypeScript'} played ${JSON.stringify(script)}`).toEqual({
      ...model,
      list: [...model.list],
    });
  }
});
