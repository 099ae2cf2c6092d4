# Tests that changed with the order of calls and the check of copies

| Test | Change | Why |
|---|---|---|
| `lost-group.test.ts`, "a call that waits for a lost group does not keep others from the healthy keys that it writes" | Its gateway refuses the fetches, as a real one does for a lost group. The time limit is the same | It was silent, which is [a stall, in which calls must keep their order](../bugs/a-short-stall-lets-a-delete-overtake-its-put.md) |
| `edits.test.ts` and `old-programs.test.ts`, the copies of earlier reads | Those that tested the memory of reads are gone. Two remain as expected failures | [That memory was taken out](../bugs/an-earlier-read-refuses-a-new-typescript-record.md) |

## A repeated no, and moves while opening

- `FinalNoTest.aBoundIsStillABoundWhenItsNoIsRepeated` lost one vote and expected one run. A call now [runs again to learn the key](../bugs/a-repeated-no-names-no-key.md), so the test loses the first vote of each attempt and expects three runs. Its outcome is still a no from the ledger, and must have the same reason.
- In `routes.test.ts`, the listener's `areAllSharesCurrent` is now named `canHandOver`. No assertion changed.
- The second denial of `DeniedGuardTest.soDoesADenialWithoutTheObjectAndThenTheLeadersWordIsFinal` now names its key, as a leader's first answer does. It still lacks the object, and must end the call after two runs.

## Glimpses for one snapshot

- Two tests of samples in `glimpses.test.ts` now give `Glimpses` the time of a snapshot, [which it needs](../bugs/a-typescript-rerun-trusts-a-stale-glimpse.md). No assertion changed.
