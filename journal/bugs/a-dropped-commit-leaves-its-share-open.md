# A recovery drops a confirmed commit from a share that it calls sound

Reports: a review, and a story. Harm: lost data. State: fixed.

**Found by** reading which shares a recovery closes. Three power cuts on real processes missed the moment, and so did the random recoveries.

**How it showed.** A commit across two groups was confirmed. One group was lost, and the other had only prepared it. The report named the transaction's id as dropped, but not the sound group's share, which served at once without the write.

**Cause.** The votes alone commit an attempt, so its caller may hear before any group has logged the decision. The report named only the shares of groups that may lack entries.

**Fix.** The shares that a dropped attempt would have written are named and closed too. That may close a share for an attempt which never committed, but nothing that survives can tell.

**Test.** `RecoverTest.aConfirmedCommitThatIsDroppedClosesItsShareInTheSoundGroupToo`.
