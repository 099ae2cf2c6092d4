# An import that is killed early during an upgrade leaves its shares closed

Reports: none. Harm: hang. State: open.

**Found by** a tester of the fix that pins an import's shares from the start during an upgrade, which brought it in.

**For users.** If an import that also changes shares in use is killed during a rolling upgrade, while it creates its new shares, those stay closed until you run it again or run `hawser discard`. Feeds, lookups and exports that cover them wait.

**How it showed.** Two of three servers had 0.7.0. An import of 1,500 new shares was killed after it had created 512. They were still closed 384 s later, in two runs of two.

**Cause.** Such shares are created pinned, so they do not lapse. [The note that decides](../decisions/cli/closed-shares.md#the-note-that-decides) goes into the share that is created last, and without it a gateway cannot tell whether the import has committed.

**What is left to try.** Creating that share first would leave a window of one commit. A pinned share that has no note at all has never been filled, so a gateway could perhaps give it up by writing one. Neither was built.

**Test.** `ImporterTest.andTheyGoIfItIsKilledBeforeItHasWrittenTheDecidingNote` is expected to fail.
