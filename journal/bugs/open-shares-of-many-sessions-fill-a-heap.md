# The open shares of many sessions are in no account

Reports: none. Harm: crash. State: fixed.

**Found by** a developer who looked for siblings of [another bug](a-resting-packet-is-in-no-account.md).

**How it showed.** A reader opened the same 4,000 empty shares in one session after another. Each took 0.55 MB of a server of 512 MB, which had 240 MB live after 400 of them. The run was ended there.

**Cause.** The copies of shares were counted, but not what each session keeps about each of its shares.

**Fix.** Beyond its first 64, a session's shares count against its identity, in a budget of what the data leaves of the heap (`RoomForShares`). An open that does not fit is refused as overloaded, and a hello is sent elsewhere. An operator's session is exempt, so that a backup works on a full server.

**Cost.** One identity can hold about 2 million shares in all its sessions for each GB of an empty heap, and 350,000 in a full one. A session keeps the room for the most that it has held. No format changes.

**Test.** `LimitsTest.anIdentityCannotFillAHeapByOpeningManySharesInManySessions`. On the real server that reader is now turned away before its 300th session, with 165 MB live.

**Review.** A tester filled one identity's room on a real server of 256 MB, with 103 sessions of 4,000 shares. A session with 64 shares, another identity and a backup of 12,001 shares were still served. Once the sessions had ended, as many fitted again. A full heap was not tried.
