import { expect, test } from 'vitest';
import type { Requests } from '../src/connection/requests.js';
import { NotRetainedError } from '../src/index.js';
import { Past } from '../src/past.js';
import { endOfTime, type HistoryPosition, LAST_PART } from '../src/wire/history.js';

/** A cluster at the time 900, with no commits, that gives this answer about any time of day. */
function scripted(found: object) {
  const readAfter: string[] = [];
  const ask = (question: { kind: string; after?: HistoryPosition }) => {
    if (question.kind === 'findTime') return found;
    if (question.kind === 'askPresent') return { kind: 'present', history: 1n, latest: 900, shares: [] };
    readAfter.push(question.after!.commit);
    const through = { commit: endOfTime(900), part: LAST_PART };
    return { kind: 'feedPage', through, names: new Map(), records: new Uint8Array() };
  };
  return { past: new Past({ ask } as unknown as Requests, 1000, 'yard/*'), readAfter };
}

test('a cluster time before the start of the history is refused, though the feed reaches back further', async () => {
  const { past } = scripted({ kind: 'notRetained', wholeAfter: 500 });

  await expect(past.snapshotAt(499)).rejects.toThrow(NotRetainedError);
  expect((await past.snapshotAt(500)).time).toBe(500);
});

test('after a clock has gone back, a search begins with the first commit that was stamped later', async () => {
  const { past, readAfter } = scripted({ kind: 'timeFound', time: 700, laterAfter: 300 });

  await past.history({ since: new Date(1000) }).next();

  expect(readAfter).toEqual([endOfTime(300)]);
});
