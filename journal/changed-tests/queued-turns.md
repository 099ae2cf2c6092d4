# Tests that changed when the leader began to name the keys with queues

| Test | Change | Why it is as strict |
|---|---|---|
| `ShortcutTest` and `shortcuts.test.ts`: the share's other keys keep off the shortcut, and a loser's second try | They are driven by the leader's `Queues`, and no longer by a wait of over 100 ms | That rule is gone. Both outcomes are still demanded, and also that a long wait alone changes nothing, and that the news lapse |
| The same files: an early grant begins with the first frame | The notice names a write, and the grant sends no second `KeepUp` | The turn must begin at the same frame. A grant without a notice must still send `KeepUp`, which a second test holds |
| `TurnClaimsTest` | It draws among `LEADING` and `ALL`, where it drew a boolean | Those are the same two searches |
| `WireVectorsTest`, `wire-vectors.test.ts` | Three more examples | |
