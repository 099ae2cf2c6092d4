# A body that opens and closes a share runs for ever

Reports: C8. Harm: hang. State: fixed.

**Found by** the reviewer of the Java client.

**How it showed.** It had run 1,773 times after 8 s, with a deadline of 1 s.

**Cause.** Unwinding the body closed the share, so no later snapshot had it, and that loop never looked at the deadline.

**Fix.** The call keeps such a share open until it ends, so the second run finds it. The loop also ends at the deadline.

**Cost.** None.

**Test.** `OutcomesTest.aBodyThatOpensAndClosesAShareFindsItOpenInItsSecondRun`, which failed before the fix. The first reproduction no longer shows it.

**Review.** A second person read the change and ran the first reproduction again, and found no fault.
