# The status said that all was well of a disk too slow to commit on

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the gateways.

**How it showed.** Each sync of a follower took 1.5 s. All probes passed, and the restart of the other follower ended six calls as unknown.

**Cause.** Only a single stall of 5 s counted.

**Fix.** A disk is slow once the log's loop has three times been stuck for about a second, and until it has not been for 3 s. The status names it, and the server fails `/ready`. It still serves clients.

**Cost.** A disk that is so busy that its syncs keep taking a second holds up a rolling restart.

**Test.** `AllIsWellTest.aDiskWhoseSyncsAreSlowIsNamedAllTheWhile` and `twoStallsOfADiskAreNoProblem`.
