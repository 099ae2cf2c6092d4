# A further `revoke --all` lets revoked tokens in again

Reports: none. Harm: security. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** After `revoke --all`, one with an earlier `--issued-before` exited with 0, and a refused token committed again.

**Cause.** A cluster has one such order, and a new one replaced it whatever its time.

**Fix.** The gateway keeps the order with the later time, and only `never` lifts it. If the two spare different tokens, it refuses the new one: our first fix joined them, and a tester found that this locked the first operator out. The order's ticket lapses if another has come between, so the directory's command is unchanged.

**Cost.** None.

**Test.** `AccessChangesTest.revokingAllTokensOfAnEarlierTimeLetsNoneBackIn` and `norDoesItLockOutTheOperatorWhomTheLastOrderSpared`.
