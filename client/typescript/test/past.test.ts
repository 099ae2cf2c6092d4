import { expect, test } from 'vitest';
import type { Requests } from '../src/connection/requests.js';
import { NotRetainedError } from '../src/index.js';
import { Writer } from '../src/kernel/writer.js';
import { Past } from '../src/past.js';
import { endOfTime, type HistoryPosition, LAST_PART, writePosition } from '../src/wire/history.js';

/** A cluster at the time 900, that gives this answer about any time of day. */
function scripted(found: object, records: Uint8Array = new Uint8Array()) {
  const readAfter: string[] = [];
  const ask = (question: { kind: string; after?: HistoryPosition }) => {
    if (question.kind === 'findTime') return found;
    if (question.kind === 'askPresent')
      return { kind: 'present', history: 1n, latest: 900, shares: [], timeOfDayMicros: 200_000_000n };
    readAfter.push(question.after!.commit);
    const through = { commit: endOfTime(900), part: LAST_PART };
    return { kind: 'feedPage', page: { through, names: new Map(), records } };
  };
  return { past: new Past({ ask } as unknown as Requests, 1000, 'yard/*', Symbol()), readAfter };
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

/** Commits at the times 400, 500 and so on, with these stamps and no changes. */
function stamped(...seconds: number[]): Uint8Array {
  return Uint8Array.from(
    seconds.flatMap((second, index) => {
      const out = new Writer();
      writePosition(out, { commit: endOfTime(400 + 100 * index), part: 0 });
      const record = out
        .signed(BigInt(second) * 1_000_000n)
        .string('')
        .string('')
        .finish();
      return [0, 0, 0, record.length, ...record];
    }),
  );
}

test('one early stamp adds no later commit to a moment', async () => {
  const found = { kind: 'timeFound', time: 500, laterAfter: 300 };
  const timeOf = async (...seconds: number[]) =>
    (await scripted(found, stamped(...seconds)).past.snapshotAt(new Date(100_000))).time;

  expect(await timeOf(102)).toBe(300);
  expect(await timeOf(102, 97)).toBe(500);
  await expect(timeOf(102, 50)).rejects.toThrow('399 has no commit that was stamped later, and 500 has all');
  await expect(timeOf(140, 100)).rejects.toThrow('is ambiguous');
  await expect(timeOf(102, 50, 103)).rejects.toThrow('is ambiguous');
});

test('a moment is refused by its own stamps, whatever the clocks did afterwards', async () => {
  const snapshotOf = (time: number, ...seconds: number[]) =>
    scripted({ kind: 'timeFound', time, laterAfter: 300 }, stamped(...seconds)).past.snapshotAt(new Date(196_000));

  await expect(snapshotOf(500, 235, 195, 197, 198)).rejects.toThrow('is ambiguous');
  await expect(snapshotOf(500, 235, 195, 197, 238)).rejects.toThrow('is ambiguous');
  await expect(snapshotOf(600, 198, 150, 195, 197)).rejects.toThrow(
    '399 has no commit that was stamped later, and 600',
  );
  expect((await snapshotOf(600, 150, 198, 195, 238)).time).toBe(600);
});
