# A keeper that is away is no reason to trust the others' disks

The author of the change wrote this page. Nobody else has checked it yet.

`KeepersTest.aColdStartWithoutOneServesTheOtherGroupsInOrder` demanded commits after a power cut, with one of five keepers and its group still down. Only [an unsafe assumption](../decisions/cluster/leaders-rounds.md) gave that. Two tests replace it.

| Test | It demands | Verdict |
|---|---|---|
| `aColdStartWithoutOneOfFiveKeepersCommitsNothingUntilItsGroupIsBack` | In the same story, a refusal, and a commit in order once the keeper is back | Stricter on safety, and [weaker on progress](../bugs/a-keeper-restarts-beside-a-lost-group.md). It fails with the old assumption |
| `aColdStartWithoutOneStoreServesTheOtherGroupsInOrder` | The old progress, if the missing store is no keeper, or if all nine are keepers | New cases. The first fails if the bad disks are not capped at a minority of the keepers |

`HalfOfTheStoresTest.aColdStartWithoutOneStoreServesTheOtherGroup` demanded the same of six stores in two groups. 0.5.0 passed it safely, with six keepers, so here the default of five has lost progress.

| Test | It demands | Verdict |
|---|---|---|
| `aColdStartWithoutOneStoreServesTheOtherGroupIfAllAreKeepers` | The old progress, after asking for six keepers | As strict, but no longer with the default |
| `aColdStartWithoutOneOfFiveKeepersCommitsNothingUntilItIsBack` | With the default, a refusal, and a commit in order once the keeper is back | Stricter on safety, and weaker on progress |
