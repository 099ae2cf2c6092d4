import { fileURLToPath } from 'node:url';
import type { Browser, Page } from 'playwright-core';
import { createServer, type ViteDevServer } from 'vite';
import { afterAll, beforeAll, expect, onTestFinished, test } from 'vitest';
import { Hawser } from '../../../client/typescript/src/index.js';
import { doubtOn, endDoubt } from '../../../client/typescript/test/support/scripted-gateway.js';
import { launchBrowser, newPage } from '../../../verify/web/testing/browser.js';
import { JavaProgram } from '../../../verify/web/testing/java.js';
import { Proxy } from '../../../verify/web/testing/proxy.js';
import { Tap } from '../../../verify/web/testing/tap.js';

// The page is served as for development, where React's strict mode mounts everything twice.
let cluster: JavaProgram;
let addresses: string;
let server: ViteDevServer;
let browser: Browser;

beforeAll(async () => {
  cluster = new JavaProgram('ClusterFixture', ['plain']);
  server = await createServer({ root: fileURLToPath(new URL('..', import.meta.url)), server: { port: 0 } });
  [addresses, browser] = await Promise.all([cluster.read(/^= (.*)/), launchBrowser(), server.listen()]);
});

afterAll(() => Promise.all([browser?.close(), server?.close(), cluster.stop()]));

async function visit(prepare?: (page: Page) => Promise<unknown>, query = `?addresses=${addresses}`): Promise<Page> {
  const page = await newPage(browser);
  await prepare?.(page);
  const errors: Error[] = [];
  page.on('pageerror', (error) => errors.push(error));
  onTestFinished(async () => {
    await page.close();
    expect(errors).toEqual([]);
  });
  await page.goto(`${server.resolvedUrls!.local[0]}${query}`);
  await page.getByText('(connected)').waitFor();
  return page;
}

/** Opens the page with Harness.tsx in it, whose provider reaches the cluster through a proxy. */
async function visitHarness() {
  const [page, proxy] = await Promise.all([visit(), Proxy.to(addresses)]);
  onTestFinished(() => proxy.close());
  const sockets = { opened: 0, closed: 0 };
  page.on('websocket', (socket) => {
    sockets.opened++;
    socket.on('close', () => sockets.closed++);
  });
  const call = (name: string, ...args: unknown[]) =>
    page.evaluate(`import('/test/Harness.tsx').then((harness) => harness.${name}(...${JSON.stringify(args)}))`);
  return { page, proxy, sockets, call, shown: () => page.locator('output').innerText() };
}

test('what one page does, another shows', async () => {
  const [ada, bo] = [await visit(), await visit()];

  await ada.getByLabel('Plate').fill('EL 12345');
  await ada.getByText('Arrive').click();
  await expect.poll(() => bo.locator('li').allInnerTexts()).toEqual([expect.stringContaining('EL 12345')]);

  await bo.getByText('Let in').click();
  await expect.poll(() => ada.locator('li').count()).toBe(0);
});

// journal/bugs/the-example-pages-mislead.md
test('a double click lets in one truck', async () => {
  const page = await visit();
  for (const plate of ['A 1', 'B 2', 'C 3']) {
    await page.getByLabel('Plate').fill(plate);
    await page.getByText('Arrive').click();
  }
  const letInFirst = (detail: number) => page.getByText('Let in').first().dispatchEvent('click', { detail });
  await expect.poll(() => page.locator('li').count()).toBe(3);

  await letInFirst(1);
  await expect.poll(() => page.locator('li').count()).toBe(2);
  await letInFirst(2);
  await page.getByText('Let in').last().click();

  await page.locator('li', { hasText: 'C 3' }).waitFor({ state: 'detached' });
  expect(await page.locator('li').allInnerTexts()).toEqual(['B 2\nLet in']);
});

test('a page outlives its first server, and finds out what became of a lost answer', async () => {
  const proxies = await Promise.all([Proxy.to(addresses), Proxy.to(addresses)]);
  onTestFinished(() => proxies.forEach((proxy) => proxy.close()));
  const [first, others] = proxies;
  others.cut();
  // The page keeps its default addresses, and its sockets are led to the proxies.
  const redirect = `WebSocket = class extends WebSocket {
    constructor(url, protocols) { super(url.replace(/127.0.0.1:\\d+/, url.includes(':7400') ? '${first.address}' : '${others.address}'), protocols); }
  }`;
  const page = await visit((it) => it.addInitScript(redirect), '');
  await page.getByLabel('Plate').fill('LOST 1');

  first.hold('toProcess');
  await page.getByText('Arrive').click();
  await expect.poll(() => page.getByRole('alert').innerText()).toContain('Finding out');
  first.cut();
  others.heal();

  await expect.poll(() => page.locator('li').allInnerTexts()).toContain('LOST 1\nLet in');
  await expect.poll(() => page.getByRole('alert').innerText()).toBe('');
});

