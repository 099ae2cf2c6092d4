# A backup with 4,096 revocations cannot be restored

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester, as a lead.

**How it showed.** A cluster with 4,096 revocations refused `revoke --all`. A restore gives that order last, so it needed `--keep-tokens`. One revocation that an operator had repeated before the restore would have stopped it even so.

**Cause.** Those orders counted against the limit like any other.

**Fix.** The steps of a restore, and the one order against all tokens, pass the limit. A list that is over it can still be changed, and grows no further.

**Cost.** One more kind of command in version 12, so that old logs are replayed as they ran.

**Test.** The simulation's `RevocationLimitTest`, which failed without the fix.
