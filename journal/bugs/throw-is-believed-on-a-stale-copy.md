# A body that throws or waits is believed on a stale copy

Reports: C6. Harm: wrong answer. State: fixed.

**Found by** the reviewer of the Java client.

**How it showed.** After another process's put had been confirmed, `require` threw, and a short `take` was aborted as `NOTHING_CHANGED`.

**Cause.** Both ended the call without the cluster.

**Fix.** The reads of a body that throws go as a read-only attempt. The exception is passed on if that commits, and the body runs again if it conflicts. `NOTHING_CHANGED` needs a view that is fresh since the call began, or a read-only attempt that has committed (`WaitCheck`). Otherwise the call is refused as `STALE_VIEW`.

**Cost.** An exception after a read takes a round trip, and gives way to a refusal while the cluster is out of reach or once the deadline has passed. A wait with under 2 s left sends one read-only attempt.

**Test.** `StaleJudgementTest`, of which three tests failed before the fix. The first reproduction no longer shows it. `ThreadsTest.anInterruptEndsAWaitAsTheDeadlineWould` demanded `NOTHING_CHANGED` before anything could have been checked. It now interrupts once the view is fresh, and demands the same.

**Review.** A second person read the change and ran the first reproduction again, and found no fault.
