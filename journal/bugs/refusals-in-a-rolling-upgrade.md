# Clients of an unreleased commit had calls refused in a rolling upgrade

Reports: K22. Harm: broken promise. State: no bug.

**Found by** [the ninth check of the promises](../runs/0.4.0/checking-the-promises-9.md), in `rolling-upgrade` 8300.

**Cause.** In the client of `96ddfe8e`, [tiny deadlines faked an overload](../decisions/client/recovering-from-overload.md#tiny-deadlines-faked-a-trend). That was mended before 0.4.0, which is the oldest release from which an upgrade rolls.

**Evidence.** We ran that scenario with seeds 8300 and 8400 from 0.4.0 to `fc96860c`, with clients of both, on five busy cores. None of the 22,561 calls that a planned change must not fail did fail, and no other promise was broken.

**Test.** `HotKeyBacklogTest.callsWithTinyDeadlinesDoNotGetPatientOnesRefusedInAStall`.
