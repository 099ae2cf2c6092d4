import { fileURLToPath } from 'node:url';
import type { Browser } from 'playwright-core';
import { afterAll, beforeAll, expect, test } from 'vitest';
import { launchBrowser } from '../../../verify/web/testing/browser.js';
import { JavaProgram } from '../../../verify/web/testing/java.js';
import type { Config } from '../src/port/port.js';
import { Planner } from './planner.js';

// The simulated traffic runs throughout, but leaves these two shares to planners.
const CUSTOMS = 'port/customs';
const RAIL = 'port/rail';

let port: JavaProgram;
let browser: Browser;
let planners: Planner[] = [];

function ask(command: string): Promise<string> {
  port.write(command);
  return port.read(/^= (.*)/);
}

/** The page goes straight to the servers, with a query in their addresses and the cookies of a single sign-on. */
async function sitDown(address: string, servers: string[], name: string): Promise<Planner> {
  const config: Config = {
    gateways: servers.map((server) => `wss://${server}/hawser?site=north`),
    token: await ask(`token ${name}`),
  };
  return Planner.sitDown(browser, address, name, 1, async (page) => {
    await page.route('**/config.json', (route) => route.fulfill({ json: config }));
    const cookie = { value: 'x'.repeat(3000), domain: '127.0.0.1', path: '/hawser', secure: true };
    await page.context().addCookies(['a', 'b', 'c', 'd'].map((name) => ({ ...cookie, name, sameSite: 'None' })));
  });
}

beforeAll(async () => {
  port = new JavaProgram('ClusterFixture', ['secured-port', fileURLToPath(new URL('../dist', import.meta.url))]);
  const servers = (await port.read(/^= (.*)/)).split(',');
  const address = await port.read(/console is at (\S+)/);
  browser = await launchBrowser(await ask('certificate'));
  planners = [await sitDown(address, servers, 'Ada'), await sitDown(address, servers, 'Bo')];
});

afterAll(async () => {
  await Promise.all(planners.map((planner) => planner.leave()));
  await Promise.all([browser?.close(), port.stop()]);
});

test('two consoles move containers on a secured cluster while its leader is killed', async () => {
  const boxes = [...(await planners[0]!.boxesIn(CUSTOMS))];
  const places = await planners[0]!.emptyPlacesIn(RAIL);
  const expected = new Map([...boxes, ...(await planners[0]!.boxesIn(RAIL))]);

  for (const killsLeader of [false, true, false]) {
    const moves = planners.map((planner) => ({ planner, box: boxes.shift()!, to: places.shift()! }));
    await Promise.all(moves.map(({ planner, box, to }) => planner.carry(box[0], to)));
    await Promise.all([killsLeader && ask(`kill-leader-of ${CUSTOMS}`), ...planners.map((it) => it.drop())]);

    for (const { planner, box, to } of moves) {
      await expect.poll(() => planner.lastMove()).toContain(`${box[1]} Confirmed`);
      expected.delete(box[0]);
      expected.set(to, box[1]);
    }
    for (const planner of planners) {
      await expect
        .poll(async () => new Map([...(await planner.boxesIn(CUSTOMS)), ...(await planner.boxesIn(RAIL))]))
        .toEqual(expected);
    }
  }

  expect(planners.flatMap((planner) => planner.errors)).toEqual([]);
  port.skipOutput();
  expect(await port.read(/(FAILED.*|every container was in exactly one slot)/)).not.toContain('FAILED');
  expect(port.output).not.toContain('FAILED');
});
