import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { parseArgs } from 'node:util';
import { build } from 'vite';
import { launchBrowser } from '../../../verify/web/testing/browser.js';
import * as calls from './calls.js';

declare const bundled: typeof calls;

const { values } = parseArgs({
  options: {
    connect: { type: 'string', default: '127.0.0.1:7400' },
    sizes: { type: 'string', default: '1000,100000,1000000' },
    chromium: { type: 'boolean', default: false },
  },
});

const table: Record<string, Record<string, number>> = {};
for (const size of values.sizes.split(',').map(Number)) {
  const micros = await (values.chromium ? timeInChromium : calls.timeCalls)(values.connect, size);
  for (const [name, time] of Object.entries(micros)) (table[name] ??= {})[`µs at ${size}`] = time;
}
console.table(table);

async function timeInChromium(addresses: string, size: number): Promise<Record<string, number>> {
  await build({
    logLevel: 'warn',
    build: {
      outDir: 'target/page',
      lib: { entry: 'bench/calls.ts', name: 'bundled', fileName: 'calls', formats: ['iife'] },
    },
  });
  // A cluster without security takes only pages from localhost.
  const site = createServer((_, reply) => reply.end());
  await new Promise<void>((listening) => site.listen(0, '127.0.0.1', listening));
  const browser = await launchBrowser();
  try {
    const page = await browser.newPage();
    await page.goto(`http://localhost:${(site.address() as AddressInfo).port}`);
    await page.addScriptTag({ path: 'target/page/calls.iife.js' });
    return await page.evaluate((given) => bundled.timeCalls(given.addresses, given.size), { addresses, size });
  } finally {
    await browser.close();
    site.close();
  }
}
