# A share with a long name makes its backup impossible to restore

Reports: none. Harm: lost data. State: fixed.

**Found by** a reviewer of the fixes for backups.

**How it showed.** A cluster had a share whose name was 200 letters long. `backup` passed, and `restore` failed with "a share's name has 1 to 200 bytes". Any name of more than 189 characters would do, and a somewhat shorter one if the share has a generation.

**Cause.** A fix for another bug made gateways refuse long names before all else. But a restore asks for each share by its name with a prefix and the generation around it, and those counted too.

**Fix.** That first check leaves room for them. The name inside is checked as before.

**Cost.** None. The backups were sound, and restore now.

**Test.** `BackupTest.aShareWithTheLongestNameIsRestored`, which failed before the fix.

**Review.** A second person checked by reading that the longer names which the gateway now lets through cannot become the names of shares.
