import { readFileSync } from 'node:fs';
import { expect, test, vi } from 'vitest';
import type { Changes } from '../src/index.js';
import { putSlot, ScriptedGateway } from './support/scripted-gateway.js';

// WatcherCasesTest.java plays the same cases. Their berth is the ship here.
const cases = readFileSync(new URL('../../watcher-cases.txt', import.meta.url), 'utf8')
  .split('\ncase ')
  .slice(1)
  .map((text) => text.trim().split('\n'));

// journal/bugs/a-typescript-watcher-has-no-first-call.md
// journal/bugs/a-typescript-watcher-misses-commits-between-two-deletions.md
test.for(cases)('%s', async (lines) => {
  const { gateway, hawser, shares, yard, ship } = await ScriptedGateway.start();
  let [time, heard] = [101, [] as string[]];
  for (const share of [1, 2]) await gateway.entry(share, time, putSlot('slot', 'full'));
  await gateway.endFrame(time);

  function hear(changes: Changes): void {
    const words = [
      ...yard.changedKeys(changes).map((key) => `yard/${key}`),
      ...ship.changedKeys(changes).map((key) => `berth/${key}`),
      ...changes.deletedShares!.map((share) => `deleted:${share === 'ship' ? 'berth' : share}`),
    ];
    heard.push(...words.map((word) => (changes.isCatchUp ? `!${word}` : word)));
  }

  // The watcher is busy for as long as nothing is awaited.
  for (const [verb, name, ...rest] of [...lines.slice(1, -1), 'run'].map((line) => line.split(' '))) {
    const [share, puts] = [name === 'yard' ? 1 : 2, rest.map((key) => putSlot(key, 'full'))];
    if (verb === 'watch') hawser.watch((_, changes) => hear(changes));
    else if (verb === 'put') void (gateway.entry(share, ++time, ...puts), gateway.endFrame(time));
    else if (verb === 'copy') void (gateway.freshCopy(share, ...puts), gateway.endFrame(++time));
    else if (verb === 'delete') void gateway.deleted(share, rest.includes('unseen') ? undefined : time + rest.length);
    else if (verb === 'close') shares[share - 1]!.close();
    else {
      expect(['run', 'forget']).toContain(verb);
      await vi.advanceTimersByTimeAsync(0);
      if (verb === 'forget') heard = [];
    }
  }

  expect(`hears ${heard.join(' ')}`).toBe(lines.at(-1));
});
