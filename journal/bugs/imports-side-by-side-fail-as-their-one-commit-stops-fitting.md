# Imports side by side fail, as their one commit stops fitting

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the first fixes of 0.7.0. No release had it.

**How it showed.** Three files of 20 MB went into new shares at once, on a server of 512 MB. One import ended with `OVERLOADED`, and left its shares closed.

**Cause.** An import chose one commit by the limit at its start. The limit falls as data grows.

**Fix.** If that commit is refused as `OVERLOADED`, it has certainly written nothing, and the import fills its new shares in small commits.

**Cost.** A consumer gets such an import [in parts](a-consumer-gets-the-parts-of-an-import.md), like any that does not fit.

**Test.** `ImporterTest.ifItsOneCommitNoLongerFitsItFillsTheNewSharesInSteps`.
