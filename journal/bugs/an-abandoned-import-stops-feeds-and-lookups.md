# One abandoned import stops feeds, lookups and exports for good

Reports: none. Harm: hang. State: fixed.

**Found by** a review of the known issues.

**How it showed.** An import was killed and forgotten. Every feed, lookup, export and Python copy whose pattern covered one of its shares waited until somebody ran `hawser discard`.

**Cause.** Readers must wait for a closed share, and nothing ever ended that state.

**Fix.** The directory discards an import's closed shares five minutes after its last session has ended. [The decision](../decisions/cli/closed-shares.md#abandoned-imports) has the options. A restore's shares still wait for their operator, and `status` names them.

**Cost.** Those readers still wait for the five minutes. A later run fills the shares from the start. A running import logs one command in the directory every 30 s, and one that has both new shares and shares in use makes one more commit.

**Test.** `ClosedSharesTest.anImportsSharesLapseOnlyOnceItIsGoneAndNoFeedHasTheirCommits` in the simulation, `ClosedSharesTest.noShareOpensIfAnotherOfItsImportHasBeenDiscarded`, and `ImporterTest.newSharesThatAreDeletedAfterTheCommitToThoseInUseComeBackOnlyIfAskedFor`.
