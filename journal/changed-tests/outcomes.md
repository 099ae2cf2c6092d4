# Changed tests: outcomes

The new rule is that an id which the library made may expire once its outcome has been delivered. Every other id is kept as before.

| Test | Change | What demands the rest |
|---|---|---|
| `BoundedMemoryTest.norIsItWhileAnotherGroupIsDown` | It is no longer expected to fail. | |
| `BoundedMemoryTest`: `steadyOverwritesAreRefused…`, `aHeapWhoseOutcomesHaveOvershot…`, `aLoadWhoseOutcomesFit…`, `outcomesExpireThough…` | Their loads use the application's ids, as the library's no longer fill a heap. The limits and assertions are the same. | `DeliveredOutcomesTest` |
| `SlowLeaderTest.norForAMoment`, an expected failure | Its writers use the application's ids. Without kept outcomes its checkpoints were too small to show the open bug. | |
| `OutcomesTest`, three tests of `heardThrough` | They use the application's ids, which alone still have that number. The assertions are the same. | `anAcknowledgementNamesTheLibrarysIds…`, `AcknowledgementsTest` |
| `SavedFoldersTest` | It accepts *expired* for a delivered id with an even origin. No id of format 5 has one, so those are judged as before. | |
| The simulation's `Job` | Two of three calls of the random applications leave the id to the library. Such a job may resolve as *expired* once its sender has a definite outcome. | An earlier *expired* is still a violation. |
| The simulation's `LossCheck` | A torn commit of such a job need not be named, if the report says that more may be torn. | `RecoverTest.aTornCommitThatItsPartnerHasForgotten…` |
