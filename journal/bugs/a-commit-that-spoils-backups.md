# One commit makes every later backup impossible to restore

Reports: X4 S3. Harm: lost data. State: fixed.

**Found by** the reviewer of security, and by the reviewer of the store.

**How it showed.** A writer sent a `Place`, and a patch of 1 MB on the key that the place makes. The stored object was above the limit. `backup` and `restore --check` passed, and `restore` failed every time.

**Cause.** `Growth` counted places and appends as writing only their own keys. A rehearsal is no cure for appends, which get other keys in it than in the commit: that could also hide a large object from a patch. The check of a file did not apply the rules of the restore.

**Fix.** If a patch lies in the range of a place or an append of its part, the largest possible result counts, and above the limit the attempt is denied as `OBJECT_TOO_LARGE`. Reading a backup checks every block as the gateway will, and the order of its objects. `backup` checks its file before it gives it its name.

**Cost.** `backup` reads its file once more. A backup of 0.2.0 that already holds such an object fails its check, which names the share.

**Test.** Three stories in `RehearsalTest` (`aPatchCannotTake…`, `anAppendThatLandsElsewhere…`) and `BackupFileTest`. All failed before the fix. The first reproduction now passes.

**Review.** A second person fuzzed a group with 18,000 commits that mixed places, appends and patches near the limit, under overlapping prefixes, with prepared attempts and checkpoints between them. Every stored object kept the rules of the restore. A backup with odd names, long keys, objects of 1 MB and 300,000 tiny ones showed [another way to a backup that does not restore](a-long-name-spoils-the-restore.md), and restores since that was mended.
