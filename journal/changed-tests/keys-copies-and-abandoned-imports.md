# Changed tests: keys, copied lines and abandoned imports

| Test | Was | Is, and why it is as strict |
|---|---|---|
| `JwtAuthenticatorTest.keysThatSeemSavedInTheFuture…` and `soDoThoseThatOnlySeemYounger…` | The second was expected to fail. Both looked at the age that is passed on | Both must pass. They give what is passed on to another gateway, which must still refuse the key |
| `CopiedLinesTest` | One case was expected to fail. Two looked for `\\` in an export | All must pass. They look for `\u005c`, which is the same text |
| `CopiedJsonTest` | | It also reads each file as an export writes it, without an option |
| `ImporterTest.theyLapseIfThatCommitIsLostWithTheCommand` and `theyLapseAgainIf…` | They asked whether the shares may lapse, and the first was expected to fail | As `theyGoIf…` they settle the import, and demand that the shares are gone |
| `ImporterTest.newSharesThatLapseAfterTheCommitToThoseInUseAreFilledAgain` | A share that was deleted after the commit was filled again, unless it had references | No share lapses or is discarded then. One that is deleted by its id is refused in both cases, and comes back whole with `--again` |
| `ImporterTest.afterACrashAtAnyStep…` and `whateverBecomesOfItsNewShares…` | An import in one commit had over three transactions to be killed at | It has over two, as the one that removed the marks has gone. Each is still killed |
| `ArchitectureTest` | Only `server.host.http` may use the client | So may `server.host.imports` |
| `DiscardedInAFolderTest` | | It also runs with a source that was imported |
| `WithdrawnKeyTest` | | Its provider and its plan are shared with a new test |
| `ClosedSharesTest` | `aConsumerGetsAFinishedImportAsOneCommit` had lost its start from a half-filled share | That case is back as a test of its own, which is expected to fail |
| `ImporterTest.theRestOfAnImportGoes…`, `KeyReadingTest` and `StandInProvider` | | The first follows the note to the last name. The others gain helpers |
