# After the upgrade, no update matches a record that 0.2.0 had put over a plain value

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** A map's values had changed from strings to records under 0.2.0. After backup and restore, every `update` of such a key was aborted as `GUARD_FAILED`, even one without a guard.

**Cause.** 0.2.0 left the old value beside the record's fields. An update now expects that there is no plain value.

**Fix.** In both clients, an update of such an object reads its key, and expects that value. TypeScript no longer shows it as a field.
A first fix had the restore drop the value. A tester showed that this lost a string which 0.2.0 had put back afterwards, since it wrote nothing if the string was the same. So the restore keeps every byte again.

**Cost.** Such an update can conflict with a change to another field.

**Test.** `VersionsTest.anUpdateMatchesARecordBesideAPlainValue`, and "a record that 0.2.0 has put beside a plain value" in `collections.test.ts`, which failed before.

**Review.** A tester upgraded from the real 0.2.0, and so found the loss in the first fix. With the present one, all updates of such a record committed in Java, and the string that had been put back was there. The TypeScript half was only read.
