# A true guard fails if another program has just stored the same value in another form

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of [an earlier fix](a-typescript-guard-trips-over-a-stored-null.md). Its developer found the case of whole numbers, and a later review that of constructors.

**How it showed.** Just after the other language had stored an equal value, 10 of 10 guards on a nested record that had been read failed, in both clients. So did 19 of 20 Java guards on the float 12.3, an old program's guard for 5 just after a newer one had stored 5.00, 19 of 20 on a string that a constructor puts in upper case, and TypeScript's guard for 0 on Java's `-0.0`.

**Cause.** A leader compares bytes. The client allowed for another form only if its copy showed that already.

**What failed.** First, guards on records, floats and decimals read their keys, and so conflicted with changes to other fields. Then Java judged a denied guard on a number again on a fresh view. That took 100 to 200 ms for each false guard, and took the leader's word if the view lagged.
A lock that is taken by a guard changed hands 343 times instead of 604, and compare-and-set loops made 140 to 170 commits in 4 s instead of 190 to 320.

**Fix.** [The denial carries the object, and the client judges it](../decisions/client/judging-guards.md). That page has the costs.

**Test.** `DeniedGuardTest`, the simulation's `OtherFormsTest`, `denied-guards.test.ts`, and the guards in `stale-copies.test.ts` on real servers. They [replace](../changed-tests/guards.md) both expected failures.
