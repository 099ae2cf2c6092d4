# `status` misses a consumer that is behind in another group

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the feed.

**How it showed.** A consumer fell behind in group 2 and lost commits, while `status` said that all was well.

**Cause.** Only group 1's stores knew the consumers, each judged by its own files, and the status took the lowest figure.

**Fix.** While there are consumers, group 1's stores ask for [the stores' coverage](../decisions/store/where-the-history-is-whole.md) and for how their room is used. They report the worst group, each at its best holder. So the metric and its alert are mended too.

**Cost.** Two small questions a second from each of those stores to every store. The figure is in whole percent.

**Test.** `WholeHistoryTest.theStatusWarnsOfAConsumerThatFallsBehindInAnyGroup`.
