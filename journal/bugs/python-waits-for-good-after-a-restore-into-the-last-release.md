# Python waited for good after a restore into 0.6.0

Reports: none. Harm: hang. State: fixed.

**Found by** a tester, as a lead, which a developer reproduced on real servers.

**How it showed.** A cluster of 0.6.0 took the place of the one that a connection was watching. The connection did not end, as it should, but called each answer a proxy's, and its copy stood still.

**Cause.** Only a tagged refusal of the watch's position is a verdict, and a gateway of 0.6.0 tags nothing.

**Fix.** After an untagged 400, the connection asks for a new watch, of which it reads only the first position. If that is of another history, it ends. It applies nothing of that watch, so its copy cannot go backwards.

**Cost.** Each such 400 costs a download, unless the proxy refuses that too.

**Test.** `test_another_cluster_of_the_last_release_ends_the_connection_too` in `test_faults.py`. On real servers the connection waited before the fix, and ended after it. The test itself was not run without the fix.