async function visitByProxy(): Promise<[Page, Proxy]> {
  const proxy = await Proxy.to(addresses);
  onTestFinished(() => proxy.close());
  return [await visit(undefined, `?addresses=${proxy.address}`), proxy];
}

async function enter(page: Page, plate: string): Promise<void> {
  await page.getByLabel('Plate').fill(plate);
  await page.getByLabel('Plate').press('Enter');
}

// journal/bugs/the-example-pages-mix-up-outcomes.md
test('of two overlapping calls, the one that was not saved is named, and stays so', async () => {
  const [[page, proxy], other] = await Promise.all([visitByProxy(), visit()]);
  const notices = () => page.getByRole('alert').locator('p').allInnerTexts();

  proxy.hold('toProcess');
  await enter(page, 'FIRST');
  expect(await notices()).toEqual(['Arrival of FIRST: saving…']);
  await other.locator('li', { hasText: 'FIRST' }).waitFor();
  proxy.cut();
  await enter(page, 'SECOND');
  await expect
    .poll(notices)
    .toEqual([expect.stringContaining('FIRST: no answer'), expect.stringContaining('SECOND: no')]);
  proxy.heal();

  await expect.poll(notices).toEqual([expect.stringContaining('Arrival of SECOND: not saved')]);
  await page.locator('li', { hasText: 'FIRST' }).waitFor();
  expect(await page.locator('li', { hasText: 'SECOND' }).count()).toBe(0);
});

test('a plate is taken once, without its spaces, and a second arrival is explained', async () => {
  const page = await visit();
  await enter(page, '   ');
  await page.getByLabel('Plate').fill(' TWICE ');
  await page.getByRole('button', { name: 'Arrive' }).dblclick();

  await expect.poll(() => page.locator('li').allTextContents()).toContain('TWICE Let in');
  await expect.poll(() => page.getByRole('alert').innerText()).toBe('');
  expect(await page.locator('li').allTextContents()).not.toContainEqual(expect.stringMatching(/^\s*Let in/));
  expect(await page.getByLabel('Plate').inputValue()).toBe('');

  await enter(page, 'TWICE');
  await expect.poll(() => page.getByRole('alert').innerText()).toBe('Arrival of TWICE: this truck is waiting already.');
});

test('a page whose share cannot be opened says so, and can try again', async () => {
  const page = await newPage(browser);
  onTestFinished(() => page.close());
  // Only a session's first message, the hello, gets through.
  await page.addInitScript(`window.isMute = true;
    WebSocket = class extends WebSocket {
      send(data) { if (!window.isMute || !this.hasSent) super.send(data); this.hasSent = true; }
    }`);
  await page.goto(`${server.resolvedUrls!.local[0]}?addresses=${addresses}`);

  await page.getByRole('alert').getByText('Try again').waitFor();
  await page.evaluate('window.isMute = false');
  await page.getByText('Try again').click();

  await page.getByText('(connected)').waitFor();
});

test('a provider keeps one connection and only the shares in use, and leaves nothing when it unmounts', async () => {
  const { proxy, sockets, call, shown } = await visitHarness();

  await call('render', proxy.address, ['a', 'a', 'b']);
  await expect.poll(shown).toBe('a=0;a=0;b=0;');
  await expect.poll(() => sockets.opened - sockets.closed).toBe(1);
  const openedAtFirst = sockets.opened;

  await call('render', proxy.address, ['a', 'c']);
  await expect.poll(shown).toBe('a=0;c=0;');
  await expect.poll(() => call('openShares')).toEqual(['a', 'c']);
  expect(sockets.opened).toBe(openedAtFirst);

  await call('render', addresses, ['b']);
  await expect.poll(shown).toBe('b=0;');
  await expect.poll(() => [sockets.opened > openedAtFirst, sockets.opened - sockets.closed]).toEqual([true, 1]);

  await call('render', null);
  await expect.poll(() => sockets.opened - sockets.closed).toBe(0);
});

