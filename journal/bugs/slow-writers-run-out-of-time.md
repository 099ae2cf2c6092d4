# Slow and distant writers run out of time

Reports: K32. Harm: broken promise. State: no bug.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** A body of 3 s that loses on a busy object is refused as `TOO_SLOW`, where 0.2.0 committed it. 24 distant writers need 14 s for a round, which is more than the default deadline.

**Cause.** A turn lasts a second unless the transaction says that it is long, and slow writers share a third of an object's time.

**Fix.** No order can serve a queue that is longer than the deadline. Its calls end evenly and with the true reason, `CONFLICT`, and a slow writer that connects anew is now [served too](new-connection-starves.md).

The body of 3 s is still refused, because two promises exclude each other. It can commit only if nobody else writes the object for 3 s. But `gateway.turn-millis` promises those others a wait of a second at most, and
[promise 57](../../docs/promises.md) says that such a body is refused. `SlowHolderTest` and the audit check both. A client could ask for a long turn by itself after it has overrun one, but every stray sleep in a body would then stop all other writers for up to 10 s,
as in 0.2.0. So the choice stays with the application, which can say that the body is long, and with the operator, who can raise the limit. The refusal comes after the second run, and names the cure.

**Cost.** None.

**Test.** `SlowHolderTest.distantWritersThatRunOutOfTimeDoSoEvenlyAndAreToldThatOthersWereAhead`, which needed no fix. In a simulated 90 s, 24 writers 200 ms away made 4 to 6 commits each, and four scripts as far away made 7 or 8.
`NobodyStarvesTest.aBodyOfSeveralSecondsIsRefusedWithTheCureAndCommitsOnceItSaysThatItIsLong` [replaces](../runs/0.3.0/changed-tests.md) the expected failure.

**Review.** A second person agrees that the refusal is no bug. Promise 6 of the design, which is 53 in the frozen list, says that no process starves. Promise 57 of the same list says of this very body that it is refused as `TOO_SLOW`, and the guide uses a body of 3 s as its example.
So a commit would break a promise, and the refusal keeps both. The process does not wait in vain or lose by chance: it is told after two runs, nothing is written, and the same body commits among the same rivals once it says that it is long.
The change from 0.2.0 is in the changelog. The part of this report that was starvation, a slow writer that connects anew, is fixed on [its own page](new-connection-starves.md).
