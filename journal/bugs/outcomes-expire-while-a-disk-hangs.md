# Outcomes expire while a hung disk keeps a group down

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of disks and outcomes.

**How it showed.** A sole replica's disk hung for longer than outcomes are kept. An id from just before was unknown throughout, and then expired at once.

**Cause.** A group counted as up while its leader announced itself, which a leader that can commit nothing still does.

**Fix.** A group counts as up only while the index in its announcements has advanced within two seconds. Even an idle group has a batch each second. A split goes by the same rule.

**Cost.** Up to two seconds of each hang still count. Outcomes are kept a little longer while a group's batches take over two seconds.

**Test.** `OutcomesInAnOutageTest.anIdResolvesOnceAHungDiskIsBack` failed before the fix.
