# A guard fails on the very value that was read

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the clients.

**How it showed.** Java had stored a list that was null. TypeScript read null, and its guard for null was aborted every time. The same held in Java for a guard for 0 on a new field, which an old object lacked.

**Cause.** A leader compares bytes, and one value can be stored in two forms.

**Fix.** To a guard, a stored null is a missing field. For any other form, the client judges the guard on its copy and reads the key in its place. Java also reads the key if its copy fails a guard for a field's default, so that a stale copy makes the body run again.

**Cost.** Such an `update` can conflict. Replicas judge a guard for null differently, so a log from before this fix must not be replayed.

**Test.** `FieldsTest.aStoredNullCountsAsAMissingField`, `VersionsTest.aGuardHoldsForWhatAMissingFieldIsReadAs`, and in `collections.test.ts`, "a guard for null holds for a null that Java has stored". All failed before the fix.

**Review.** A tester broke the first fix on real servers. It judged by the decoded record, so a guard passed over an enum constant that the program did not know, such as a customs hold. A field with unknown parts is now compared as it is stored. `VersionsTest.aGuardDoesNotPassOverAnUnknownConstant` failed before.
A second tester repeated those cases on a real server, and all were right. In 300 races of four connections for a missing field, each had one winner. Two true guards failed together if one field had unknown parts and the other was missing. That has been mended, and passed when it was run again.
