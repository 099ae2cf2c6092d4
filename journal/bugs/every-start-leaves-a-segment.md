# Every start leaves 16 MB on the disk

Reports: R10. Harm: crash. State: fixed.

**Found by** the reviewer of replication.

**How it showed.** A server with one tiny share had 1.3 GB in its folder after 80 starts.

**Cause.** A start ends a segment whose file has the full size, and only the bytes in use counted towards freeing old segments.

**Fix.** Every segment but the newest counts at the full size at least.

**Cost.** None.

**Test.** `LostFilesTest.restartsDoNotFillTheDisk`, which is the first reproduction, and failed before the fix. In 80 starts of a real server, the folder now never passed 160 MB.

**Review.** A second person restarted a server 80 times in the replication's harness: slowly, at once, and with the other two down, also with an entry that could not be committed. It never had more than 17 segments.
