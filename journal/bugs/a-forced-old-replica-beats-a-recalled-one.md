# A forced old replica takes its group back from the server that it was drained to

Reports: none. Harm: lost data. State: open.

**Found by** a tester of the fix for [a drain that a force has lost](a-forced-directory-forgets-a-drain.md).

**How it showed.** With one replica, a group was drained from server 3 to server 2. Server 3 was put back from an older copy, forced alone, and cut off. The directory was put back and forced too, learned of the drain, and server 2 confirmed commits. When server 3 returned it led the group, and a count fell from 302 to 1. Server 2's replica stopped, and kept its files.

**Cause.** Server 3's forced term is the higher. By reading, `GroupEntry.placedAs` counts it as leaving, so it is not stopped for commits that the floor does not cover, and a replica that already leads is never stopped.

**Fix.** None was tried. A replica that the directory does not name, and that has been forced since the group's floor, could stop before it reaches any other.
That other fix opened this case, as the group used to stay unavailable. It stays, because the bug that it mends takes only one old disk, and had the only copies destroyed.

**Cost.** None.

**Test.** `RivalOfARecalledDrainTest` is expected to fail.

**For users.** If a drained server is put back from an older copy and forced by itself, and the directory is put back and forced apart from it, that server can take its old group back when it returns and undo commits that were confirmed meanwhile, so empty such a server before it meets the others.
