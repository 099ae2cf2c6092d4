import { expect, onTestFinished, test, vi } from 'vitest';
import { Extracts } from '../src/remote/extracts.js';
import { useCluster } from './support/cluster.js';

const cluster = useCluster('plain');

// journal/bugs/a-growing-list-still-cannot-be-read.md
test.for(['forwards', 'backwards'])(
  'a map is fetched %s although each of its pages grows between any two requests',
  async (way) => {
    const [writer, reader] = [await cluster.connect(), await cluster.connect()];
    const jobs = (await writer.create(way)).map<string>('jobs');
    const sizes = [0];
    const addEvery = (step: number) =>
      writer.transact((tx) => {
        for (let i = 0; i < 180; i += step) jobs.put(tx, `${100 + i}/${sizes.length}`, 'n'.repeat(2_000));
        return sizes.at(-1)! + 180 / step;
      });
    sizes.push(await addEvery(1));
    const remote = (await reader.remote(way)).map<string>('jobs');
    const { fetch } = Extracts.prototype;
    const spy = vi.spyOn(Extracts.prototype, 'fetch').mockImplementation(async function (this: Extracts, ...all) {
      expect(sizes.length).toBeLessThan(30);
      sizes.push(await addEvery(30));
      return fetch.apply(this, all);
    });
    onTestFinished(() => spy.mockRestore());

    const size = await reader.fetch((now) => [...remote.scan(now, { backwards: way === 'backwards' })].length);

    expect(sizes.slice(2)).toContain(size);
  },
);
