# Tests changed for `hawser top` and quotas

| Test | Before | Now | Why |
|---|---|---|---|
| The drill's `mistakes.sh` | It looked for the table of slowest subscribers, though none of its subscribers is slow | It looks for their lags in `status --json`, and for the contended key in `top` | `status` no longer lists healthy subscribers |
