import { fileURLToPath } from 'node:url';
import type { Browser, Page } from 'playwright-core';
import { afterAll, afterEach, beforeAll, expect, onTestFinished, test } from 'vitest';
import { doubtOn, endDoubt } from '../../../client/typescript/test/support/scripted-gateway.js';
import { launchBrowser } from '../../../verify/web/testing/browser.js';
import { JavaProgram } from '../../../verify/web/testing/java.js';
import { Tap } from '../../../verify/web/testing/tap.js';
import { Planner } from './planner.js';

// The simulated traffic runs throughout, but leaves these two shares to planners.
const CUSTOMS = 'port/customs';
const RAIL = 'port/rail';

let demo: JavaProgram;
let address: string;
let browser: Browser;
let ada: Planner;
let bo: Planner;

beforeAll(async () => {
  const files = fileURLToPath(new URL('../dist', import.meta.url));
  demo = new JavaProgram('DemoFixture', ['--serve', '--port', '0'], [`-Dhawser.console=${files}`]);
  browser = await launchBrowser();
  address = await demo.read(/console is at (\S+)/);
  [ada, bo] = await Promise.all([Planner.sitDown(browser, address, 'Ada'), Planner.sitDown(browser, address, 'Bo')]);
});

afterEach(() => expect([...ada.errors, ...bo.errors]).toEqual([]));

afterAll(async () => {
  await Promise.all([ada?.leave(), bo?.leave()]);
  await Promise.all([browser?.close(), demo.stop()]);
});

test('the map and the schedule move by themselves, and the cluster panel fills in', async () => {
  const [yard, schedule] = [await ada.boxesIn('port/yard'), await ada.page.locator('.crane ol').first().innerText()];

  await expect.poll(() => ada.boxesIn('port/yard')).not.toEqual(yard);
  await expect.poll(() => ada.page.locator('.crane ol').first().innerText()).not.toBe(schedule);
  await expect.poll(() => ada.page.locator('.servers [data-health=ready]').count()).toBe(3);
  const led = ada.page.locator('.servers [data-health=ready] em');
  for (const hasText of [/^dir$/, /^1$/]) await expect.poll(() => led.filter({ hasText }).count()).toBe(1);
  await expect
    .poll(() => ada.page.locator('.trend b').allInnerTexts())
    .toEqual(Array(2).fill(expect.stringMatching(/^[1-9]/)));
  await expect.poll(() => ada.page.locator('.hot').innerText()).toMatch(/manifest\/revision.*\d conflicts?/s);
});

test('the table of all containers is sorted, filtered and paged', async () => {
  const table = ada.page.getByRole('dialog');
  const column = (number: number) => table.locator(`tbody td:nth-child(${number})`).allInnerTexts();
  const count = async () => parseInt(await table.locator('footer span').innerText(), 10);
  await ada.page.getByRole('button', { name: 'All containers' }).click();

  await expect.poll(async () => (await column(3)).length).toBe(15);
  const weights = (await column(3)).map(parseFloat);
  expect(weights).toEqual([...weights].sort((a, b) => b - a));
  const all = await count();

  await table.getByRole('button', { name: 'Container' }).click();
  const firstPage = await column(1);
  await table.getByRole('button', { name: 'Next' }).click();
  const both = [...firstPage, ...(await column(1))];
  expect([both, new Set(both).size]).toEqual([[...both].sort(), 30]);

  await table.getByRole('combobox').selectOption('Norvik');
  expect(new Set((await column(2)).map((line) => line.trim()))).toEqual(new Set(['Norvik']));
  expect(await count()).toBeLessThan(all);
  await ada.page.keyboard.press('Escape');
  await expect.poll(() => table.count()).toBe(0);
});

test('a container is found by its number, however that is typed', async () => {
  const [place, number] = [...(await ada.boxesIn(CUSTOMS))][0]!;
  for (const [typed, answer] of [
    [number.toLowerCase().replace(' ', ''), new RegExp(`^${number} was just seen at Customs.* ${place.slice(-3)}$`)],
    [number.slice(-3), new RegExp(`${number} is at Customs[^;]* ${place.slice(-3)}`)],
    [number.toLowerCase().replace(' ', '-'), new RegExp(`^${number} was just seen at Customs`)],
    [`${number.slice(0, 4)} ${number.slice(-3)}`, new RegExp(`${number} is at Customs`)],
    ['<b>', /^<B> is not in the port$/],
  ] as const) {
    await ada.page.getByRole('searchbox').fill(typed);
    await ada.page.keyboard.press('Enter');
    await expect.poll(() => ada.page.locator('.finder output').innerText()).toMatch(answer);
  }
});

