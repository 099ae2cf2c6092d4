# Python slips into another cluster if its own was not named

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of HTTP and Python, by reading.

**How it showed.** Behind a proxy that drops `Hawser-Request`, a connection committed to another cluster that had taken its cluster's address. And one that had been told no cluster, as before the switch to version 12, took its new copy from the other after a 410, and so went backwards. Without a 410 it did not, since a gateway refuses a foreign position.

**Cause.** It took the cluster's name only from a tagged answer, and compared nothing else.

**Fix.** It takes the name from any watch's answer. It also refuses a copy whose positions are of another history than its last.

**What is left.** Gateways name no cluster before the switch, and a watch learns it within 120 s after. Until then, a commit can reach a restored cluster before the watch has found that out, as in 0.6.0.

**Cost.** One comparison for each event.

**Test.** `test_faults.py`, `test_no_commit_slips_into_another_cluster_behind_a_proxy_that_drops_tags` and the next.
