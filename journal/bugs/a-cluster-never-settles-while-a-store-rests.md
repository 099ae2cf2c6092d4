# `status` never says that the cluster has settled while a stalling store rests

Reports: none. Harm: hang. State: fixed.

**Found by** `LeaderKilledTest`, on a machine that withheld a third of its time.

**How it showed.** Every lead was where the planner wanted it, and nothing had moved for 21 s, but `settled` stayed false. `status --wait` would have waited for up to ten minutes.

**Cause.** The server that makes the status asked the planner with its own list of slow stores. Only stores judge stalls, so a gateway saw a store that led nothing, and expected it to be given leads. A store that had restarted had another list too. The leads also [moved too often](../decisions/host/stalling-leaders.md#when-all-hosts-are-bad).

**Fix.** Each server reports its list, and the status goes by that of the directory's leader, which makes the moves.

**Cost.** None.

**Test.** `StarvedClusterTest.theClusterSettlesWhileAStoreRests`.
