# Python's connection downloads its shares for ever

Reports: a trial. Harm: hang. State: fixed.

**Found by** a tester who connected the package to a cluster with `history.size = "0m"`, before its release.

**How it showed.** `Hawser(...)` neither returned nor raised, and downloaded the shares again every five seconds. A closed share behind an open one has the same course. With a deadline under five seconds it raised "No gateway has answered", though one had.

**Cause.** Each event of a download renewed the deadline, so that a large copy may take its time. A download that stood still was begun again, and its first events renewed the deadline again.

**Fix.** Only the first two downloads renew it, which allows for one gateway's failure. The error names the three reasons for which a watch stands still.

**Test.** `test_a_download_that_keeps_breaking_off_is_given_up`, which `PythonTest` runs.
