# A commit that is far too large for a small heap ends its connection instead of being refused

Reports: none. Harm: broken promise. State: open.

**Found by** the reviewer of the account of memory.

**How it showed.** A lone client sent a commit of 12 MB to a full server of 256 MB. It got no refusal, and ended as unknown at its deadline. From reading, the client sends it again in each new session, so its other calls suffer too, and a call without a deadline does not end.

**Cause.** [Arriving messages](large-commits-overrun-a-small-heap.md) may take four times what one commit may. Beyond that the port closes the connection, before the gateway has read whose commit it is.

**Fix.** None was tried. Letting a lone message of 40 MB in would bring back the risk of running a small heap out of memory. Try having the gateway tell its clients the limit, so that they refuse such a commit themselves.

**Cost.** None.

**Test.** `OversizeCommitTest` is expected to fail.

**For users.** On a server with a small or nearly full heap, a commit of over four times the size that it can take (about 10 MB on a full heap of 256 MB) is not refused, but breaks the client's connection again and again, and ends as unknown at its deadline.