test('a move between shares is pending, then confirmed, and seen on the other page', async () => {
  const [from, number] = [...(await ada.boxesIn(CUSTOMS))][0]!;
  const to = (await ada.emptyPlacesIn(RAIL))[0]!;

  await ada.carry(from, to);
  ada.link.hold('toGateway');
  await ada.drop();
  await expect.poll(() => ada.lastMove()).toContain(`${number} Pending`);
  expect(await ada.page.locator('.box.pending').getAttribute('data-number')).toBe(number);
  expect((await bo.boxesIn(CUSTOMS)).get(from)).toBe(number);
  expect(await ada.page.locator('.caption').innerText()).toContain('cannot be moved');
  ada.link.heal();

  await expect.poll(() => ada.lastMove()).toContain(`${number} Confirmed`);
  await expect.poll(async () => (await bo.boxesIn(RAIL)).get(to)).toBe(number);
});

test('of two pages that race for one slot, one wins and the other is told who did', async () => {
  const boxes = [...(await ada.boxesIn(CUSTOMS))];
  const to = (await ada.emptyPlacesIn(RAIL))[0]!;
  const racers = [
    { planner: ada, name: 'Ada', from: boxes[0]![0], number: boxes[0]![1] },
    { planner: bo, name: 'Bo', from: boxes[1]![0], number: boxes[1]![1] },
  ];
  const lastMoves = () => Promise.all(racers.map(({ planner }) => planner.lastMove()));

  // Both attempts are made on snapshots in which the slot is empty, before the cluster sees either.
  await Promise.all(racers.map(({ planner, from }) => planner.carry(from, to)));
  for (const { planner } of racers) planner.link.hold('toGateway');
  await Promise.all(racers.map(({ planner }) => planner.drop()));
  await expect.poll(lastMoves).toEqual(racers.map(({ number }) => expect.stringContaining(`${number} Pending`)));
  for (const { planner } of racers) planner.link.heal();
  await expect.poll(async () => (await lastMoves()).join()).not.toContain('Pending');

  const [winner, loser] = (await ada.lastMove()).includes('Confirmed') ? racers : racers.toReversed();
  expect(await winner!.planner.lastMove()).toContain('Confirmed');
  expect(await loser!.planner.lastMove()).toMatch(
    new RegExp(`Rolled back.* is taken: ${winner!.name} put ${winner!.number}`),
  );
  for (const { planner } of racers) {
    expect((await planner.boxesIn(RAIL)).get(to)).toBe(winner!.number);
    expect((await planner.boxesIn(CUSTOMS)).get(loser!.from)).toBe(loser!.number);
  }
});

test('cut off, a page shows its age and refuses moves, and then catches up', async () => {
  const [mine, theirs] = [...(await ada.boxesIn(CUSTOMS))];
  const [here, there] = await ada.emptyPlacesIn(RAIL);
  const banner = ada.page.getByRole('alert');
  const shownAge = async () => parseFloat(await banner.locator('time').innerText());

  ada.link.cut();
  await bo.move(theirs![0], there!);
  await expect.poll(() => bo.lastMove()).toContain(`${theirs![1]} Confirmed`);
  expect(await banner.innerText()).toContain('Cut off');
  await expect.poll(shownAge).toBeGreaterThan(await shownAge());
  await ada.move(mine![0], here!);
  await expect.poll(() => ada.lastMove()).toMatch(/Refused.*cut off/);
  expect((await ada.boxesIn(RAIL)).has(there!)).toBe(false);
  expect(await ada.page.locator('.servers [data-health=ready]').count()).toBe(0);

  ada.link.heal();
  await banner.waitFor({ state: 'detached' });
  await expect.poll(async () => (await ada.boxesIn(RAIL)).get(there!)).toBe(theirs![1]);
  expect((await ada.boxesIn(CUSTOMS)).get(mine![0])).toBe(mine![1]);
});

// journal/bugs/the-example-pages-hide-or-keep-their-news.md
test('Escape ends a drag without a move', async () => {
  const [from, number] = [...(await ada.boxesIn(CUSTOMS))][0]!;
  const moves = await ada.page.locator('.moves li').count();

  await ada.carry(from, (await ada.emptyPlacesIn(RAIL))[0]!);
  await ada.page.keyboard.press('Escape');
  await ada.drop();

  await expect.poll(() => ada.seesAt(number, from)).toBe(true);
  expect(await ada.page.locator('.moves li').count()).toBe(moves);
});

