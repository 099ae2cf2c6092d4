# Tests changed when bursts were let through again

[The rule](../decisions/client/a-burst-only-waits.md) refuses less than the last.

| Test | Change | As strict? |
|---|---|---|
| `HotKeyBacklogTest.aBurstOnlyWaits` | The burst has six times the usual rate again, as in 0.5.0, and not four | Stricter |
| `HotKeyBacklogTest.aBurstThatNeedsNearlyAWholeDeadline…` | Deleted. It had that same burst, and allowed one refusal in a hundred | The row above allows none |
