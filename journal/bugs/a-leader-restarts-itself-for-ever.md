# A leader restarts itself for ever if the library's snapshot falls inside a long command

Reports: R13. Harm: hang. State: fixed.

**Found by** the reviewer of replication.

**How it showed.** In a storm, a group with all servers up committed nothing, and its term rose every second.

**Cause.** The leader's log had two changes of members inside one long command. A new node of the library applies its log up to the last change but one, and so took its snapshot inside that command. The followers then needed a checkpoint from there,
which could not be written before the command was committed. The way out, a new node, took the same snapshot again.

**Fix.** `Nodes` chooses the interval of the library's snapshots so that the first lies beyond every entry that the node starts with.

**Cost.** None.

**Test.** `MovingTest.aColdStartGoesOnThoughMembersChangedInsideALongCommandAcrossTheLibrarysSnapshot`, which failed before the fix. It takes the place of the seed, which tells another story since the messages changed.

**Review.** A second person only ran storms. 4,000 new seeds of each kind of storm ended with a leader and with every replica caught up.
