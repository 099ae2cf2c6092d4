# Planned changes fail transactions on busy cores

Reports: K36. Harm: broken promise. State: open.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** Drills on five cores failed thousands of transactions, and growth under load failed 356 writes. In the simulation, 203 calls failed when leads went to a new store that was short of processor time.

**Cause.** A lead goes to any server that has kept up with the log for 2 s, and is taken away only after it has been slow for a while.

**Fix.** Not tried yet.

**Cost.** None yet.

**Test.** `BackToNormalTest.aNewStoreThatIsShortOfProcessorTimeIsGivenNoLeadThatFailsCalls` is expected to fail.

**For users.** Adding, draining or restarting servers can fail transactions if the machines have no processor time to spare.
