# An import of over 4,096 small shares fails

Reports: none. Harm: broken promise. State: fixed.

**Found by** the developer of the import's fixes, while timing them.

**How it showed.** A file of 5,000 shares with one entry each ended with "a session may have at most 4096 shares open". A second run finished it. `restore --shares` uses the same loader.

**Cause.** A transaction fills up to 256 shares, which stay open until it has committed, and 32 ran at once.

**Fix.** The load waits once 1,024 shares have transactions under way.

**Cost.** None was measured.

**Test.** `ImportExportTest.aFileMayHaveMoreSharesThanASessionCanOpen`, which failed before the fix.
