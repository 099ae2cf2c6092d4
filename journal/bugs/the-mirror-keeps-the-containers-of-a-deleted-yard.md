# The PostgreSQL mirror ignores a deleted yard

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the feed and the mirror.

**How it showed.** After a yard had been deleted and made again, the table had two containers in one slot.

**Cause.** The mirror never read `deletedShares`. It also kept only one slot for a number that a commit put into several.

**Fix.** It works a deleted yard's containers out from its own rows, and writes their departures. It pairs all departures and arrivals of a number.

**Test.** `MirrorTest.theRowsAddUpToTheYardsWhateverIsWrittenAndDeleted`.
