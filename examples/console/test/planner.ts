import type { Browser, Page } from 'playwright-core';
import { newPage } from '../../../verify/web/testing/browser.js';
import { Proxy } from '../../../verify/web/testing/proxy.js';

/** A person at a console, whose link to the cluster passes through a proxy. A place is a share, a space and a slot. */
export class Planner {
  readonly errors: Error[] = [];

  private constructor(
    readonly page: Page,
    readonly link: Proxy,
  ) {
    page.on('pageerror', (error) => this.errors.push(error));
  }

  static async sitDown(
    browser: Browser,
    address: string,
    name: string,
    deviceScaleFactor = 1,
    prepare?: (page: Page) => Promise<unknown>,
  ): Promise<Planner> {
    const { gateways } = await (await fetch(`${address}config.json`)).json();
    const page = await newPage(browser, {
      viewport: { width: 1440, height: 900 },
      deviceScaleFactor,
      reducedMotion: 'reduce',
    });
    const planner = new Planner(page, await Proxy.to(gateways[0]));
    await page.route('**/config.json', (route) => route.fulfill({ json: { gateways: [planner.link.address] } }));
    await prepare?.(page);
    await page.goto(`${address}?planner=${name}`);
    await page.locator('.box').first().waitFor();
    return planner;
  }

  /** Returns the containers of a share by their places, as the page's snapshot has them. */
  async boxesIn(share: string): Promise<Map<string, string>> {
    const boxes = this.page.locator(`.box:not(.pending)[data-place^="${share}"]`);
    return new Map(
      await boxes.evaluateAll((all) => all.map(({ dataset }) => [dataset.place!, dataset.number!] as const)),
    );
  }

  /** Tells whether a container is drawn in a place, which during a move need not be where the snapshot has it. */
  async seesAt(number: string, place: string): Promise<boolean> {
    const [box, slot] = [
      await this.page.locator(`.box[data-number="${number}"]`).boundingBox(),
      await this.#boundsOf(place),
    ];
    return box !== null && Math.hypot(box.x - slot.x, box.y - slot.y) < slot.height / 2;
  }

  async emptyPlacesIn(share: string): Promise<string[]> {
    const slots = await this.page
      .locator(`[data-share="${share}"] .slot`)
      .evaluateAll((all) => all.map((it) => it.dataset.slot));
    const boxes = await this.boxesIn(share);
    return slots.map((slot) => `${share} ${slot}`).filter((place) => !boxes.has(place));
  }

  async carry(from: string, to: string): Promise<void> {
    await this.#pointAt(from);
    await this.page.mouse.down();
    await this.#pointAt(to);
  }

  drop(): Promise<void> {
    return this.page.mouse.up();
  }

  async move(from: string, to: string): Promise<void> {
    await this.carry(from, to);
    await this.drop();
  }

  async lastMove(): Promise<string> {
    return (await this.page.locator('.moves li').first().innerText()).replace(/\s+/g, ' ');
  }

  async leave(): Promise<void> {
    await this.page.close();
    this.link.close();
  }

  async #boundsOf(place: string) {
    const [share, slot] = place.split(' ');
    return (await this.page.locator(`[data-share="${share}"] [data-slot="${slot}"]`).boundingBox())!;
  }

  async #pointAt(place: string): Promise<void> {
    const { x, y, width, height } = await this.#boundsOf(place);
    await this.page.mouse.move(x + width / 2, y + height / 2, { steps: 2 });
  }
}
