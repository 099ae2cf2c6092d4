# A sole server spoils its damaged folder

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of disks and outcomes.

**How it showed.** A server with the only replicas was started once without its `wal-*` files. It began a new log and marked its groups as incomplete, so it stayed stopped when the files were back. The same happened without `log-extent`.

**Cause.** It learned only from the log that a replica is the only one. And two of the three kinds of damage each had a refusal of their own, while a bad `log-extent` had none.

**Fix.** The saved directory also says which groups have their only replica here. One check, before the log's first write, refuses every kind of damage. Its message says to put the files back, or else to recover.

**Cost.** None. Such a server never served before either.

**Test.** `DataFolderTest.aSoleServerThatLacksFilesOfItsLogIsRefusedUnchangedAndServesOnceTheyAreBack`, whose five cases failed before.
