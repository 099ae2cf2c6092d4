# Removing a sole replica's server can lose history

Reports: the simulation. Harm: lost data. State: fixed.

**Found by** seed 8200119. Seed 211 looked the same, but passed by shifted draws before anyone had traced it.

**How it showed.** With one replica, a consumer got `NotRetainedException` after a server was removed.

**Cause.** The server was cut off before its successor had fetched the history.

**Fix.** A move ends only after that fetch.

**A wrong guess.** Seed 873289 also has one replica, a removal and this error, so we took it for the same bug. But the group that lost history there never moved: [a sync had failed](a-failed-sync-leaves-history-in-the-cache.md).

**Test.** `FeedTest.aSoleReplicaTakesItsHistoryAlongBeforeItsServerMayGo`.