test('a small page that is cut off shows each failure in view, and keeps no old answer or notice', async () => {
  const cy = await Planner.sitDown(browser, address, 'Cy');
  onTestFinished(() => cy.leave());
  await cy.page.setViewportSize({ width: 720, height: 800 });
  const [from, number] = [...(await cy.boxesIn(CUSTOMS))][0]!;
  const answer = () => cy.page.locator('.finder output').innerText();
  const search = (text: string) =>
    cy.page
      .getByRole('searchbox')
      .fill(text)
      .then(() => cy.page.keyboard.press('Enter'));
  await search(number);
  await expect.poll(answer).toContain(`${number} was just seen`);
  cy.link.cut();
  await cy.page.getByText('Cut off from the cluster').waitFor();

  await search('MERU 000000');
  expect(await answer()).toContain('MERU 000000');
  await cy.move(from, (await cy.emptyPlacesIn(CUSTOMS))[0]!);
  const inView = await cy.page.waitForFunction(() => {
    const failure = document.querySelector<HTMLElement>('.failures p');
    return failure && failure.getBoundingClientRect().bottom <= innerHeight && failure.innerText;
  });
  expect(await inView.jsonValue()).toMatch(new RegExp(`${number}.*cut off`));
  await cy.page.getByText('Do next').last().click();
  await cy.page.getByText('was not moved up').waitFor();

  await expect.poll(() => cy.page.locator('.crane .notice, .failures p').count()).toBe(0);
  await expect.poll(answer).toBe('MERU 000000 cannot be looked up for now');
});

test('a page shows where the others look, until they leave', async () => {
  const cy = await Planner.sitDown(browser, address, 'Cy');
  const others = async () => (await ada.page.locator('.colleague').allInnerTexts()).join();

  await cy.page.locator(`[data-share="${RAIL}"] .slot`).first().hover({ force: true });
  await expect.poll(others).toContain('Cy at Rail siding');
  await cy.leave();

  await expect.poll(others).not.toContain('Cy');
  expect(await others()).not.toContain('Ada');
});

// journal/bugs/the-map-jumps-during-a-drag.md
test('the map stays under the pointer while the header and the cluster panel change', async () => {
  const mapBounds = () => ada.page.locator('.map').boundingBox();
  const bounds = await mapBounds();
  const longName = 'Cy'.padEnd(200, ' of the night shift');

  const cy = await Planner.sitDown(browser, address, longName);
  onTestFinished(() => cy.leave());
  await ada.page.locator('.colleague', { hasText: 'night shift' }).waitFor({ state: 'attached' });
  expect(await mapBounds()).toEqual(bounds);

  await ada.page.getByRole('searchbox').fill('X'.repeat(200));
  await ada.page.keyboard.press('Enter');
  await ada.page.locator('.finder output', { hasText: 'XXX' }).waitFor();
  expect(await mapBounds()).toEqual(bounds);

  ada.link.cut();
  await ada.page.getByText('The cluster does not tell its status.').waitFor();
  const whileCutOff = await mapBounds();
  ada.link.heal();
  await ada.page.getByRole('alert').waitFor({ state: 'detached' });
  expect(whileCutOff).toEqual(bounds);
});

// journal/bugs/the-example-pages-mislead.md
test('a page that could not open the port tries again', async () => {
  const failOnce = (page: Page) => page.route('**/config.json', (route) => route.abort(), { times: 1 });

  const cy = await Planner.sitDown(browser, address, 'Cy', 1, failOnce);
  onTestFinished(() => cy.leave());

  expect((await cy.boxesIn(CUSTOMS)).size).toBeGreaterThan(0);
});

test('the button cuts a page off too', async () => {
  await bo.page.getByRole('button', { name: 'Pull the cable' }).click();
  await bo.page.getByRole('alert').waitFor();
  await bo.page.getByRole('button', { name: 'Plug back in' }).click();
  await bo.page.getByRole('alert').waitFor({ state: 'detached' });
});

