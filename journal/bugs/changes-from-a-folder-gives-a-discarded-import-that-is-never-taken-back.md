# `changes --from` gives the parts of an unfinished import, and the cluster never takes them back

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the fixes to imports.

**How it showed.** A consumer caught up from a continuous backup while a killed import's share was closed, and went on with the cluster. The share was discarded. The cluster hides that deletion, so the copy kept the parts for good.

**Cause.** Only gateways knew of closed and discarded shares.

**Fix.** The folder's reader first goes through the logs to find them, [by the listings and the notes](../decisions/cli/closed-shares-in-backups.md). It fails at a commit of a share that is still closed, and leaves out one that was deleted before its filler had finished. If the filler had finished, it gives the commits with the deletion. `--as-operator` gives everything.

**Cost.** The logs are read twice, to their end. The first reading decodes only the changes of shares that are not known to be open. We have not timed it.

**Test.** `DiscardedInAFolderTest`.
