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

test('callers that try again at once are refused nothing from the first pause on', () => {
  vi.useFakeTimers({ toFake: ['performance'] });
  const callers = 20;
  const forecast = new WaitForecast(callers);
  let lastRefusalMs = 0;

  // An overload is refused for 10 s. From then on, only refusals keep the work in hand growing.
  for (let ms = 50; ms <= 20_000; ms += 50) {
    vi.advanceTimersByTime(50);
    forecast.advance(callers);
    forecast.onServed();
    if (ms > 10_000 && forecast.predictedWaitBehindMs(2_000) <= 10_000) continue;
    forecast.onRefused();
    lastRefusalMs = ms;
  }

  expect(lastRefusalMs).toBeGreaterThan(10_000);
  expect(lastRefusalMs).toBeLessThan(13_500);
});

test('callers that come back one by one throughout a pause are no growth', () => {
  vi.useFakeTimers({ toFake: ['performance'] });
  const forecast = new WaitForecast(0);
  const endPeriodWith = (inHand: number): void => {
    vi.advanceTimersByTime(500);
    forecast.advance(inHand);
  };
  for (let period = 0; period < 23; period++) {
    forecast.onServed();
    for (let call = 0; call < 10; call++) forecast.onRefused();
    endPeriodWith(14);
  }
  [18, 19, 20, 20].forEach(endPeriodWith);

  expect(forecast.predictedWaitMs(20, 0)).toBe(0);
});

test('a pause goes on while callers that wait over a second between tries still get in', () => {
  vi.useFakeTimers({ toFake: ['performance'] });
  const forecast = new WaitForecast(0);
  let waiting = 0;
  let lastRefusalMs = 0;

  // It serves 1,000 calls a second. An overload of 9 s leaves 3,000 callers who each try once in 1.2 s.
  for (let ms = 10; ms <= 40_000; ms += 10) {
    vi.advanceTimersByTime(10);
    forecast.advance(waiting);
    for (let calls = ms <= 9_000 ? 20 : Math.round((3_000 - waiting) / 120); calls > 0; calls--) {
      if (waiting < 100 || forecast.predictedWaitMs(waiting, 0) <= 10_000) {
        waiting++;
      } else {
        forecast.onRefused();
        lastRefusalMs = ms;
      }
    }
    for (let served = 0; served < 10 && waiting > 0; served++, waiting--) forecast.onServed();
  }

  expect(lastRefusalMs).toBeGreaterThan(6_500);
  expect(lastRefusalMs).toBeLessThan(15_500);
});

test('one slight dip does not end an overload, but a second does', () => {
  vi.useFakeTimers({ toFake: ['performance'] });
  const forecast = new WaitForecast(0);
  const predictAfter = (inHand: number): number => {
    vi.advanceTimersByTime(500);
    forecast.advance(inHand);
    return forecast.predictedWaitMs(inHand, 0.001);
  };
  [10, 20, 30, 40].forEach(predictAfter);

  expect(predictAfter(39)).toBeGreaterThan(0);
  expect(predictAfter(38)).toBe(0);
});
