# After a lossy recovery, `history` hides the changes before it

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the testers of the operator's tools.

**How it showed.** `history` said that a key had no changes, though `--since cluster:1` printed four.

**Cause.** Without `since`, a search began after the last gap. Times of day were sought only there too.

**Fix.** A search begins at the start of the history, gives what survived, and fails at the gap. It is refused if it ends before that start. Times of day are also found before a gap.

**Cost.** While the gap is retained, the changes after it need a `since`.

**Test.** `WholeHistoryTest.whatSurvivedALossyRecoveryIsStillPartOfTheHistory`.
