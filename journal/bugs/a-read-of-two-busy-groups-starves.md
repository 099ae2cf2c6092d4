# A fetch or a lookup of objects that are busy in two groups never ended

Reports: a review. Harm: broken promise. State: partly fixed.

**Found by** looking for siblings of [the starved fetch of a queue](steady-appends-starve-a-fetch-of-the-queue.md).

**For users.** A `fetch` or `find` of objects that change all the time in two groups can fail as unavailable, if one group's leader gets its questions much later than the other's.

**How it showed.** In the simulation, an object in each of two groups was updated 1,000 times a second, with 3 ms between the servers. A fetch of both, and a lookup that found both, failed at the deadline.

**Cause.** A leader keeps no old versions, so its answer holds from the last write to the group's last time. If every batch writes the object, that is a few microseconds. Two such answers had no time in common, however often they were asked for.

**Fix.** An answer to a repeated question holds through the time that its leader can pledge, which is the stamp of its next batch. Views rest on the same pledge. So the answers of leaders that are asked at about the same moment overlap. No format changes, and older clients gain too.

**What is left.** If one question always arrives several batches later than the other, the answers still never overlap. Closing that takes old versions at the leader, or a pause for the writers. A transaction can read such objects, as it gets a turn.

**Cost.** None was measured.

**Test.** `ReadingBusyGroupsTest.aFetchEnds` and `soDoesALookup` failed before the fix. `alsoIfOneLeaderAlwaysGetsItsQuestionLate` is expected to fail.
