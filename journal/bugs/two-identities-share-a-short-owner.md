# Two identities can share the short owner of ids from 0.3.0

Reports: K37. Harm: security. State: open.

**Found by** a review of the journal.

**How it showed.** Two identities whose hashes agree in 31 bits can use and resolve each other's ids from before 0.4.0. A client of one's own making can use both its numbers, and so take two of a leader's rations.

**Cause.** `Identity.owns` accepts the first 31 bits of the number, [which is all that 0.3.0 put into an id](../owners-of-ids.md).

**What we tried first.** Deleting the short form breaks a promise: on the folders of 0.3.0, ids resolve as before, and stored ones can be used. `SavedFoldersTest` holds that.

**What is left.** The directory could record the cluster's time at its switch to version 9, and a short owner count only in ids that were born before. A new cluster would then have none, and an old one none after a day. Within that day, nothing in an id tells the two identities apart.

**Test.** `AccessTest.anIdWithAShortOwnerThatIsBornNowBelongsToNobody` is expected to fail.

**For users.** Two identities whose hashes agree in 31 bits can reach each other's transaction ids from 0.3.0, and a forged client can take two rations of a leader.
