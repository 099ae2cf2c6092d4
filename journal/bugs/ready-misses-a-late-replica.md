# `/ready` misses a replica that is behind because of its network

Reports: K45. Harm: broken promise. State: fixed.

**How it showed.** In the simulation, all messages to one server were made later and later. It still said that it was ready while it lacked what had been committed 7 s before.

**Cause.** A replica compared what it had applied with what it had heard to be committed, and that news came by the same slow way.

**Fix.** Twice a second a store asks its groups' leaders how far they have committed. It is ready only while it has applied the answer to a question of the last 5.5 s, by its own ticks.
containers.md now also says that a cluster of three that has lost two servers needs both.

**Cost.** Two more small messages a second in each direction between a store and each of its leaders' servers, and two more kinds of message between servers. A server can be ready up to half a second later after an outage.

**Test.** `ReadinessTest.aServerThatHearsEverythingSecondsLateIsNotReadyUntilThatEnds`, which failed before the fix.
