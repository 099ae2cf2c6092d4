# Reading a choice as its own record stopped all puts of its sealed type

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the Java client.

**How it showed.** After `match.value(Job.Lift.class)`, the process could store no `Job` that it built.

**Cause.** The record's own mapping took `$type` for an unknown field, and so the process for outdated.

**Fix.** A `$type` that names the record is no sign of another version. It still travels with the record that was read.

**Cost.** None.

**Test.** `OwnClassesTest.aChoiceMayBeReadAsItsOwnRecord`.
