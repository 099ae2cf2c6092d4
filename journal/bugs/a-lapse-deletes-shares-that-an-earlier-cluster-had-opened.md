# After a recovery or a restore, a lapse can delete shares that had been opened

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester who read the lapse of abandoned imports, before that was released.

**How it showed.** In the simulation, a recovered cluster deleted a share that its directory had as closed. A recovery may have lost the opening from every copy of the directory, while the share's group has applications' commits. And a restore of a moment between an import's last notes opens some of its shares, so the rest would lapse. Neither of those two was run.

**Cause.** The lapse took "closed" for proof that no application has used a share. That holds only in the cluster that created it.

**Fix.** No share of an import lapses if one of them comes from an earlier cluster. Its generation tells that, as it is below the cluster's start time.

**Cost.** After a restore or a recovery, an operator must run such an import again, or reopen or discard its shares, as in 0.6.0. `hawser status` names them.

**Test.** `ClosedSharesTest.noShareLapsesThatARecoveryHasFoundClosed` in the simulation.
