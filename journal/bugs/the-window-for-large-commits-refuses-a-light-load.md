# The window for large commits refuses a light load between distant servers

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the fixes for overload.

**How it showed.** With servers 180 ms apart and 1.5 MB a second, over half of a process's calls were refused. 0.4.0 committed all.

**Cause.** [The new window](large-commits-starve-small-ones.md) took any verdict after 0.4 s for a queue.

**Fix.** It counts only the time beyond the session's quickest attempt of up to 256 KB.

**Cost.** A session whose large attempts are all above that size still has few under way over such links.

**Test.** `LargeCommitsTest.distanceIsNotTakenForAQueue`.