// journal/bugs/the-example-pages-mix-up-outcomes.md
test('a move and a change of the schedule that get no answer stay marked, until the page has found out', async () => {
  const cy = await Planner.sitDown(browser, address, 'Cy');
  onTestFinished(() => cy.leave());
  const [from, number] = [...(await cy.boxesIn(CUSTOMS))][0]!;
  const [to] = await cy.emptyPlacesIn(CUSTOMS);
  const notices = () => cy.page.locator('.crane .notice').allInnerTexts();
  const warnsOfLeaving = () => cy.page.evaluate("!dispatchEvent(new Event('beforeunload', { cancelable: true }))");
  const patiently = { timeout: 60_000 };

  await cy.carry(from, to!);
  cy.link.hold('toProcess');
  await cy.drop();
  await cy.page.getByText('Do next').last().click();
  await expect.poll(() => cy.lastMove(), patiently).toContain('Finding out');
  await expect.poll(notices, patiently).toEqual([expect.stringMatching(/Finding out|was not moved/)]);

  expect(await cy.page.locator(`.box.pending[data-number="${number}"]`).count()).toBe(1);
  expect(await cy.page.locator('.destination').count()).toBe(1);
  expect(await warnsOfLeaving()).toBe(true);
  cy.link.heal();

  await expect.poll(() => cy.lastMove(), patiently).toMatch(/Confirmed.*no answer came in time/);
  await expect.poll(async () => String(await notices()), patiently).toMatch(/^$|was not moved up/);
  await expect.poll(async () => (await cy.boxesIn(CUSTOMS)).get(to!), patiently).toBe(number);
  expect(await warnsOfLeaving()).toBe(false);
});

test('a page whose demo has started again at other addresses says to load it again', async () => {
  const cy = await Planner.sitDown(browser, address, 'Cy');
  onTestFinished(() => cy.leave());
  cy.link.cut();
  await cy.page.getByText('Cut off from the cluster').waitFor();

  await cy.page.unroute('**/config.json');

  await cy.page.getByRole('alert').getByText('load the page again').waitFor();
});

async function sitDownAtATap(): Promise<[Planner, Tap]> {
  let tap!: Tap;
  const planner = await Planner.sitDown(browser, address, 'Cy', 1, async (page) => (tap = await Tap.on(page)));
  onTestFinished(async () => {
    await planner.leave();
    expect(planner.errors).toEqual([]);
  });
  return [planner, tap];
}

test('a slot in doubt is drawn as that, and the rest of the map stays live', async () => {
  const [cy, tap] = await sitDownAtATap();
  const [doubtful, moved] = [...(await cy.boxesIn(CUSTOMS))];
  const [doubtfulSlot, to] = [doubtful![0].split(' ')[1]!, (await cy.emptyPlacesIn(RAIL)).at(-1)!];
  const shares = await cy.page.locator('[data-share]').evaluateAll((all) => all.map(({ dataset }) => dataset.share!));
  const customs = tap.lastOpened[shares.sort().indexOf(CUSTOMS)]!;

  tap.forge(customs, doubtOn(doubtfulSlot));
  await cy.move(moved![0], to);

  await expect.poll(() => cy.lastMove()).toContain(`${moved![1]} Confirmed`);
  expect(await cy.seesAt(moved![1], to)).toBe(true);
  await expect.poll(() => cy.page.locator('.map .doubt').count()).toBe(1);
  const others = [...(await ada.boxesIn(CUSTOMS))].filter(([place]) => place !== doubtful![0] && place !== moved![0]);
  expect([...(await cy.boxesIn(CUSTOMS))]).toEqual(others);

  tap.forge(customs, endDoubt);
  await expect.poll(async () => (await cy.boxesIn(CUSTOMS)).get(doubtful![0])).toBe(doubtful![1]);
});

test('a confirmed move that the page has not received stays at its target, and is not called visible', async () => {
  const [cy, tap] = await sitDownAtATap();
  const [from, number] = [...(await cy.boxesIn(CUSTOMS))][0]!;
  const to = (await cy.emptyPlacesIn(RAIL))[0]!;

  tap.stopFramesAt(number);
  await cy.move(from, to);

  await expect.poll(() => cy.lastMove()).toContain(`${number} Confirmed`);
  expect(await cy.seesAt(number, to)).toBe(true);
  expect(await cy.lastMove()).not.toContain('visible');

  await tap.heal();
  await expect.poll(async () => (await cy.boxesIn(RAIL)).get(to)).toBe(number);
  await expect.poll(() => cy.page.locator('.box.pending').count()).toBe(0);
});

test("the demo's auditor has found every container in exactly one slot throughout", async () => {
  demo.skipOutput();
  expect(await demo.read(/(FAILED.*|every container was in exactly one slot)/)).not.toContain('FAILED');
  expect(demo.output).not.toMatch(/failed/i);
});
