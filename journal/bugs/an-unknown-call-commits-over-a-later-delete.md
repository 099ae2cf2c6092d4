# A call that had ended as unknown committed over a later delete

Reports: a tester. Harm: lost data. State: fixed.

**Found by** the tester of the new order of writes.

**How it showed.** A call put an entry if it was absent, and ended as unknown. A later delete was confirmed. The first call then arrived, and the entry was there for good.

**Cause.** An unknown call gave up its seat wherever it had read, since a later write would make it lose. A delete of an absent key does not.

**Fix.** In both clients it gives up the seat only where it has found an object.

**Cost.** Later writes of an entry that an unknown call would create wait for one resolution.

**Test.** `WriteOrderTest.soIsOneThatHasFoundItsEntryAbsent`, and its like in `write-order.test.ts`.
