# A restore that has finished is told to make a new cluster

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the operator's tools, by reading.

**How it showed.** If the answer to its last order is lost, `hawser restore` fails though the cluster is whole and open. The documents say to run it again, and that run advised making a new cluster.

**Cause.** One refusal served both for a cluster that has other data and for one that this very backup has filled.

**Fix.** The directory remembers its backup, so the second case has a refusal of its own, which says that the restore has finished. The run still fails, as an operator who wants to undo later commits must not be told that this has been done.

**Cost.** None.

**Test.** `DirectoryTest.aRestoreThatIsRunAgainAfterItsEndIsToldThatItHasFinished`.

**Review.** A tester ran a finished restore again on a real server, at once and after further commits and a restart. Both runs failed with the new words, and backups from before and after the second had the same contents. Another backup of the same data got the old refusal. No answer was really lost.
