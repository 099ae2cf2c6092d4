# A restore serves the torn commits that a recovery had closed

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** A recovery with a loss had closed two shares. A backup from before their mending restored them open, with one container in both.

**Cause.** A backup reads as an operator, and had no place for those closures.

**Fix.** The answer `Present` lists them, and it is read before the times, so a share that it no longer lists was mended by then. Bases and logs store the list. A restore brings those shares back [closed](../decisions/cli/closed-shares-in-backups.md), says so, and `hawser reopen` opens them. A moment just after `recover reopen` may still have them closed.

**What is left.** Gateways of 0.6.0 do not list them, and backups of format 5 lack them.

**Cost.** One optional field in `Present`, and one list in format 6.

**Test.** `RecoverTest.oneLostDiskLosesNothingAndTwoCloseTheSharesUntilTheyAreChecked`.
