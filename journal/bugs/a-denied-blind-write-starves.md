# A blind write that the leader denied could starve

Reports: 61. Harm: broken promise. State: fixed.

**Found by** a second reading of [the leader's check of plain puts](a-plain-value-replaces-an-unseen-record.md), on three real servers.

**How it showed.** One program overwrote a key with a record some hundred times a second, and another overwrote it with a string. That took up to 441 attempts, where it had taken one. With a read of the key it took two.

**Cause.** A turn holds off only the writers of what it claims to read, as a blind write was thought never to conflict. But the leader denies one that would replace something unseen, and the next snapshot was as old again.

**Fix.** A call that is denied for a conflict on a key which it only writes also claims to read that key in its turn. The write itself stays blind.

**What is left.** A Java client of 0.5.0 asks for the weaker turn. Its put of a plain value can so run until its deadline, while another program keeps putting records under that key. It took up to 217 attempts, and none of 100 calls failed.

**Test.** `UnknownFieldsRaceTest.aBlindWriteThatAStreamOfOthersKeepsDenyingGetsItsTurn`, which took 195 and 148 attempts before.
