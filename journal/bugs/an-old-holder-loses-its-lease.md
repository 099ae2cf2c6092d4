# A holder with a client of 0.4.0 lost its lease when it changed its value

Reports: none. Harm: broken promise. State: fixed.

**Found by** the review of [an earlier fix](a-write-after-a-look-at-the-note-is-deleted-with-the-lease.md), which had made it an upgrade step.

**How it showed.** A program of 0.4.0 called `tryAcquire` again, as `usePresence` does. It was fenced, and its entry stayed for ever.

**Cause.** The leader knows a holder by a guard on the note's token. A client of 0.4.0 only reads the note, and so does a rival whose `tryAcquire` has failed.

**Fix.** A gateway's session knows which tokens its process has put or keeps alive. For such a client it looks the note up, and adds the guard if the token is one of those (`LeaseProofs`).

- The guard does not enter the attempt's digest, and fails only if the read is stale. So copies with and without it are one attempt with one vote.
- A shortcut hears of no lease. It refuses such an attempt, and both clients then send it by their main session.
- A resumed session may not have heard of the token yet. It does not guess. The attempt waits for the word, or until the session is half a time to live old, and is refused after 8 s.
- Gateways of 0.4.0 add nothing. So until the cluster has switched to version 9, a leader takes a reader of the note for the holder. Leaders of 0.4.0, which may be elected until then, spare no rival's write at all.

To have the leader remember who wrote the note was not built. It would know nothing of leases from before the upgrade.

**Cost.** Such a write takes one more round trip to the leader, and a rival's takes 0.2 s more. TypeScript of 0.4.0 speaks of a lease to a new gateway only when that is due. So with a time to live of over half a minute, a change soon after a reconnect [can be refused](an-old-client-cannot-write-a-leased-entry-after-a-reconnect.md), with the lease intact.
A process of 0.4.0 that reads its own lease's note and writes the entry counts as the holder, whichever of its `Lease` objects it used. The two send the same bytes. No format has changed.

**Test.** `LeaseTest.aHolderOfTheLastReleaseKeepsItWhenItChangesItsValue` fails without the fix. `aRivalOfTheLastReleaseKeepsWhatItWritesAfterALook` holds the other side.
