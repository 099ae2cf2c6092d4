# A Java live query misses doubts, and keeps old copies alive

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a reviewer of the clients' fixes.

**How it showed.** A query that catches `InDoubtException` went on showing an object that had gone into doubt. Each query also kept the whole snapshot of its last run.

**Cause.** It ran again only for a changed value, or once all of its doubts had ended. Its reads never moved on to a later snapshot.

**Fix.** The rules of the TypeScript client: a doubt that begins or ends on any read outdates the result, and reads that still hold move on.

**Cost.** A query that does not catch the exception has it logged at each doubt on its reads. Its listener is not called, as for any other exception.
It has no result to be given, and null would pass for one. So the guide's sample now catches the exception, and gives a result that says so.

**Test.** `WatchersTest.aLiveQueryRunsAgainWhenAnyDoubtOnItsReadsBeginsOrEnds` and `aLiveQueryKeepsNoOldCopyAlive`, which failed before the fix. `aLiveQueryThatDoesNotCatchADoubtGivesNoResultUntilThatEnds` holds the case of a query that does not catch it.

**Review.** A second person compared 40 live queries on maps, ranges, queues, lists and counters with fresh runs of them, at 4,800 moments while votes were lost and a group went down. Some query showed a doubt at 151 of them. They never differed.
