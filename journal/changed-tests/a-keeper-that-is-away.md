# The cold starts, with five keepers and after

While five keepers were the default, two cold starts were weakened: they demanded a refusal where 0.5.0 had served. With [whole groups as keepers](../decisions/cluster/leaders-rounds.md#whole-groups-as-keepers) they demand progress again. The author of that change wrote this page, and a second reader agrees with each verdict.

| Test | It demands | Verdict |
|---|---|---|
| `HalfOfTheStoresTest` | What it did in e442b918. The file is the same again | Restored |
| `KeepersTest.aColdStartWithoutSomeServesTheOtherGroupsInOrder` | With default settings, a commit in order without one keeper of nine, two of twelve, or a whole group | Stricter. Every case fails with five keepers |
| Its former case of five keepers and a missing store that is none | Nothing now. It served only by [the unsafe cap](../bugs/three-old-disks-misorder-commits.md) | Dropped. With default settings the same nine stores serve without any one |
| `aColdStartWithoutOneOfOnlyFiveCommitsNothingUntilItsGroupIsBack` | As before, after asking for five | The same |
| `someRestartBesideALostGroup` | A commit in order. It includes the story that was expected to fail, now with the default, and a restart of all other keepers | Stricter |
| The tests of spreading, replacing and a lost group | As before with five keepers, and also with the default. Of five, a group may have two at most, but is no longer required to have one, which follows | As strict |
| `UpgradeTest.theLeadersTakeTheTimeRoundsOverUnderLoadAndTimesStayInOrder` | Seven stores are all keepers after the upgrade. It then asks for five under the same load, which used to happen by itself | As strict |
