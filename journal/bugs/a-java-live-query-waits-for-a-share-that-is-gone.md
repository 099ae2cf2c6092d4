# A Java live query goes on showing a share as unavailable after it is closed or deleted

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the clients, by reading.

**How it showed.** A query caught `ShareUnavailableException`, and showed that the share would be back. The share was then closed or deleted, and the query did not run again.

**Cause.** It noted only whether a share was held. A read also tells one that is unavailable from one that is not open.

**Fix.** It notes which of the three it was, as the TypeScript client does.

**Cost.** None.

**Test.** `SharesAsideTest.aLiveQueryLearnsThatAnUnavailableShareWasClosed` and `andThatOneWasDeleted`, which failed before the fix.

**Review.** A tester paused a share's only server, once for each case. The query ran again when the share was closed, when it was deleted, and when it came back. A client from before the fix went on showing the closed share as unavailable.
