# `hawser changes` skips what it wrote into a pipe whose reader died

Reports: K14. Harm: lost data. State: fixed.

**Found by** a review of the documents.

**How it showed.** The manual admitted it. `hawser changes | head -1` acknowledged up to 64 KB of lines, which the next run then left out.

**Cause.** A write that had succeeded counted as handled.

**Fix.** Lines are acknowledged only after they have been synced to a file. With any other output, only the position given to `--after` is, as that is the reader's own word. Waiting until the pipe is empty would not do, since a reader takes a buffer's worth and may then die. Nor would staying some bytes behind, since a reader such as `sort` holds any amount.

**Cost.** A pipeline that relied on the acknowledgement repeats its lines until it passes `--after`. One that runs for days looks behind in `status`, unless it acknowledges over HTTP.

**Test.** `ChangesTest.onlyLinesInAFileAreAcknowledged`.
