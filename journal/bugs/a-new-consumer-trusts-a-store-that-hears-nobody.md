# A new consumer starts after the hole of a store that hears no other

Reports: K2. Harm: wrong answer. State: fixed.

**Found by** the simulation, in seed 53020151.

**How it showed.** The feed lacked the first second's commits, with no error.

**Cause.** Server 2 had just come back from a cut, caught up by a checkpoint, and still took the others for dead. With nobody to ask, it called its hole final. Server 1 said that it was still fetching. The gateway concluded that server 2 had finished and so had all there is, and counted both towards its majority.

**Fix.** Stores say only what they have, and the gateway puts [the stores' coverage](../decisions/store/where-the-history-is-whole.md) together.

**Cost.** A new consumer is refused as unavailable if the holders that answer have a hole between them, and another holder is down.

**A wrong guess.** A disk filled up just before the failure, but only after the consumer had been created.

**Test.** `WholeHistoryTest.aNewConsumerDoesNotStartOnTheWordOfAStoreThatHearsNoOther`.
