# A move out of a queue lost unknown fields if `poll` came after the `put`

Reports: a tester. Harm: lost data. State: fixed.

**Found by** the tester of the Java client.

**How it showed.** An older program put a built record into a map, and then polled its original. That committed, and the owner was gone.

**Cause.** `poll` wrote a bare delete, so the run never heard that the original had been removed.

**Fix.** `poll` deletes through the mapper, as `discard` does. That order of calls now throws, and the other keeps the fields.

**Test.** `EveryPathTest.eachPairOfWritesHasOneResultAndKeepsWhatItsWriterCannotSee`.
