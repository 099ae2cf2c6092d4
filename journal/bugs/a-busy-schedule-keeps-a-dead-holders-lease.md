# A dead holder's lease does not end while busy transactions read its entry

Reports: none. Harm: hang. State: fixed.

**Found by** the tester of a Java service.

**How it showed.** With 100 planners who read the entry and vied for one schedule, a lease of 5 s was still there 30 s after its holder was killed.

**Cause.** Each removal was the youngest attempt, and so gave way to every turn that read the entry. Readers in several groups could also keep the entry marked without a gap.

**Fix.** A removal has the oldest rank. If it fails all the same, it takes a turn, which holds off later readers (`LeaseRemovals`).

**Cost.** Such a turn holds the entry's readers up for about a tenth of a second.

**Test.** `LeaseTest.aDeadHoldersEndsThoughBusyTransactionsReadItsEntry`. Its cases with a queue failed before the fix, and the one with marks fails without the turn.
