# A consumer loses its place in a long line

Reports: none. Harm: hang. State: fixed.

**Found by** CI, in `CrowdOfConsumersTest`, which failed after an unrelated change of timing and passed again after the next.

**How it showed.** A store that had the time for 4.4 pages for each reader gave some readers 2. With 90, 100, 110, 130, 140 or 200 readers in place of 120, the test failed on any build. Its "time for ten" is too kind, since the loop's timers cost as much as an answer in the simulation, and take over half of the tasks.

**Cause.** [The line](a-crowd-of-consumers-gets-no-page.md) noted a reader's rank only when its stale question reached the front. By then the reader had asked again, and waited with a worse rank. And a repeat of a skipped question counted as fresh, so its answer could come after the gateway had given up.

**Fix.** The place belongs to the page that is wanted, from the first question on. A place gives as many answers as it had readers, the latest question first. A repeat does not put off the deadline.

These are the fewest and the mean pages of a reader. Each is one run, which the simulation repeats exactly.

| | One store, 120 readers | One store, 200 | Three stores, 120 |
|---|---|---|---|
| Before | 3, or 2 by chance; 3.7 | 2; 3.5 | 4; 5.4 |
| A rank for each page, noted at the first question | 2; 4.1 | 0; 4.2 | 3; 4.9 |
| A lapsed question leaves its rank to the next for that page | 1; 2.1 | 0; 2.1 | 1; 3.0 |
| Places, whose questions last 4.9 s | 4; 4.2 | 3; 4.1 | 3; 3.8 |
| Places, whose questions last 2.5 s | 2; 3.6 | 2; 3.8 | 3; 4.3 |
| **The same, and no answer after the first deadline** | 3; 4.2 | 3; 4.1 | 4; 5.0 |

**What is left.** A store cannot tell readers apart, so it may answer a call that its client has just given up. Of 100 readers on one store, 3 still got 2 pages, where 7 did before. Three overloaded stores often answer the same question, and now give 7% fewer pages in this story.

**Test.** `CrowdOfConsumersTest` has a new case with 200 readers, which fails without the fix. Its limits are unchanged.
