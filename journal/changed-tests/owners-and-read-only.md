# Tests changed for wider owners and the read-only cluster

None was removed or weakened.

| Test | Change |
|---|---|
| `LimitsTest`, `JwtAuthenticatorTest`, `AccessTest`, `Scene`, `ids.test.ts` | An owner is a `long`, or a `bigint` |
| `WireVectorsTest`, `wire-vectors.test.ts` | The welcome's owner has 63 bits |
| `outcomes.test.ts` | The case of a full cluster also runs for a read-only one |
| `LargeSharesTest`, `ScriptedCatalog`, `LoneServer` | They fill in the new field or method |
| The simulation | Some runs that had no third act now end with `ReadOnlySpell`. What they do before it is unchanged |
| `BackupTest.aRestoreHoldsOnlyAPartOfTheDataAtATime` | Its spy takes the snapshot on another thread, as a body may no longer take one |

## Second reading

The diff agrees. Only types and fields changed, and the case of a full cluster demands what it did. The changes for Chromium and the audience, in `PeerCertificatesTest` and `ChartTest`, only add a server's name, an audience and the new version, and keep their demands.

## Second reading

Accepted. None of the servers' and the simulation's tests here has lost an assertion.
