# A timeout on an asynchronous stage fired though the transaction had committed

Reports: a tester. Harm: lost data. State: fixed.

**Found by** the tester of the Java client.

**How it showed.** With `transactAsync(jobs::poll).thenApplyAsync(work).orTimeout(...)`, 17 of 1,278 jobs left the queue and reached no code of the program.

**Cause.** The stages of a call were protected only until its outcome had been delivered. An asynchronous stage has not run by then, and Java skips the function of a stage that has been ended. A stage that was made after the delivery had no protection at all.

**Fix.** Once a call has committed writes, or may have, none of its stages can be ended early, whenever it was made. Dropping only the postponed timeouts would have left those that fire just after the delivery. The first fix also refused to complete a stage with the outcome itself, which hung the futures of traced and metered connections. `ListenersTest` caught that.

**Cost.** A timeout on a stage no longer bounds the work that follows a commit. That work needs a timeout of its own.

**Test.** `LeavingACallTest.aStageThatWaitsForItsThreadGetsTheCommitWheneverItsCallerTriesToLeave`.

**Review.** The tester of the clients saw that `minimalCompletionStage` still gave a future which could be ended without stopping the call. It now gives a stage like the others, and is one more of the test's ways to leave.
