# Tests changed for `hawser top` and quotas

| Test | Before | Now | Why |
|---|---|---|---|
| `RequestsInEveryStateTest`, state `FULL` | A lease had to fail | It must work, and `QuotasTest` checks the limits of the reserve | Leases go on in a full cluster |
| The drill's `mistakes.sh` | It looked for the table of slowest subscribers, though none of its subscribers is slow | It looks for their lags in `status --json`, and for the contended key in `top` | `status` no longer lists healthy subscribers |
