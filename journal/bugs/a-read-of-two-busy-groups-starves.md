# A fetch or a lookup of objects that are busy in two groups never ended

Reports: a review. Harm: broken promise. State: fixed.

**Found by** looking for siblings of [the starved fetch of a queue](steady-appends-starve-a-fetch-of-the-queue.md).

**How it showed.** In the simulation, an object in each of two groups was updated 1,000 times a second, with 3 ms between the servers. A fetch of both, and a lookup that found both, failed at the deadline.

**Cause.** A leader keeps no old versions, so its answer holds from the last write to the group's last time. If every batch writes the object, that is a few microseconds. Two such answers had no time in common, however often they were asked for.

**Fix.** An answer to a repeated question holds through the time that its leader can pledge, which is the stamp of its next batch. Views rest on the same pledge. So the answers of leaders that are asked at about the same moment overlap. No format changes, and older clients gain too.

**Second fix.** If one question always arrived several batches later than the other, the answers still never overlapped. We had thought that closing this takes old versions at the leader, or a pause for the writers. It takes neither.

Once a repeat has failed too, the reader names a time that still lies ahead, by one and a half times as much as the last answer was late (`Appointment`). Each leader keeps its question until then. The first batch that is stamped so late takes no new attempts, and the read runs right after it.
No bytes change. But an earlier leader would set its clock by such a time, so gateways pass it on only from version 10.

**Cost.** An appointment is up to 1.8 s ahead, which is about when a late group counts as out of reach. It costs each group two small batches, and its writers no wait. A large fetch of several shares that is repeated for other reasons waits for appointments in vain.

**Test.** `ReadingBusyGroupsTest.aFetchEnds` and `soDoesALookup` failed before the first fix, and `alsoIfOneLeaderAlwaysGetsItsQuestionLate` and `soDoesALookupThen` before the second.

**A regression, since fixed.** The tester of this fix fetched 24 busy keys in two shares of one group from TypeScript, with a round trip of 100 ms. All three calls failed at the deadline of 10 s, where they had taken about 8 s. Both clients kept `renewedFor` after a renewal that succeeded, and so took the round trips for further keys for lateness. They now appoint a time only after one that failed. `SmallCallsTest.aFarFetchOfBusyKeysInTwoSharesWaitsForNoAppointmentInVain` failed before that. From reading alone, `Batcher.proposeFrom` may also drop what a full batch leaves in `due`.

**A round trip in vain.** That test later took 9.0 s, where it allows 8.5. Each further busy key cost three round trips, because the try after a whole renewal kept the newest answer even if that renewal had succeeded. Such a try cannot succeed on busy keys. That left time for only two renewals that a write happens to split, and there were four. Both clients now start the tries anew after a success, so a key costs two round trips and the fetch takes 4.9 s. With the needless appointments put back it takes 6.3 s, so the test now counts the appointments too.
