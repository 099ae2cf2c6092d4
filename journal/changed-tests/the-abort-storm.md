# Tests changed for the abort storm

| Test | Change | As strict? |
|---|---|---|
| `LimiterTest.aProcessWithABacklogAllowsLessDelay…`, and its twin in `limiter.test.ts` | Deleted | They demanded the rule that [made ordinary calls fail](../bugs/a-short-stall-leaves-hot-entries-collapsed.md), which is gone |
