# After the upgrade, no update matches a record that 0.2.0 had put over a plain value

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** A map's values had changed from strings to records under 0.2.0. After backup and restore, every `update` of such a key was aborted as `GUARD_FAILED`, even one without a guard.

**Cause.** 0.2.0 left the old value beside the record's fields. An update now expects that there is no plain value.

**Fix.** A restore of one of that release's backups leaves out a plain value that has other fields beside it. Only an overwritten value can be there.

**Cost.** A program that still read such a key as a string got the overwritten value, and now gets an error.

**Test.** `BackupFileTest.aRecordThatTheLastReleasePutOverAPlainValueIsRidOfThatValue`, which failed before.
