import { createHash, X509Certificate } from 'node:crypto';
import { existsSync, readFileSync } from 'node:fs';
import { delimiter, join } from 'node:path';
import { type Browser, type BrowserContextOptions, chromium, type Page } from 'playwright-core';

/** Starts Chromium. It trusts the servers that have the key of the certificate, if a PEM file is named. */
export function launchBrowser(certificateFile?: string): Promise<Browser> {
  const folders = (process.env.PATH ?? '').split(delimiter);
  const onPath = ['chromium', 'chromium-browser', 'google-chrome'].flatMap((name) =>
    folders.map((it) => join(it, name)),
  );
  const executablePath = process.env.CHROMIUM ?? onPath.find((file) => existsSync(file));
  if (!executablePath) throw new Error('These tests need Chromium on the PATH, or named by $CHROMIUM.');
  const trust = certificateFile ? [`--ignore-certificate-errors-spki-list=${keyHashOf(certificateFile)}`] : [];
  return chromium.launch({ executablePath, args: ['--disable-gpu', '--disable-quic', ...trust] });
}

/** Opens a page whose waits are there to end a hang, not to measure speed. */
export async function newPage(browser: Browser, options?: BrowserContextOptions): Promise<Page> {
  const page = await browser.newPage(options);
  page.setDefaultTimeout(120_000);
  return page;
}

function keyHashOf(certificateFile: string): string {
  const key = new X509Certificate(readFileSync(certificateFile)).publicKey.export({ type: 'spki', format: 'der' });
  return createHash('sha256').update(key).digest('base64');
}
