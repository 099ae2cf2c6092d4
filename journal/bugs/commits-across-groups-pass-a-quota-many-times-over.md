# A burst of commits took a share to ten times its quota

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of running a cluster.

**How it showed.** Of sixty commits across two groups with 300 KB each, up to twenty passed a quota of 1 MB.

**Cause.** The room was judged by the applied objects alone. Attempts that were prepared, or decided and not yet applied, took none of it.

**Fix.** The leader charges each attempt from its vote until it is aborted or the share shows it. One that fits only without those charges waits, as it would for a mark, so nothing that fits is refused. Only the attempts that an earlier leader has prepared go uncharged.

**Cost.** A commit to a share with a quota makes a few small objects on the leader's thread. Without quotas the leader looks at an empty list.

**Test.** `QuotasTest.aBurstFillsASizeAndNoMore`.
