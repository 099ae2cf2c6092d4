# A process with a deep queue ran its bodies, and committed almost none

Reports: none. Harm: broken promise. State: fixed.

**Found by** a stress check of 0.5.0.

**How it showed.** A Java process that could run 380 bodies a second kept 6,000 calls in progress. In 20 s, 7,653 bodies ran and 25 committed.

**Cause.** The queue did not grow, so nothing was refused at its entrance. The oldest call was let in with just over the margin for an answer left. After its body the same test refused it, and the next fared alike. TypeScript tested twice too.

**Fix.** A queue [is cut to two thirds of the deadline](../decisions/client/refusing-by-the-queue.md), whether it grows or not. A call at its front must also have time for two runs beyond the margin.

**Cost.** A caller that keeps over two thirds of a deadline's work in progress is now refused the excess.

**Test.** `OverloadTest.aProcessThatIsShortOfThreadsCommitsNearlyEveryBodyThatItRuns`.
