import { afterEach, expect, test, vi } from 'vitest';
import { WaitForecast } from '../src/transaction/wait-forecast.js';

afterEach(() => {
  vi.useRealTimers();
});

test('a pause of the process is no overload, though a queue that grows for as long is one', () => {
  vi.useFakeTimers({ toFake: ['performance'] });
  const paused = new WaitForecast(0);
  const overloaded = new WaitForecast(0);

  for (let waiting = 1; waiting <= 110; waiting++) {
    vi.advanceTimersByTime(100);
    overloaded.advance(waiting);
  }
  paused.advance(110);

  expect(overloaded.predictedWaitMs(110, 1)).toBeGreaterThan(10_000);
  expect(paused.predictedWaitMs(110, 1)).toBe(0);
});
