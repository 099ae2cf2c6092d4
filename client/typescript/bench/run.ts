import { parseArgs } from 'node:util';
import * as calls from './calls.js';
import { inPage } from './in-page.js';
import { timeTable } from './table.js';

declare const bundled: typeof calls;

const { values } = parseArgs({
  options: {
    connect: { type: 'string', default: '127.0.0.1:7400' },
    sizes: { type: 'string', default: '1000,100000,1000000' },
    chromium: { type: 'boolean', default: false },
    // Measures a React page with a table of so many shares, in place of the calls.
    table: { type: 'string' },
  },
});

const table: Record<string, Record<string, number>> = {};
for (const size of values.sizes.split(',').map(Number)) {
  const figures = values.table
    ? await timeTable(values.connect, size, Number(values.table))
    : await (values.chromium ? timeInChromium : calls.timeCalls)(values.connect, size);
  for (const [name, figure] of Object.entries(figures))
    (table[name] ??= {})[`${values.table ? '' : 'µs '}at ${size}`] = figure;
}
console.table(table);

function timeInChromium(addresses: string, size: number): Promise<Record<string, number>> {
  return inPage('bench/calls.ts', (page) =>
    page.evaluate((given) => bundled.timeCalls(given.addresses, given.size), { addresses, size }),
  );
}
