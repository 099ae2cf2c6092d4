import { expect, onTestFinished, test, vi } from 'vitest';
import { Admission } from '../src/transaction/admission.js';
import { Limiter } from '../src/transaction/limiter.js';
import { RecentRate } from '../src/transaction/recent-rate.js';
import { WaitForecast } from '../src/transaction/wait-forecast.js';

test('reruns that overtake a backlog do not hide it', () => {
  const limiter = new Limiter(new RecentRate(6500));
  const load = { inFlight: 100, awaitingTurns: 0 };
  for (let ms = 0; ms < 3_000; ms += 2) limiter.onBack(ms - 10, ms, load);
  expect(limiter.hasRoom(load)).toBe(true);

  for (let ms = 3_000; ms < 4_500; ms += 2) {
    if (ms % 3 === 0) {
      limiter.onBack(ms - 1_000, ms, load);
    } else {
      limiter.onDenied(ms - 1_000, ms, load);
      limiter.onBack(ms - 10, ms, load);
    }
  }

  expect(limiter.hasRoom(load)).toBe(false);
});

test.each([
  { delay: 'stays the same', delayMs: () => 400, carries: true },
  { delay: 'follows the limit', delayMs: (limit: number) => 6 * limit, carries: false },
])('while a delay $delay, the limit carries the former rate: $carries', ({ delayMs, carries }) => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const rate = new RecentRate(6500);
  const limiter = new Limiter(rate);
  let widest = 0;
  for (let ms = 0; ms < 8_000; ms += 2) {
    vi.advanceTimersByTime(2);
    rate.advance();
    rate.onServed();
    const tookMs = ms < 3_000 ? 10 : delayMs(Math.min(limiter.limit, 200));
    limiter.onBack(performance.now() - tookMs, performance.now(), { inFlight: 0, awaitingTurns: 0 });
    if (ms > 5_000) widest = Math.max(widest, limiter.limit);
  }

  expect(widest >= 200).toBe(carries);
});

test('a short line is allowed luck only until it has stood for a whole deadline', () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const line = new WaitForecast();
  const serveOneASecond = (seconds: number) => {
    for (let second = 0; second < seconds; second++) {
      line.onServed();
      vi.advanceTimersByTime(1000);
      line.advance(false);
    }
  };

  serveOneASecond(8);
  expect(line.refuses(14, 10_000)).toBe(false);

  serveOneASecond(3);
  expect(line.refuses(14, 10_000)).toBe(true);
});

test("calls that await turns take room, unless they only wait for one share's hot keys", () => {
  const admission = new Admission(
    () => false,
    () => false,
  );
  const enter = (count: number) => Array.from({ length: count }, () => admission.enter(() => {}));
  const passes = enter(40);
  admission.holdBack();
  for (const pass of passes.slice(10)) pass.become('awaitingTurns');
  expect(admission.defersBodies).toBe(true);

  admission.onMostAwaitingTurns(30);

  expect(admission.defersBodies).toBe(false);
});
