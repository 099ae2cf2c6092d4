# A Python connection slips into a restored cluster, and its view goes backwards

Reports: issue 77. Harm: wrong answer. State: fixed.

**Found by** the tester of HTTP and Python. After a restore, the same connection lost its confirmed move, and committed to the new cluster.

**Cause.** It took any refusal of its position for an expired history, and no request named a cluster.

**Fix.** A watch's answer names its cluster, and the package sends that with every request. A gateway answers 421 unless it is that cluster, or was recovered from it without loss. The connection ends once all its addresses have said so, or have said that their history lacks its position.

**Cost.** Two short headers.

**Test.** `test_faults.py`, `test_another_cluster_ends_the_connection_and_gets_no_commit`.
