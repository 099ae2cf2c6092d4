# A restart made a share count a fifth more

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the limits, in the fix that [counts pages](../decisions/cluster/counted-pages.md).

**How it showed.** A share held documents of 1.9 KB. One follower restarted, its `DATA` went from 43% to 51%, and the whole cluster answered `CLUSTER_FULL`. With a quota, a put of 100 bytes was refused.

**Cause.** A page that is loaded was sized for six such records, and closed at five, since a sixteenth was to stay free. The gap of a sixth was too small to be trimmed, and it now counted. The tests that compared the sizes of two copies had been moved to `leastBytes`, and so did not see it.

**Fix.** Only a gap of whole records is left, and a page is trimmed if it has a thirty-second more than that.

**Cost.** Over sizes from 20 to 5,000 bytes, a loaded share counted up to 18.6% more than its source. Whole records alone brought that to 5.3%, and the trimming to 1.6%. Pages of uneven records are copied once more while they load, which was not timed.

**Test.** `LoadedSizeTest`.
