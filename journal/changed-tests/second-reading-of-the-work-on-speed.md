# A second reading of the tests that the work on speed changed

A reader who wrote none of them read all 30 files that lost lines between `f3721ba84` and `66b4e98b2`. These are the ones that were not as strict, or had no record.

| Test | The reader's verdict | What was done |
|---|---|---|
| `FramesTest.aCrowdsFramesAreSpread…` | Weaker than [its record](beat.md) says. A crowd of 150 may have gaps of 37 ms, where it had 21, and the row for 300 sessions was gone | The row is back. The gaps stay, as the longer beat is the change itself, and `docs/configuration.md` states it |
| `ClosedSharesTest.aConsumerGetsAFinishedImportAsOneCommit` | Weaker. Its consumer no longer started from a half-filled share | That case is a test of its own again |
| `wire-vectors.test.ts` | Unrecorded. It exempts `setFiller` from its comparison of bytes | Nothing. TypeScript never sends it, like the three other messages of an import. `busy` is compared |
| `WithdrawnKeyTest` | One wait takes either of two refusals | Nothing. At `f3721ba84` it took any refusal, and its final demands take only one |
| `ShortcutTest`, `shortcuts.test.ts` | The cases of two deleted rules are gone, and one wait is 250 ms longer | Nothing. The rules that replaced them have cases of their own |
| `WriteOrderTest.aMemberOfABacklogWhoseLastCallIsCancelledIsNotSentAgain` | Replaced | Nothing. With chains such a member is sent again, and the new case demands the order of all commits |
| `TurnsTest`, `ScriptedCatalog`, `AbortStormTest` | Unrecorded, and as strict | They are recorded here |
