# Tests changed for `hawser top`, quotas and the collections of feeds

| Test | Before | Now | Why |
|---|---|---|---|
| `RequestsInEveryStateTest`, state `FULL` | A lease had to fail | It must work, and `QuotasTest` checks the limits of the reserve | Leases go on in a full cluster |
| The drill's `mistakes.sh` | It looked for the table of slowest subscribers, though none of its subscribers is slow | It looks for their lags in `status --json`, and for the contended key in `top` | `status` no longer lists healthy subscribers |
| The simulation's `FeedAudit` | It read the feed's default | It names `$leases` too, so `LeaseAudit` judges the same changes as before | Feeds hide those notes by default |
| The drill's `backup.sh` | The load kept its token after the restore | It takes a new one | A restore revokes older tokens |
