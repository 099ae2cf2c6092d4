# Repeats swamp a narrow path that goes through a third server

Reports: none. Harm: broken promise. State: open.

**Found by** a tester of the fix for narrow links between servers.

**How it showed.** A gateway's path to a leader was cut, and each server's link carried 8 Mbit/s. A commit of 2 MB made the gateway send over 30 MB, and ended as unknown after 30 s.

**Cause.** A sender [repeats nothing large that is on its way](repeats-swamp-a-narrow-link-between-servers.md), but it asks that only of the direct path.

**Fix.** None was tried. `Paths.isCarrying` could ask about the third server's mailbox, which would cover the first hop.

**Cost.** None.

**Test.** `NarrowServerLinkTest.aLargeCommitIsNotRepeatedOnARelayedPath` is expected to fail.

**For users.** If the path between two servers is cut and the links round it carry only a few Mbit/s, a commit of some megabytes is sent again and again, and may end as unknown.
