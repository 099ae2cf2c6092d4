# A null that HTTP appends makes TypeScript's `take` wait for ever

Reports: 51. Harm: hang. State: fixed.

**Found by** the tester of public reports.

**How it showed.** After an append of `"value": null`, every `take` waited as if the queue were empty.

**Cause.** HTTP and imports took null as a whole value, which no library writes. `take` took it for no value.

**Fix.** JSON's null is refused as a whole value. A null that is stored already is shown as an `$object`, so it no longer looks like a deletion in the feed, and `take` returns it.

**Cost.** A line of an older export whose value is null is refused.

**Test.** The refusals in `over-http.test.ts`, and "a take gives a null" in `frames.test.ts`.
