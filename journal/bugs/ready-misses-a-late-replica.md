# `/ready` misses a replica that is behind because of its network

Reports: K45. Harm: broken promise. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** In the simulation, all messages to one server were made later and later. It still said that it was ready while it lacked what had been committed 7 s before.

**Cause.** A replica compared what it had applied with what it had heard to be committed, and that news came by the same slow way.

**Fix.** Twice a second a store asks its groups' leaders how far they have committed. It is ready only while it has applied the answer to a question of the last 5.5 s, by its own ticks.
containers.md now also says that a cluster of three that has lost two servers needs both.

**Cost.** Two more small messages a second in each direction between a store and each of its leaders' servers, and two more kinds of message between servers. A server can be ready up to half a second later after an outage.

**Test.** `ReadinessTest.aServerThatHearsEverythingSecondsLateIsNotReadyUntilThatEnds`, which failed before the fix.

**Review.** A second person found two more ways to be ready while far behind, and mended both. A server whose store's loop hung while it led stayed ready for as long as that lasted, as its last status still said that it led. And a server that woke from a long pause was ready at once, as it counted only its own ticks.
Now a leader counts only by a new status, missed ticks count, and a leader that wakes is doubted for 5 s in the same term. So a sole voter is unready for 5 s after a pause of that length.
The stories are `ReadinessTest.aServerIsNotReadyWhileTheLoopOfAGroupThatItLedHangs` and `aServerThatWakesFromALongPauseIsNotReadyUntilItHasCaughtUp`, which both failed.
