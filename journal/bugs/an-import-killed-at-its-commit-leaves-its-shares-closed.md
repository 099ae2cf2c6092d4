# An import that is killed at its commit leaves its new shares closed

Reports: none. Harm: hang. State: fixed.

**Found by** the fix for [the lapse of such shares](a-lapse-leaves-an-imports-changes-without-its-new-shares.md), whose price it was. A tester added two leads, which were both real.

**How it showed.** An import with new shares and shares in use was killed during or after its commit to those. The new shares stayed closed, and feeds and lookups that covered them waited until an operator acted. `hawser reopen` called them partly filled, and offered `discard`, which left applications half of the import. And a run whose commit was refused took the pin away that another run of the file relied on.

**Cause.** The shares must open if the commit has taken place, and go if it has not. Nothing in them told which, and nothing kept a late commit from coming.

**Fix.** [One note decides](../decisions/cli/closed-shares.md#the-note-that-decides). It lies in one of the closed shares. The commit to the shares in use turns it to finished, and whoever gives the import up turns it to abandoned, so only one of the two happens. After five minutes without a sign of life, a gateway tries the second with a client of its own, and then opens or discards the shares. `reopen` and `discard` go by the same note. Nobody takes a pin away any more, and the marks in the shares in use have gone.

**Cost.** The commit touches one more share, and the import has one transaction fewer. Each gateway has a thread that looks at the directory's changes every five seconds. A new share that an operator deletes by its id after the commit comes back only with `--again`. The shares of an earlier cluster still wait for an operator, since a recovery may have lost either side of the commit. So do those whose note was deleted with its share, and those that a build without the note has pinned.

**Test.** `ImportSettlerTest` on running servers, with and without security. In `ImporterTest`, `theyGoIfThatCommitIsLostWithTheCommand`, the generated `wheneverAPinnedImportIsKilledOrGivenUpItEndsWholeOrNotAtAll`, and the four tests after it. Those five failed when the commit and `discard` left the note alone, and the first when the gateway could not use its client. On two real servers, of two imports that were killed at their commits, one had its 700 shares opened and the other its share discarded.
