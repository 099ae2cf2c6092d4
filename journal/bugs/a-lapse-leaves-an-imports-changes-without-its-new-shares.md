# A lapse leaves an import's changes to shares in use without its new shares

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the lapse of abandoned imports.

**How it showed.** After the lapse, a yard had its changes and the new share of a call did not exist. In 0.6.0 that share stayed closed, and applications waited.

**Cause.** The directory did not know that the import had committed to shares in use.

**Fix.** Just before that commit the command [pins its new shares](../decisions/cli/closed-shares.md#pinning), and those never lapse.

**Cost.** One more change of the directory for an import that has both kinds of shares, and a new message and command in version 12. An import that was killed just then [left its shares closed](an-import-killed-at-its-commit-leaves-its-shares-closed.md) at first. A command of 0.6.0 pins nothing. Its shares can still lapse, and a second run then names them and demands `--again`.

**Test.** `ImporterTest.newSharesCannotLapseOnceApplicationsSeeTheRestOfTheirImport` and `theyGoIfTheCommitToTheSharesInUseIsRefused`, and the simulation's `ClosedSharesTest.pinnedSharesDoNotLapseAndNoImportCanMakeThoseOfARestoreLapse`.
