import { expect, test } from 'vitest';
import { count, diff, put, remove, scan, type Tree } from '../src/kernel/tree.js';

test('every version of a tree keeps agreeing with a plain map, and so does the difference of any two', () => {
  let seed = 1;
  const random = (bound: number) => (seed = (seed * 48271) % 0x7fffffff) % bound;
  const randomKey = () => String(random(300)).padStart(3, '0');

  const versions: { tree: Tree; model: Map<string, number> }[] = [{ tree: undefined, model: new Map() }];
  for (let i = 0; i < 2000; i++) {
    const { tree, model } = versions.at(-1)!;
    const [key, value, next] = [randomKey(), random(3), new Map(model)];
    if (value === 0) next.delete(key);
    else next.set(key, value);
    versions.push({ tree: value === 0 ? remove(tree, key) : put(tree, key, Uint8Array.of(value)), model: next });
  }

  versions.forEach((after, i) => {
    const before = versions[Math.max(0, i - random(i % 2 ? 5 : 500))]!;
    const [from, to] = [randomKey(), randomKey()].sort() as [string, string];
    const within = (keys: Iterable<string>) => [...new Set(keys)].filter((key) => from <= key && key < to).sort();
    const limit = 1 + random(100);

    expect(scan(after.tree, { from, to }, limit).map(({ key, object }) => `${key}=${object}`)).toEqual(
      within(after.model.keys())
        .slice(0, limit)
        .map((key) => `${key}=${after.model.get(key)}`),
    );
    expect(count(after.tree, { from, to })).toBe(within(after.model.keys()).length);
    expect([...diff(before.tree, after.tree, { from, to })]).toEqual(
      within([...before.model.keys(), ...after.model.keys()]).filter(
        (key) => before.model.get(key) !== after.model.get(key),
      ),
    );
  });
});

test('keys that arrive in order leave the tree shallow', () => {
  let tree: Tree;
  for (let i = 0; i < 4096; i++) tree = put(tree, String(i).padStart(4, '0'), Uint8Array.of(1));
  expect(tree!.height).toBeLessThanOrEqual(13);
});
