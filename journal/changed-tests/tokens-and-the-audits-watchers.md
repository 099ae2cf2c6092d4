# `TokensTest`, and the audit's judge of watchers

| Test | Change | Verdict of the second reader |
|---|---|---|
| `TokensTest` | Its setup came to wait for 1.5 s | The wait is gone again, so it is as strict as before |
| The audit's `Watchers` | It no longer excuses a watcher that lagged when a share was deleted | Stricter. It owes every commit after the last view, and takes only a marked catch-up in their place. `DoctoredRecordTest` shows both sides |

For 1.5 s after a start or a cut, a secured gateway takes each new version of the directory as [overdue at once](../bugs/a-restarted-gateway-serves-a-revoked-token.md). That is needed, since those heartbeats may be of any age, and the rule had not changed. The test had passed by the moments at which heartbeats left.

But while the gateway fetched such a version, only its sessions' packets waited, and hellos were sent elsewhere. Now a hello waits too, for a tick at most. Without that, three of the test's five cases fail.
