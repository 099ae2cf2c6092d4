import { defineConfig } from 'vitest/config';

// The limits are there to end a hang, not to measure speed.
export default defineConfig({
  test: { testTimeout: 300_000, hookTimeout: 300_000, expect: { poll: { timeout: 60_000 } } },
});
