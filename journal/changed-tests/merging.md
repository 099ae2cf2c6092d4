# Tests changed by merging

| Test | Change |
|---|---|
| `ChangingMachinesTest.aShareIsMovedToAnotherGroup` | The refusal lists the groups, as their numbers can have gaps |
| `SavedFoldersTest.everythingIsFoundAndTheClusterGoesOn` | After all that it did before, it merges the groups and finds everything again |
| The act `Disaster` | One in five has an operator who merges. The other operator is about as frequent as before |
| The simulation's `Operator`, `Maintenance` | Share their steps with the new act `Merging` |
| `LargeSharesTest`, `ScriptedCatalog`, `LoneServer` | Follow the new field and methods |
