import { setTimeout as sleep } from 'node:timers/promises';
import { Hawser, type Transaction } from '../src/index.js';
import { inPage } from './in-page.js';
import type * as tablePage from './table-page.js';

declare const bundled: typeof tablePage;

const ROWS_PER_COMMIT = 10_000;
const UPDATES_A_SECOND = 100;
const SECONDS = 10;

const random = (bound: number) => Math.floor(Math.random() * bound);

/** Measures what a React page with a table takes of the browser's main thread, while its maps are updated. */
export async function timeTable(addresses: string, size: number, shares: number): Promise<Record<string, number>> {
  const hawser = await Hawser.connect(addresses.split(','), { deadlineMs: 300_000 });
  const prefix = `bench-table/${random(2 ** 48)}`;
  const names = Array.from({ length: shares }, (_, i) => `${prefix}/${i}`);
  const maps = await Promise.all(names.map(async (name) => (await hawser.create(name)).map('slots').withShape('any')));
  const put = (tx: Transaction, i: number) =>
    maps[i % shares]!.put(tx, `S${i}`, {
      number: `MSKU${i}`,
      status: random(4) ? 'FREE' : 'HOLD',
      weightKg: random(30_000),
    });
  for (let from = 0; from < size; from += ROWS_PER_COMMIT) {
    await hawser.transact((tx) => {
      for (let i = from; i < Math.min(size, from + ROWS_PER_COMMIT); i++) put(tx, i);
    });
  }
  const figures = await inPage('bench/table-page.ts', async (page) => {
    const buildMs = await page.evaluate((given) => bundled.show(given.addresses, given.names), { addresses, names });
    const tools = await page.context().newCDPSession(page);
    await tools.send('Performance.enable', { timeDomain: 'threadTicks' });
    const metrics = async () =>
      new Map((await tools.send('Performance.getMetrics')).metrics.map(({ name, value }) => [name, value]));
    await sleep(2000);
    await page.evaluate(() => bundled.longTasksMs.splice(0));
    const [before, startMs, calls] = [await metrics(), performance.now(), [] as Promise<unknown>[]];
    for (let i = 1; i <= SECONDS * UPDATES_A_SECOND; i++) {
      const slot = random(size);
      calls.push(hawser.transact((tx) => put(tx, slot)));
      await sleep(startMs + (1000 * i) / UPDATES_A_SECOND - performance.now());
    }
    await Promise.all(calls);
    const [after, tookMs] = [await metrics(), performance.now() - startMs];
    const percent = (name: string) => Math.round((1e5 * (after.get(name)! - before.get(name)!)) / tookMs);
    return {
      'build, ms': Math.round(buildMs),
      'main thread, %': percent('TaskDuration'),
      'of which scripts': percent('ScriptDuration'),
      'longest task over 50 ms': await page.evaluate(() => Math.max(0, ...bundled.longTasksMs)),
    };
  });
  for (const name of names) await hawser.delete(name, (await hawser.locate(name)).id);
  hawser.close();
  return figures;
}
