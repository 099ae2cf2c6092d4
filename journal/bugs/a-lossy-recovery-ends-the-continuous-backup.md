# A recovery with a loss ends the continuous backup

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** After `recover --accept-data-loss`, each `backup --follow` on the old folder exited, as its position was from a lost history.

**Cause.** Only an expired position led to a new base. A backup that was running also ended, since the recovered cluster closes its predecessor's clients.

**Fix.** A lost position is a gap too, and the command connects anew when it is shut out. Reading stops at a base that does not begin exactly where the logs end, as a cluster that was rolled back may give the new base an earlier time.

**Test.** `RecoverTest.oneLostDiskLosesNothingAndTwoCloseTheSharesUntilTheyAreChecked` in `cli` runs a backup through both recoveries.
