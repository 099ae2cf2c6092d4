# One NUL in a container's number stops the PostgreSQL mirror for good

Reports: none. Harm: crash. State: fixed.

**Found by** the tester of the feed and the mirror.

**How it showed.** PostgreSQL refused the batch at every start.

**Cause.** Writers' texts went into `text` columns unchanged. A value that was no container stopped the mirror too.

**Fix.** Each text is escaped, and a value without a number goes by its JSON.

**Test.** `MirrorTest.theRowsAddUpToTheYardsWhateverIsWrittenAndDeleted`.
