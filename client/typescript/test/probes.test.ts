import { expect, onTestFinished, test, vi } from 'vitest';
import { Probes } from '../src/connection/probes.js';

test.each([
  { roundTripsMs: [2, 9, 30, 14], bestMs: 2 },
  { roundTripsMs: [2, 40, 44, 41], bestMs: 40 },
])('the best round trip ignores a slow spell and follows a longer way: $roundTripsMs', ({ roundTripsMs, bestMs }) => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const probes = new Probes();

  for (const ms of roundTripsMs) {
    const probe = probes.next();
    vi.advanceTimersByTime(ms);
    probes.onAnswered(probe, 0);
  }

  expect(probes.bestRoundTripMs).toBe(bestMs);
});
