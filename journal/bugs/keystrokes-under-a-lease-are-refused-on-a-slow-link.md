# Keystrokes that require a lease are refused on a slow link

Reports: a tester. Harm: broken promise. State: open.

**Found by** the tester of the new order of writes.

**For users.** Overlapping writes of one entry take a round trip each if their calls read anything, even a lease, so a page that starts them faster has some refused as overloaded and should save the latest text once the last save has ended.

**How it showed.** Eight keystrokes a second each required a lease and set a field, at a round trip of 300 ms. Of 120 calls, 49 were refused. Release 0.6.0 committed all.

**Cause.** Only calls that read nothing go together.

**What a fix takes.** Letting these go together is one line, and was not done. They can lose and run again with no fault, and the last fails whenever the lease is lost, so [a backlog whose last call fails](a-backlog-whose-last-call-fails-ends-out-of-order.md) would lose writes far more often. Both need a leader that judges the order.

**Test.** `TypedTextTest.keystrokesThatReadAnEntryWhichNobodyWritesKeepUpWithATypist` is expected to fail.
