# Many denials of one id freeze a group

Reports: X6 S5. Harm: security. State: fixed.

**Found by** the reviewer of security, and by the reviewer of the store.

**How it showed.** A writer sent small attempts under one id, each of which a guard denied. The group stood still for seconds, and again after a restart.

**Cause.** Each attempt decoded every earlier verdict on its id.

**Fix.** The latest denial of a sender stands for all its earlier attempts, which have lost anyway. So a look-up needs only a few verdicts, and for an id with over 32 the ledger keeps those at hand. That digest is no part of the state, and changes no answer.

**Cost.** A late copy of an old attempt is denied as `ABANDONED`, and not for its first reason. No format changes.

**Test.** `LedgerTest.anIdThatIsDeniedWithoutEndCostsNoMoreEachTime`, which ran out of its 20 s before the fix. On a real server, 40,000 denials of one id now took no longer than those of many ids.

**Review.** A second person read the rule for outdated attempts against deposed leaders, prepared attempts, adopters and forgetting, and the digest against a replica without one. Nothing was found.
