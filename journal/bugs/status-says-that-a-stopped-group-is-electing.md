# `status` says for ever that a group is electing, when it has no majority

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of operations.

**How it showed.** A dead server was being replaced, and another restarted. The group stopped, as it must. `status` advised checking the network, and named neither the dead server nor `force-rejoin`.

**Cause.** It counted all replicas that had not restarted against the wanted voters. One of those was the newcomer, which had no vote yet, or was one of four voters.

**Fix.** Each replica reports the voters by its newest entry, and `status` goes by those of the best log that may vote.

**Cost.** A replica's report between servers has one more list.

**Test.** `RemovingAServerTest.aGroupThatStopsDuringTheMoveIsNotSaidToBeElecting`, three cases of which failed before the fix.

**Review.** A tester repeated the reproduction on real servers at two moments of the move. Both times `status` named the dead server and `force-rejoin`.
