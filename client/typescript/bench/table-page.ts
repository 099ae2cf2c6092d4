import { createElement as h, memo } from 'react';
import { createRoot } from 'react-dom/client';
import { Hawser, table, type TableRow } from '../src/index.js';
import { useLiveQuery } from '../src/react.js';

export interface Box {
  number: string;
  status: string;
  weightKg: number;
}

export const longTasksMs: number[] = [];

const Row = memo(function Row({ row: { key, value } }: { row: TableRow<string, Box> }) {
  return h('tr', null, h('td', null, key), h('td', null, value.number), h('td', null, value.weightKg));
});

/** Shows the held containers by weight, 50 to a page, with a count and a sum. Returns how long the table took to build. */
export async function show(addresses: string, names: string[]): Promise<number> {
  const hawser = await Hawser.connect(addresses.split(','), { deadlineMs: 300_000 });
  const held = table(
    (await hawser.open(names)).map((share) => share.map<Box>('slots')),
    { where: (box) => box.status === 'HOLD', orderBy: (box) => -box.weightKg, sums: { kg: (box) => box.weightKg } },
  );
  const startMs = performance.now();
  held.size(hawser.snapshot());
  const buildMs = performance.now() - startMs;

  function Page() {
    const rows = useLiveQuery(hawser, (now) => held.page(now, 100, 50), []);
    return h(
      'table',
      null,
      h(
        'tbody',
        null,
        rows?.map((row) => h(Row, { key: row.key, row })),
      ),
    );
  }
  function Totals() {
    return h(
      'p',
      null,
      useLiveQuery(hawser, (now) => `${held.size(now)} held, ${held.sum(now, 'kg')} kg`, []),
    );
  }
  createRoot(document.body.appendChild(document.createElement('div'))).render(h('div', null, h(Totals), h(Page)));
  new PerformanceObserver((tasks) => longTasksMs.push(...tasks.getEntries().map(({ duration }) => duration))).observe({
    type: 'longtask',
  });
  return buildMs;
}
