# A small HTTP page read the history again and again

Reports: none. Harm: broken promise. State: fixed.

**Found by** a second reading of the pages that are rebuilt from the history. No release had it.

**How it showed.** With 10,000 entries added behind a listing, its last page took 11 s at `limit=10`. With 100,000 and `limit=100`, it gave no answer in a minute.

**Cause.** The request passed over the newer entries `limit` at a time, and read the whole history since the listing's moment for each step.

**Fix.** Once a rebuilt extract has come out empty, the request goes on with full extracts.

**What is left.** The history is still read once for each 128 KiB of newer entries.

**Test.** `EntryScanTest.aSmallPagePassesManyNewerEntriesWithFewReadingsOfTheHistory`.

**Review.** A second person read the change, and found no fault.
