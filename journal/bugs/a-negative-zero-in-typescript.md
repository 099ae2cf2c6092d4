# A negative zero from TypeScript makes an object unreadable for Java

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the clients.

**How it showed.** A TypeScript program stored `Math.round(-0.3)` as a weight. Java could not read the object's `int`, a guard for 0 failed, and an index did not find it under 0.

**Cause.** A negative zero was written as a float, which suits only Java's `double`.

**Fix.** TypeScript writes it as zero. One that Java has stored in a field stays when that is read and written back, and a guard for zero holds for it.

**Cost.** TypeScript cannot store a new negative zero, and one in a list that it rewrites loses its sign. JSON does the same.

**Test.** In `collections.test.ts`, "a zero that arithmetic has made negative…", which failed before the fix. One vector's test [was changed](../runs/0.3.0/changed-tests.md).

**Review.** A tester repeated the first case on a real server: Java read the object, the guard held, and the index found it. A negative zero also became zero as a plain value, in an update, and in a nested list, set, map and record. That one of Java's stays was only read.
