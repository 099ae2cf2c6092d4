# A backup from just after a closed share's creation restores it empty and open

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the author of closed shares.

**How it showed.** If a backup's moment fell between an import's creation of a share and its first write, the restored share was empty and open, and not closed.

**Cause.** The directory knows that a share is closed, and a backup knew it only from the share's note, which is a later commit.

**Fix.** A backup has a closed share only from its first commit. The same import then simply creates it. A backup learns of unwritten shares in three ways, and each leaves such a share out:

- The gateway's answer `Present` says which of the listed shares are closed. It comes from one reading of the directory, and a share is opened only after its note, so a share that is listed as open has its note by the answer's time.
- In the chronicle, a closed share comes and goes at one date. Those events count only for unwritten shares. The log after a later base repeats them, so they are ignored for a share that the base has, which may have been emptied.
- A cut in memory asks for the closed shares before it opens any.

**Other options.** Asking the directory after the cut is no cure: the share may have been opened by then. To restore the share closed, its filler would have to be in the listing, the chronicle, the logs and the manifest, which needs new formats of the directory and of backups, only to keep a share with nothing in it. Leaving the creation out of the chronicle would put the share in doubt, and have earlier moments refused.

**Cost.** No stored format changes. A closed share takes two of the chronicle's 4,096 events.

**A session from before the switch.** A backup that had connected before the switch to version 11 heard of it only at its gateway's next tick, and until then no answer could say that a share is closed. A gateway now tells of the switch ahead of any answer (`SessionsTest.itHearsOfTheSwitchNoLaterThanWithItsNextAnswer`).

**A share that an operator writes before its first note** was still restored open. Since format 6, a backup [says which shares are closed](../decisions/cli/closed-shares-in-backups.md), and such a share comes back closed (`ForgedNotesTest.aClosedShareThatHasAnOperatorsWriteAndNoNoteIsRestoredClosed`).

**Test.** `ClosedSharesTest.aClosedShareThatHasNoNoteYetIsNotRestored`, `ContinuousBackupTest.noMomentHasAClosedShareBeforeItsFirstNote` and `ExactMomentsTest.aShareThatWasCreatedClosedAndHasBeenEmptiedIsKept`. The first replaces an expected failure, which demanded that the share come back closed.
