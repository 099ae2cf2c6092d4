# Just after a restart, a duplicate passes a unique index if one of its shares was moved into the group

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the record.

**How it showed.** A duplicate that waited in a gateway committed in 4 of 27 quick restarts with one replica, and in 1 of 32 with three.

**Cause.** A starting replica builds its indexes before it replays its log. Only the next tick added a share that the replay had brought, and until then the index passed for whole.

**Fix.** The indexes follow each batch that changes the place of a share. That also covers merges, and a follower that leads as soon as it has caught up.

**What we tried first.** A story with 80 restarts in the simulation never hit the window, so the test drives the indexer by hand.

**Test.** `MovesTest.anIndexIsNotWholeWithoutAShareThatHasJustArrived`.
