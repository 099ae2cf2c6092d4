# Added fields

An `@Added` field may no longer have a default of its own, so the tests that used that idiom had to give it up.

| Test | Change | Why it is as strict |
|---|---|---|
| `ChangedRecordsTest.theFirstStepOfADeployment…` | Its texts are null where they had the constructor's default. | Each added field is still tried both empty and filled, and the empty text is now among the filled values. |
| `ObjectsTest.ownersStayWithTheirBoxes`, `SamplesTest.changingARecord` | They follow the manual's new `NewBox`. | The same writes are made, and the owner is null where it was the default. |
| `KotlinTest`, "an added property is stored only once it leaves its default" | The default of `tare` is 0. | The old default is now demanded to be refused, by the next test. |
| `ProgramTest.whateverDecodes…` | A result's patch may remove a field that is declared `LEFT_OUT_ZERO`. | Every other declaration is held to the old check. |
| `UpdateTrialTest.alsoIfTheObjectIsNewerThanTheSnapshot` | It is back, as it was before 79028d15c deleted it. | |
| `TwoProcesses.race` | It can take another connection. | Its callers are unchanged. |
