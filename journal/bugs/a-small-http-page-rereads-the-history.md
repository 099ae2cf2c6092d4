# A small HTTP page read the history again and again

Reports: none. Harm: broken promise. State: open, without a test.

**Found by** a second reading of the pages that are rebuilt from the history. No release had it.

**For users.** A page of an HTTP listing with a small `limit` can take a minute or more if very many entries have been added since the listing began.

**How it showed.** With 10,000 entries added behind a listing, its last page took 11 s at `limit=10`. With 100,000 and `limit=100`, it gave no answer in a minute.

**Cause.** The request passed over the newer entries `limit` at a time, and read the whole history since the listing's moment for each step.

**Fix, not applied yet.** [This patch](../runs/0.6.0/waiting-fixes/a-small-http-page.patch) has it with its test, and nobody but its author has read it. Once a rebuilt extract has come out empty, the request goes on with full extracts.

**What is left.** The history is still read once for each 128 KiB of newer entries.

**Test, in the patch.** `EntryScanTest.aSmallPagePassesManyNewerEntriesWithFewReadingsOfTheHistory`.