test('a provider that cannot connect says so, and can try again', async () => {
  const { page, proxy, call, shown } = await visitHarness();
  proxy.cut();

  await call('render', proxy.address, ['a']);
  await expect.poll(shown).toBe('Retry');
  proxy.heal();
  await page.getByText('Retry').click();

  await expect.poll(shown).toBe('a=0;');
});

test('while one object is in doubt, no container is shown in two shares', async () => {
  const hawser = await Hawser.connect(addresses, { deadlineMs: 60_000 });
  onTestFinished(() => hawser.close());
  const [yard, rail] = (await hawser.create(['yard', 'rail'])).map((share) => share.map<string>('slots'));
  await hawser.transact((tx) => (yard!.put(tx, 'a', 'BOX1'), yard!.put(tx, 'b', 'BOX2')));
  const yardId = hawser.snapshot().copies.get('yard')!.id;
  let tap!: Tap;
  const page = await visit(async (it) => (tap = await Tap.on(it)));
  const shown = () => page.locator('output').innerText();
  await page.evaluate(`import('/test/Harness.tsx').then((it) => it.renderSlots('${addresses}', ['yard', 'rail']))`);
  await expect.poll(shown).toBe('yard=BOX1,BOX2;rail=;');

  tap.forge(yardId, doubtOn('a'));
  await hawser.transact((tx) => yard!.moveTo(tx, 'b', rail!));

  await expect.poll(shown).toContain('rail=BOX2;');
  expect(await shown()).toBe('yard=?;rail=BOX2;');
  tap.forge(yardId, endDoubt);
  await expect.poll(shown).toBe('yard=BOX1;rail=BOX2;');
});

test('components open ranges of one share, and follow a change of theirs', async () => {
  const hawser = await Hawser.connect(addresses, { deadlineMs: 60_000 });
  onTestFinished(() => hawser.close());
  const slots = (await hawser.create('rows')).map<string>('slots');
  await hawser.transact((tx) => ['a1', 'b1', 'c1'].forEach((slot) => slots.put(tx, slot, 'BOX')));
  const { call, shown } = await visitHarness();
  const [a, b, c] = ['ab', 'bc', 'cd'].map((bounds) => [...bounds]);

  await call('renderRanges', addresses, 'rows', [a, b]);
  await expect.poll(shown).toBe('a1;b1;');
  await call('renderRanges', addresses, 'rows', [a, c]);
  await expect.poll(shown).toBe('a1;c1;');
  await hawser.transact((tx) => slots.moveTo(tx, 'a1', slots, 'c2'));

  await expect.poll(shown).toBe(';c1,c2;');
});

test('a component that mounts while its page is cut off gets the copy that the others show', async () => {
  const { proxy, call, shown } = await visitHarness();
  await call('render', proxy.address, ['a']);
  await expect.poll(shown).toBe('a=0;');

  proxy.cut();
  await call('render', proxy.address, ['a', 'a']);

  await expect.poll(shown).toBe('a=0;a=0;');
});

// journal/bugs/a-cut-off-page-loses-its-copy-on-a-change-of-view.md
test('so does one that replaces the only other in one render', async () => {
  const { proxy, call, shown } = await visitHarness();
  await call('render', proxy.address, ['a', 'b']);
  await expect.poll(shown).toBe('a=0;b=0;');

  proxy.cut();
  await call('render', proxy.address, ['b', 'a']);

  await expect.poll(shown).toBe('b=0;a=0;');
});

// journal/bugs/typed-letters-are-lost-on-a-slow-link.md
test.for([
  { way: 'update', isCut: false },
  { way: 'put', isCut: true },
])('a field that saves by $way at a round trip of 500 ms loses no letter (cut: $isCut)', async ({ way, isCut }) => {
  const hawser = await Hawser.connect(addresses, { deadlineMs: 60_000 });
  onTestFinished(() => hawser.close());
  const notes = (await hawser.create(`typed-${way}`)).map<{ text: string }>('notes').withShape({ text: 'string' });
  await hawser.transact((tx) => notes.put(tx, 'n', { text: '' }));
  const { page, proxy, call } = await visitHarness();
  proxy.delayMs = 250;
  await call('renderField', proxy.address, notes.share, way);
  const letters = 'abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ';

  await page.getByLabel('Note').pressSequentially(letters.slice(0, 26), { delay: 150 });
  if (isCut) proxy.cut();
  proxy.heal();
  await page.getByLabel('Note').pressSequentially(letters.slice(26), { delay: 150 });

  await expect.poll(() => call('typed'), { timeout: 90_000 }).toMatchObject({ pending: 0 });
  const { saved } = (await call('typed')) as { saved: string[] };
  const stored = await hawser.transact((tx) => notes.require(tx, 'n').text);
  // A call that begins while the page has no session is refused, and its letter is taken back.
  expect(saved.filter((letter) => !stored.includes(letter))).toEqual([]);
  expect(saved.length).toBeGreaterThan(10);
  expect([...letters].filter((letter) => stored.includes(letter)).join('')).toBe(stored);
  await expect.poll(() => page.getByLabel('Note').inputValue()).toBe(stored);
});

