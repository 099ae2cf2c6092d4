import { expect, onTestFinished, test, vi } from 'vitest';
import { Ids } from '../src/transaction/ids.js';
import { parseId } from '../src/wire/id.js';

test('unknown outcomes cost an origin only now and then, and nothing is acknowledged meanwhile', () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const ids = new Ids();
  ids.onWelcome(0n);
  ids.onUnknown(ids.mint());
  const lost = ids.mint();
  ids.onUnknown(lost);

  const next = ids.mint();
  expect(parseId(next).origin).toBe(parseId(lost).origin);
  expect(ids.mayAcknowledge(next)).toBe(false);

  vi.advanceTimersByTime(10_000);
  expect(ids.mayAcknowledge(ids.mint())).toBe(true);
  expect(ids.mayAcknowledge(next)).toBe(false);
});
