# A true guard fails if another program has just stored the same value in another form

Reports: none. Harm: wrong answer. State: partly fixed.

**Found by** a tester of [an earlier fix](a-typescript-guard-trips-over-a-stored-null.md). Its developer found the case of whole numbers, and another tester suggested the cure for it.

**How it showed.** Just after the other language had stored an equal value, 10 of 10 guards on a nested record that had been read failed, in both clients. So did 19 of 20 Java guards on the float 12.3, and an old program's guard for 5 just after a newer one had stored 5.00.

**Cause.** A leader compares bytes. The client allowed for another form only if its copy showed that already, or if the guard was on a built record.

**Fix.** Any record in a guard makes it read its key, and in Java any float or decimal does. Guards on other numbers stay blind. If a leader denies one, nothing was written, so the Java client waits for a view that is as fresh as the denial, and judges the guard there as it reads it (`GuardCheck`). The body runs again only if the guard then holds.

*What is left.*

- **A view that lags.** If no fresh view comes within a second and two round trips, or by the deadline, or if the share has left the view, the leader's word stands. The client cannot tell a true guard from a false one then. Refusing the call as `STALE_VIEW` would never be wrong, but no false guard on a number would be reported as such while a view lags, so that was not chosen. For the same reason, guards on floats and decimals go on reading their keys, which is right whatever the view does.
- **A guard that turns false** between the denial and the fresh view ends the call, though it held when it was denied. It has not held throughout, but the run's reads are not checked again.
- **TypeScript** has no such check. It reads a `Decimal` as [no number](a-widened-number-in-typescript.md), so a guard for 5 fails on 5.00 whatever its copy shows. It has this fault for one number: a guard for 0 holds for Java's `-0.0` only if its copy shows that already.

**Cost.** Updates whose guards read their key can conflict with a change to another field. A false Java guard on another number is reported with the next fresh frame: on three servers in one process, after a median of 100 ms, also on a hot key, where one on a string took 11 ms. If the number has the expected value again by then, the body runs again.

**Test.** `VersionsTest.andOneOnARecordOrAListOfRecordsThatWasRead`, `andOneOnAFloat`, `andOneOnADecimal`, "so does a guard on a nested record that was read" in `stale-copies.test.ts`, `GuardOnANumberTest` and the simulation's `WidenedNumberTest` failed before. `GuardOnANumberTest.aTrueGuardHoldsHoweverLateTheViewShowsItsScale` and "a denied guard for 0 awaits a fresh view" in `stale-copies.test.ts` are expected to fail.

**Review.** A tester ran the first cases again on real processes, with a link of 15 ms. In both clients all 240 true guards on nested records committed, and all 80 false ones failed. All 60 guards on floats committed. A guard on a `BigDecimal` failed 20 of 20 times just after the whole number had been stored, and none since decimals read their key. The cost shows in plain programs: beside eight blind writers of another field, a Java guard on a float ran twice each time, and those writers fell from about 950 to about 300 commits a second. That was before the check on a fresh view.

A tester ran that check against the client without it, on three server processes, with four clients in one other process. It found no wrong outcome, hang or spin. All 40 guards for 5 on a new 5.00 committed, where 4 of 40 had. In a minute of kills, pauses, cuts and resets, 1,474 calls committed, 224 of them on a later run, and none was lost, doubled or applied after a no. Calls whose client or share was closed, or whose share was deleted, ended as `GUARD_FAILED` at about 0.1 s at most. What is left was only read. The cost is high for programs that expect guards to fail, since each failure takes 100 to 200 ms instead of about 5:

- Four workers that each try to claim the same 100 jobs took 11 to 12 s, instead of 0.3 to 1.6 s.
- Compare-and-set loops with a pause of 20 ms made 140 to 170 commits in 4 s, instead of 190 to 320. Without a pause they lost no throughput, but once one of the four never won in 4 s.
- A lock that is taken by a guard changed hands 343 times instead of 604. A call to take it ran up to 7 times and 0.8 s. With a deadline of 150 ms, 14 of 586 were refused as `TOO_LATE` on a later run, where none had been.

**For users.** A guard on a number can fail wrongly just after another program has stored that number in another form: in Java (5.00 for 5) if the view takes over a second, or the rest of the deadline, to show it, and in TypeScript if the guard is for 0 and Java has stored `-0.0`.
