# Upgrades, live queries and the chart

**Second reading, in [the eighth check](../runs/0.4.0/checking-the-promises-8.md).** As strict.

| Test | Change |
|---|---|
| `NettyMeshTest.mismatchedServersAreToldWhy`, `OtherReleaseTest` | They name ranges of versions, and demand the same refusal |
| `WatchersTest.aListenerThatTakesNoNullDoesNotHideWhatItsQueryThrew` | A live query is no longer a watcher that a test can wrap. It demands that the listener's refusal is suppressed under the query's own failure |
| `ChartTest.serversStartTogetherAndRestartOneAtATime` | The probe is `/serving`, which differs from `/ready` only while a data group is lost |

`CommandsTest.aNewClusterHasOneGroupUnlessItHasManyStores` now demands one group for six stores too, which is the new default.
