import { expect, test } from 'vitest';
import { Reader } from '../src/kernel/reader.js';
import { readBookmark } from '../src/wire/bookmark.js';
import { NEWEST_VERSION } from '../src/wire/to-gateway.js';
import { ScriptedGateway } from './support/scripted-gateway.js';

test('a hello names the furthest bookmark of each group', async () => {
  const { gateway } = await ScriptedGateway.start();
  await gateway.bookmark(1, 7n, 40);
  await gateway.bookmark(2, 8n, 5);
  await gateway.bookmark(1, 9n, 41);

  gateway.breakLink();
  await gateway.welcome();

  const hello = new Reader(gateway.packets[0]!);
  expect([...hello.raw(3)]).toEqual([120, NEWEST_VERSION, 41]);
  expect(hello.list(readBookmark)).toEqual([
    { group: 1, era: 9n, index: 41, signature: 50n },
    { group: 2, era: 8n, index: 5, signature: 13n },
  ]);
});
