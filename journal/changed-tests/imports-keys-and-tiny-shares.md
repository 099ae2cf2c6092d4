# Changed tests: imports in one commit, shared keys and tiny shares

| Test | Was | Is, and why it is as strict |
|---|---|---|
| `ClosedSharesTest.importAPart`, which four tests use | A failed import of 1.2 MB leaves a half filled share | It gives `--in-steps` to get one, and the tests check the same |
| `ClosedSharesTest.aConsumerGetsAFinishedImportAsOneCommit` | It was expected to fail, and began with that half filled share | The import fails and is repeated without options, and the demand is the same. A new expected failure has an import that no commit holds |
| `ImporterTest.afterACrashAtAnyStep…`, `aRunThatWasOvertakenAddsNothing` | They filled a new share in steps | They still do, under a smaller limit for a commit, and also run with one commit |
| `ImporterTest.anotherFileDoesNotOpenAHalfFilledShare` | The same | It has the smaller limit |
| `JwtAuthenticatorTest.aNewKeyAtTheAddress…` | Saved keys count at once after a restart | They must not count until the other gateways have been heard, and must count then. It also offers newer, older and foreign keys |
| `WithdrawnKeyTest` | It was expected to fail | It passes, and also demands that the new key counts, after another restart too |
| The store's `FullClusterTest.noRoomIsSetAside…` | It was expected to fail, and took the shares' own bytes out of the objects | They are no longer among those, which it checks, and it demands the exact sum |
| `ImporterTest.newSharesCannotLapse…`, `ConfinedWriterTest.aTokenForAllTheOldShares…` | They were expected to fail | They pass unchanged |
| `ConfinedWriterTest.fill` | It made its own gateway and identity | A helper that new tests share does that, and the checks are the same |

`ConfinedWriterTest` can now start its cluster with several groups, and `TappedImport` can refuse a transaction. The tests that they had run as before.

`WithdrawnKeyTest` failed once as it waited for the withdrawal: the key went during a login, which is rightly refused with other words. That wait now takes either refusal. The assertions after it are unchanged. A second reader agreed, since both texts are refusals.
