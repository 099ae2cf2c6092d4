# A lost group stops the history, the past and the feeds of all other groups' shares

Reports: K27. Harm: broken promise. State: open.

**Found by** a tester of several groups.

**How it showed.** One of three groups was lost. A share that had always been in another still took commits. But its `history`, `snapshotAt` and feed failed at their deadlines.

**Cause.** A gateway asks every data group for each page, and for the present, whatever the pattern.

**What is left to try.** A page could leave out a group that has never had a share of its pattern. Three things stand in the way. The directory does not record where a share has been, nor the deleted shares of a pattern. A share may be created in the group that is left out, so the page's end must be told to the keepers before the shares are listed. And a position names the last commit of any group, by which a rollback is noticed.

**Test.** `HistoryBesideALostGroupTest.andWhileAnotherGroupIsLost` is expected to fail.

**For users.** While any data group is down, the history, the past, feeds, HTTP watches and Python's copies stand still, also for shares of healthy groups.
