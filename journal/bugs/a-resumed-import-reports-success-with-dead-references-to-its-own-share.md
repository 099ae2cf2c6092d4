# After a lapse, a repeated import reports success with dead references to its own share

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the lapse of abandoned imports, before that was released.

**How it showed.** An import was killed after it had written a reference to its new share into a share in use. The new share lapsed, and an application created another of that name. The repeat filled that one and reported success, and the reference was dead.

**Cause.** The command took its new shares for lost only if a name was missing.

**Fix.** The marks hold a digest of the new shares' names and generations, and a repeat that finds others is refused. See [the decision](../decisions/cli/closed-shares.md#abandoned-imports). The marks have since given way to [one note in a closed share](an-import-killed-at-its-commit-leaves-its-shares-closed.md), so that no share which is missing after the commit is filled again unasked.

**Cost.** Each mark holds 32 bytes more, until the new shares open.

**Test.** `ImporterTest.whateverBecomesOfItsNewSharesASecondRunRevivesNoneAndReportsNoSuccessWithDeadReferences`.
