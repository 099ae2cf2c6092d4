import { expect, test } from 'vitest';
import { Reader } from '../src/kernel/reader.js';
import { readBookmark } from '../src/wire/bookmark.js';
import { putSlot, ScriptedGateway } from './support/scripted-gateway.js';

test('a hello names the furthest bookmark of each group', async () => {
  const { gateway } = await ScriptedGateway.start();
  await gateway.bookmark(1, 7n, 40);
  await gateway.bookmark(2, 8n, 5);
  await gateway.bookmark(1, 9n, 41);

  gateway.breakLink();
  await gateway.welcome();

  const hello = new Reader(gateway.packets[0]!);
  expect(hello.byte()).toBe(41);
  expect(hello.list(readBookmark)).toEqual([
    { group: 1, era: 9n, index: 41 },
    { group: 2, era: 8n, index: 5 },
  ]);
});

test('a process whose copies hold what the cluster has lost is closed, and shows them no more', async () => {
  const { gateway, hawser, yard } = await ScriptedGateway.start();
  await gateway.entry(1, 150, putSlot('A-2', 'MSKU1'));
  await gateway.endFrame(200);
  const seen: (readonly string[])[] = [];
  hawser.watch((snapshot) => seen.push(snapshot.unavailableShares));

  await gateway.sayHistoryIsLost();

  expect(hawser.state).toBe('closed');
  expect(() => yard.get(hawser.snapshot(), 'A-2')).toThrow(/unavailable/);
  expect(seen.at(-1)).toEqual(['yard', 'ship']);
});
