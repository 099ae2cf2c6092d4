# A lease that is closed during a move or a change of leader keeps its key

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of several groups.

**How it showed.** Of 150 leases of an hour that were closed during a move or a restart, six to eight stayed. So did leases that were closed during a reconnect, or during their own acquire.

**Cause.** The end was one unconfirmed message, which the leader remembered for one tick unless it already had the note.

**Fix.** Servers remember a close for at least a minute, and [tell each leader](../decisions/store/leases.md#who-counts-silence) that asks. Both clients fetch the note a second after a close, and repeat the message until the note has gone.

**Cost.** Each close takes one fetch. A connection that is closed while it has no gateway can tell nobody, so its leases run out as a dead holder's do.

**Test.** `LeaseTest.closingEndsItAlsoDuring` and, in `leases.test.ts`, "a lease ends though its close was lost with the link" failed before the fix. `LeasesUnderFaultsTest` closes a lease amid each fault.
