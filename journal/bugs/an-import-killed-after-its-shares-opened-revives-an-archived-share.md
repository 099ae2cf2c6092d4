# An import that was killed just after its shares had opened revives one that was archived

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the lapse of abandoned imports, before that was released.

**How it showed.** An import had shares in use and a new one, and was killed just after the new one had opened. Applications used it, and it was archived. The repeat reported success, and the share was back with the file's old contents.

**Cause.** The marks that say "the new shares have yet to open" were removed after the opening. So a mark and a missing name did not prove a discard.

**Fix.** The marks go before the opening, and hold a digest of the new shares, as [the decision](../decisions/cli/closed-shares.md#abandoned-imports) describes. The digest also keeps a share that was in use, and has been deleted, from being filled with the discarded ones. The marks have since given way to [one note in a closed share](an-import-killed-at-its-commit-leaves-its-shares-closed.md), so that no share which is missing after the commit is filled again unasked.

**Cost.** The commits are the same, in another order. An import that is killed after the marks have gone and before the opening, and then lapses, needs `--again`.

**Test.** `ImporterTest.whateverBecomesOfItsNewSharesASecondRunRevivesNoneAndReportsNoSuccessWithDeadReferences` kills an import at each transaction. See also `aShareInUseThatIsDeletedDoesNotComeBackWithTheNewOnes`.
