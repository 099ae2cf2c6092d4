# A large import beside one writer is always refused as `TOO_SLOW`

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** An import changed 200,000 entries, while a program made ten updates a second. Six runs of six were refused, as they needed a turn of over a second.

**Cause.** The commit compares the whole file in its body, and did not say that this takes long.

**Fix.** A command's transaction that is refused so is run again with a long turn, of five seconds or twice what its body took. The body is its own outline. The tester's case then passed at its first run.

**Cost.** Writers of those entries wait while the body runs and commits. A body of over five seconds needs a higher `gateway.long-turn-millis`, as the refusal says.

**Test.** `BulkWriterTest.aBodyThatIsTooSlowForAnOrdinaryTurnGetsALongOne`, which failed without the fix.
