# Just after a split, `revoke` reports success, and the far side serves on

Reports: none. Harm: security. State: fixed.

**Found by** the tester of the fixes to security and leases.

**How it showed.** The order came 0.2 s after a cut that had left a group's leader with the directory, and its two followers with a gateway. The subject committed there 8 s later.

**Cause.** `Reach` took any replica that called itself leader for its whole group.

**Fix.** A group counts only if too few of its replicas lack the order to elect a leader.

**Test.** `RevocationsTest.norOnTheWordOfALeaderThatHasJustLostItsMajority`.
