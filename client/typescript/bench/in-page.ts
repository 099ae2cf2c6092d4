import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import type { Page } from 'playwright-core';
import { build } from 'vite';
import { launchBrowser } from '../../../verify/web/testing/browser.js';

/** Gives the function a page in Chromium, which has the entry's exports as `bundled`. */
export async function inPage<T>(entry: string, use: (page: Page) => Promise<T>): Promise<T> {
  await build({
    logLevel: 'error',
    define: { 'process.env.NODE_ENV': '"production"' },
    build: { outDir: 'target/page', lib: { entry, name: 'bundled', fileName: 'bundled', formats: ['iife'] } },
  });
  // A cluster without security takes only pages from localhost.
  const site = createServer((_, reply) => reply.setHeader('Content-Type', 'text/html').end());
  await new Promise<void>((listening) => site.listen(0, '127.0.0.1', listening));
  const browser = await launchBrowser();
  try {
    const page = await browser.newPage();
    await page.goto(`http://localhost:${(site.address() as AddressInfo).port}`);
    await page.addScriptTag({ path: 'target/page/bundled.iife.js' });
    return await use(page);
  } finally {
    await browser.close();
    site.close();
  }
}
