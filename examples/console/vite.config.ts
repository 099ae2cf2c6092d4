import { defineConfig } from 'vitest/config';

export default defineConfig({
  // For 'npm run dev', beside a running './hawser demo --serve'.
  server: { proxy: { '/config.json': 'http://127.0.0.1:7480' } },
  // The limits are there to end a hang, not to measure speed.
  test: { testTimeout: 300_000, hookTimeout: 300_000, expect: { poll: { timeout: 60_000 } } },
});
