# A burst of large fetches or finds crashes leaders

Reports: none. Harm: crash. State: fixed.

**Found by** the tester of stress.

**How it showed.** 2,000 fetches of 900 KB at once made servers of 256 MB run out of memory. As many large finds stopped all commits.

**Cause.** The leader built each answer at once on its group's thread, and again for each repeat, which came every 0.3 s. The answers piled up in queues of 128 MB.

**Fix.** A gateway repeats a question under its first number. An answer that turns out to have 32 KB or more waits in `LargeAnswers` until its lane has taken the earlier ones. Such answers get a third of the loop's time, and a repeat only keeps its original's place. A first version never answered where the monotonic clock was negative, which the simulation found.

**Cost.** A lane gets about a megabyte of large answers from a group in each round trip, or in 2 ms if that is longer. A question that has waited for 5 s fails as unavailable.

**Test.** `LargeAnswersTest`. `CrowdedReadsTest.answersToFetchesDoNotPileUp` fails without the fix too.