// journal/bugs/a-hidden-provider-loses-its-childrens-state.md
test("a provider that an Activity hides keeps its children's state, and leaves nothing when it unmounts", async () => {
  const { page, proxy, sockets, call } = await visitHarness();
  const draft = page.getByLabel('Draft');
  await call('renderActivity', proxy.address, 'visible');
  await draft.fill('half a thought');

  for (const mode of ['hidden', 'visible', 'hidden'] as const) {
    await call('renderActivity', proxy.address, mode);
    await draft.waitFor({ state: mode });
    expect(await draft.evaluateAll((all) => all.map((it) => (it as HTMLInputElement).value))).toEqual([
      'half a thought',
    ]);
  }

  await call('render', null);
  await expect.poll(() => sockets.opened - sockets.closed).toBe(0);
});

// journal/bugs/chromium-holds-back-a-reconnect.md
test('a page that is cut off spends few WebSockets on finding out, as Chromium would hold back the next', async () => {
  const proxy = await Proxy.to(addresses);
  onTestFinished(() => proxy.close());
  const tries = { sockets: 0, answered: 0, failed: 0 };
  const isToProxy = (url: string) => url.includes(proxy.address) && !url.includes('?');
  const page = await visit(async (it) => {
    it.on('websocket', (socket) => void (isToProxy(socket.url()) && tries.sockets++));
    it.on('response', (response) => void (isToProxy(response.url()) && tries.answered++));
    it.on('requestfailed', (request) => void (isToProxy(request.url()) && tries.failed++));
  }, `?addresses=${proxy.address}`);
  await expect.poll(() => tries.answered).toBeGreaterThan(0);
  tries.sockets = tries.failed = 0;

  proxy.cut();
  await expect.poll(() => tries.sockets + tries.failed, { timeout: 120_000 }).toBeGreaterThan(16);
  expect(tries.sockets).toBeLessThan(8);
  proxy.heal();

  await page.getByText('(connected)').waitFor();
});

// journal/bugs/the-example-pages-hide-or-keep-their-news.md
test('a page warns of leaving while it saves, shows its age when cut off, and drops notices that are over', async () => {
  const [page, proxy] = await visitByProxy();
  const notices = () => page.getByRole('alert').locator('p').allInnerTexts();
  const warnsOfLeaving = () => page.evaluate("!dispatchEvent(new Event('beforeunload', { cancelable: true }))");

  proxy.hold('toProcess');
  await enter(page, 'HELD');
  await expect.poll(warnsOfLeaving).toBe(true);
  proxy.heal();
  await expect.poll(notices).toEqual([]);
  await expect.poll(warnsOfLeaving).toBe(false);

  proxy.cut();
  await page.getByText(/as it was \d+ s ago/).waitFor();
  for (const plate of ['RETRIED', 'GIVEN UP']) await enter(page, plate);
  await expect.poll(notices).toEqual(Array(2).fill(expect.stringContaining('not saved')));
  proxy.heal();
  await page.getByText('(connected)').waitFor();
  await enter(page, 'RETRIED');
  await expect.poll(notices).toEqual([expect.stringContaining('GIVEN UP')]);
  await page.getByRole('button', { name: 'Dismiss' }).click();
  await expect.poll(notices).toEqual([]);
});

test('a page that cannot connect says so in a sentence', async () => {
  const [page, proxy] = await Promise.all([newPage(browser), Proxy.to(addresses)]);
  onTestFinished(() => (proxy.close(), page.close()));
  proxy.cut();

  await page.goto(`${server.resolvedUrls!.local[0]}?addresses=${proxy.address}`);

  expect(await page.getByRole('button').innerText()).toBe('Try again');
  expect((await page.getByRole('alert').innerText()).length).toBeLessThan(80);
});
