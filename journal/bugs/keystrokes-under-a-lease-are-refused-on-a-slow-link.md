# Keystrokes that required a lease or had a guard were refused on a slow link

Reports: two testers. Harm: broken promise. State: fixed.

**Found by** the tester of the new order of writes, and again by a tester of unions.

**How it showed.** Eight keystrokes a second each required a lease and set a field, at a round trip of 300 ms. Of 120 calls, 49 were refused. With a guard or a bounded add in place of the lease, 95 of 250 were. Release 0.6.0 committed all.

**Cause.** Only calls that read nothing and had no condition could form a [chain](../decisions/client/order-of-writes.md#chains), so these took a round trip each.

**Fix.** The argument for chains never rested on that. Any call may now be a link, unless it has read an object that it writes. A leader answers a failed guard as abandoned if the link before has not committed, since the guard may hold after it. A call that reads or has conditions is a link only in its first three attempts ([now more on one share](a-few-failed-guards-get-a-backlog-refused.md)), so a backlog whose calls keep losing goes one at a time. It stops being one once it has asked for a turn. At first we asked whether it held one, which changed as it began to wait, and closed the connection in `OverlappingRemoteWritesTest`.

**Cost.** Such a call can be sent up to three times in vain.

**Test.** `TypedTextTest.keystrokesThatReadAnEntryWhichNobodyWritesKeepUpWithATypist` and `andOneOfInsertsAtOneAnchorOrOfWritesWithConditions` failed without the fix, as did two more kinds of burst in `write-order.test.ts`. `OverlappingWritesTest.aBacklogWithConditionsCommitsWhollyThoughItsChainBreaks` fails without the leader's part.
