# Large blind commits over HTTP conflicted with each other

Reports: none. Harm: broken promise. State: fixed.

**Found by** `CrowdsTest.sendersOfLargeCommitsOverHttp` on an overloaded machine, before any release had the bug. Forty callers put the same 2,000 records with no condition, and four got 409.

**Cause.** A put names its fields in the leader's guard, so that it stays blind. To spare the heap, a commit of over 16 KiB named none, and then lost to every rival that had written one of its records. It ran again until its deadline.

**Fix.** The limit now counts the different names, and not the values. Writes that name the same fields share one tree, so a commit of any number of like records stays blind. Records of different forms in one collection still conflict with a rival's write of them.

**Test.** `NamedFieldsTest`. The crowd's test is unchanged.
