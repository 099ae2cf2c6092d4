# After a power cut, no group serves while one of the directory's stores stays dead

Reports: none. Harm: broken promise. State: open.

**Found by** a tester of several groups.

**How it showed.** Twelve stores held four groups. All lost power, and store 1 stayed dead. No group elected a leader, though eleven stores ran.

**Cause.** The directory is on the stores of group 1. A group whose replicas have all restarted needs all of them, as one that is missing and one on an old disk may have been the majority of a commit. That holds for three stores of five too. With four of five it takes two old disks. And a data replica that has restarted takes its watermark from a fresh read of the directory, so that former voters on old disks cannot form a group.

**What cannot be cured.** A group with only a bare majority of its stores cannot serve after a cold start, as long as any one disk may be old. Let A and B start, with C dead. In one history A and C confirmed a commit that B never got, the client that got the confirmation is gone, and A then came back on a disk from before it. In another, that commit was never made. A and B hold the same bytes in both, so if they serve in the second, they lose a confirmed commit in the first, with just one old disk. Other servers' witnesses do not help, since the commit may have been confirmed before they saved anything of it.
This covers the directory and group 1. It does not cover the groups that have all their stores, which wait only for the directory. For those we know no such argument, so the page stays open.

**What is left to try.** A data group could take its watermark from the copies of the directory that a majority of all stores hold, if a move settled only once such a majority had saved it. That needs a proof for old disks, like that of the keepers, and was not built. Processes also need a gateway that serves without having read the directory since its start.

**Test.** `ColdStartTest.itCanSpareAStoreOfTheDirectory` is expected to fail.

**For users.** After a power cut of all servers, no group serves until all the directory's stores are back, which are the first three, or until `hawser recover` has run.
