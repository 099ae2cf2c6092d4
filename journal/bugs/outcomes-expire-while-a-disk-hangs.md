# Outcomes expire while a hung disk keeps a group down

Reports: none. Harm: broken promise. State: open.

**Found by** the tester of disks and outcomes.

**How it showed.** A sole replica's disk hung for longer than outcomes are kept. An id from just before was unknown throughout, and then expired at once.

**Cause.** A group counted as up while its leader announced itself, which a leader that can commit nothing still does.

**Test.** `OutcomesInAnOutageTest.anIdResolvesOnceAHungDiskIsBack` is expected to fail.

**For users.** If hung disks keep one of several groups down for over an hour, ids from before that resolve as expired.
