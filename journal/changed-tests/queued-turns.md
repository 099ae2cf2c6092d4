# Tests that changed when the leader began to name the keys with queues

| Test | Change | Why it is as strict |
|---|---|---|
| `ShortcutTest` and `shortcuts.test.ts`: a loser's second try | It is driven by the leader's `Queues`, and no longer by a wait of over 100 ms | That rule is gone. Both outcomes are still demanded, and a new test holds that the news lapse |
| The same files: the share's other keys keep off the shortcut | It is replaced by one in which they never take it | That way is gone |
| The same files: a waiting turn keeps its shortcut up to date with its view | It waits 250 ms longer | The view is now told every third tick. A grant's frame no longer rests on that, which `ShortcutSessionTest` holds |
| The same files: an early grant begins with the first frame | The notice names a write, and the grant sends no second `KeepUp` | The turn must begin at the same frame. A grant without a notice must still send `KeepUp`, which a second test holds |
| `AbortStormTest.andOneWhoseLeaderHasStillLess` | It is no longer expected to fail | Nothing else in it has changed |
| `TurnClaimsTest` | It draws among `LEADING` and `ALL`, where it drew a boolean | Those are the same two searches |
| `WireVectorsTest`, `wire-vectors.test.ts` | Three more examples | |
