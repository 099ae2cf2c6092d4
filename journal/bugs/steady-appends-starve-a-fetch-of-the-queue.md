# Steady appends across groups starved a fetch of the queue

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the changes to the commit protocol.

**How it showed.** Under 1,500 appends a second, each with an update in another group, a fetch of the unopened queue's size failed as unavailable after 10 s. The cluster was healthy.

**Cause.** A leader keeps no old versions, so it cannot answer while a prepared attempt may commit below what has been written. Once appends [shared their marks](blind-writes-across-groups-abort-each-other.md), the next was always prepared before the last was decided. A counter's adds have always shared theirs.

**Fix.** If a read has waited for 0.1 s, and a later attempt is in its way, the leader prepares such attempts only together, at the end of each period. Their decisions then leave a gap for the read. The period doubles from 50 ms to 0.4 s. A hold without an end would let reads in two groups wait for each other. Lookups in an index wait in the same way, and have the same rule.

That alone did not mend the tester's case. A long queue comes in pages, and only the last one waited, so they were never of one moment. Each page now waits for the writers of all the rest of its range.

On an idle machine the fetch then still failed beyond 55,000 items, and beyond 85,000 with no marks at all. The likely cause is that a leader paces large answers, which parts the pages again. So on every second try a client keeps its newest answers, and asks only for the others.

**Cost.** While a read is starved, commits across groups that write its keys take up to a period longer. No format changes. Where a decision takes over 0.4 s, a gap is still a matter of chance.

**Test.** `CommutingAcrossSharesTest.steadyWritersDoNotStarveAFetch` and `norDoTheyIfItsLastAnswerAlwaysComesLate` fail without their fixes. Starved lookups have no test of their own.

With all three steps, the tester's Java case passed in one run on a shared machine. All 60 fetches succeeded while the queue grew to 89,828 items, and the slowest took 1.2 s.

"Steady appends do not starve a fetch whose last answer always comes late" in `remote.test.ts` failed until TypeScript had the third step too. It puts an append between the answers of each try, in place of a leader's pacing. Objects that are busy in two groups have [a page of their own](a-read-of-two-busy-groups-starves.md).
