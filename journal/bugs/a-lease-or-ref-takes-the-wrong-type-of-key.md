# Leases, references and a watcher's changes skipped the check of the key's type

Reports: a tester. Harm: wrong answer. State: fixed.

**Found by** the tester of a Java service.

**How it showed.** Two controllers held the lease on crane 7, one by `7L` and one by `"7"`.

**Cause.** The check was a private method of the collections, and these three went past it.

**Fix.** Each client has one `KeyTypeCheck`, which collections, references, leases, changes and HTTP all use. A watcher whose own keys have changed is still told, so that it hears of their removal when a map is refilled.

**Test.** `KeyTypesTest.referencesAndLeasesCheckTheTypeToo` and `soDoAWatchersChanges`, and `key-types.test.ts`.
