# A lease's acquire throws in a share that is not open

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of a Java service.

**How it showed.** A standby's `acquire` of a taken key threw at once, in both clients. So did `take` of an empty queue.

**Cause.** `awaitChange` refused a run that had read an unopened share, since no view would show a change to it.

**Fix.** Such a body runs again after a quarter of a second. It is told that nothing changed only if a run's own snapshot was fresh, or its reads were checked.

**Cost.** A waiting call fetches what it reads about three times a second. It does not look again in the last moments before its deadline, when it could no longer commit.

**Test.** `LeaseTest.acquireWaitsInAShareThatIsNotOpen` and, in `leases.test.ts`, "acquire waits in a share that is not open" failed before the fix. `RemoteShareTest` and `remote.test.ts` have the same for `take`.
