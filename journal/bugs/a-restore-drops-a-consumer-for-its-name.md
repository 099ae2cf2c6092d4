# A restore leaves out an application's consumer that is named like a backup's

Reports: a-restore-drops-a-consumer-named-like-a-backup. Harm: wrong answer. State: fixed.

**Found by** a reading of the code, and by the tester of the operator's tools.

**How it showed.** The consumer `backup/20270109` was missing from the restored cluster, so it started anew and was not told of the gap.

**Cause.** A restore leaves out the consumers of continuous backups, which were named `backup/` and eight hexadecimal digits. A date has that form too.

**Fix.** They are named `hawser.continuous-backup/ID`, and only those are left out. A continuous backup removes the consumer that its folder had under the former name.

**Cost.** An older backup does not say whose `backup/ID` is, so that is restored, and `status` lists it until it is removed.

**Test.** The test of revocations and consumers in `ContinuousBackupTest`, which failed before the fix.
