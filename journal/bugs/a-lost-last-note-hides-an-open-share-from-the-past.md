# An open share is missing from every snapshot of the past, if a recovery has lost its import's last note

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester who read the code, before it was released.

**How it showed.** A test opened a share whose note still named its filler, as such a recovery would leave it. `snapshotAt` called it unavailable at every moment.

**Cause.** It went by the note alone.

**Fix.** An application can copy only an open share, and the opening changes the note. So a note counts only if it has changed since the moment.

**Cost.** None.

**Test.** `ClosedSharesTest.anOpenShareWhoseNoteStillNamesItsFillerIsInSnapshotsOfThePast` of the commands.
