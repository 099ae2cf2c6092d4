# A TypeScript guard fails on a nested value in which a null is stored

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the fix for [stored nulls](a-stored-null-turns-into-a-default.md), which made it common.

**How it showed.** Java stored a nested record with an empty `Optional<List>`. No `onlyIf` that TypeScript built could match it, not even one with just what it had read.

**Cause.** Java stores such a null, TypeScript leaves it out, and the leader compares bytes.

**Fix.** If the process's copy equals the guard once both are without nulls, the key is read in place of the guard, as for a negative zero. A tester of that fix showed that a copy which was a moment old still failed, so a guard with a built record in it now always reads its key. Java had the same fault the other way round, and now does the same.

**Cost.** Such an update can conflict with a change to another field.

**Test.** "a guard on a nested record or list holds whether or not a null is stored in it" in `collections.test.ts`, the guard's test in `stale-copies.test.ts`, and `VersionsTest.aGuardOnANestedRecordThatTheCopyDoesNotShowReadsItsKey` and the test after it. All failed before.

**Review.** A tester ran guards on a real server, just after the other language's write. With the first fix, 14 to 19 of 20 true guards failed in TypeScript, and 18 or 19 in Java. With the second, all 80 such calls committed, and a false guard still failed in TypeScript. One case was left at that commit: if Java's copy matched by its bytes, and TypeScript had just stored the equal record without the null, Java's guard failed, 40 times of 40.

**Review.** A tester ran the third fix on a real server, behind a link of 15 ms, just after the other language had stored an equal value. Guards on a built record or list then committed, 40 of 40 in both languages, and all 80 false guards failed. At that commit a guard on a record or list that had been read still failed, 40 times of 40, and so did 38 of 40 Java guards on a `float` that TypeScript had just stored as 12.3 or the like. All committed once the copy had caught up. The cost in conflicts was not measured.
