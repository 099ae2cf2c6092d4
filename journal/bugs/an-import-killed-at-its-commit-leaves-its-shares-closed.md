# An import that is killed at its commit leaves its new shares closed

Reports: none. Harm: hang. State: open.

**For users.** If an import has both new shares and shares in use, and is killed during or after its commit to those, the new shares stay closed until you run it again or discard them. Feeds and lookups that cover them wait, and `hawser status` names them.

**Found by** the fix for [the lapse of such shares](a-lapse-leaves-an-imports-changes-without-its-new-shares.md), whose price it is. In 0.6.0 every abandoned import did this.

**Cause.** The shares must open if the commit has taken place, and go if it has not. Only their notes tell which, and the directory cannot read those.

**What would fix it.** The directory's leader could run a transaction on the notes that either finds the commit or keeps it from coming, and then open or discard the shares. The notes' format would have to move from the command into the server. That has not been tried.

**Test.** `ImporterTest.theyLapseIfThatCommitIsLostWithTheCommand` is expected to fail.
