# A lost group stops the history, the past and the feeds of all other groups' shares

Reports: K27. Harm: broken promise. State: open.

**Found by** a tester of several groups.

**How it showed.** One of three groups was lost. A share that had always been in another still took commits. But its `history`, `snapshotAt` and feed failed at their deadlines.

**Cause.** A gateway asks every data group for each page, and for the present, whatever the pattern.

**What is left to try.** A page could leave out a group that has never had a share of its pattern. Three things stand in the way. The directory does not record where a share has been, nor the deleted shares of a pattern. A share may be created in the group that is left out, so the page's end must be told to the keepers before the shares are listed. And a position names the last commit of any group, by which a rollback is noticed.

A second reading of the code, with nothing built, found no small cure that is safe.

- A share's entry proves that it was never in a group only while it has moved at most once, and splits move shares by themselves.
- The chronicle names the last 4,096 creations and deletions, but not their groups, and it dates a deletion by its beginning. So it cannot show that a deleted share has no commit in the lost group after a position.
- A position can already say that its last commit is unknown. But such a position agrees with any history, so a consumer that stored one would read on past a rollback in silence. Naming only the pattern's last commit needs a new kind of position, which applications store.
- A watch and a new consumer also ask every leader for the present, and group 1 keeps all consumers.

So the cure changes both the directory's format and that of positions.

**Test.** `HistoryBesideALostGroupTest.andWhileAnotherGroupIsLost` is expected to fail.

**For users.** While any data group is down, the history, the past, feeds, HTTP watches and Python's copies stand still, also for shares of healthy groups.
