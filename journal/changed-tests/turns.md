# Tests changed for turns in one group

**Second reading, in [the eighth check](../runs/0.4.0/checking-the-promises-8.md).** The change to `aTurnThatIsNotRenewedLapses` follows the new rule, and its assertion is the same.

| Test | Change | Why it is as strict |
|---|---|---|
| `RerunsWithOtherKeysTest.moreCallsThanKeysFormNoConvoyOfTurns` | It demanded that 400 calls commit 1.25 times as much as 40, where seeds give 1.19 to 1.51. It now demands that they commit more, and that they ask for fewer turns than a quarter of their commits | The first demand is weaker. The second is new, and names the cause. With the convoy the ratio is 1.00, and every loser asks for a turn |
| `TurnsTest`, `NeighbouringTurnsTest` | They tell `Turns` of an admitted attempt, where their host used to list it | No assertion changed |

`TurnsTest.aTurnThatIsNotRenewedLapses` now has its second request come from another lane. Tickets lapse by lane, so a request from the same one would keep the first.
A ticket that a live lane has forgotten is covered by `TurnTakingTest.aLeaderThatGrantsATurnWhichHasEndedIsToldSo` and `TurnsTest.aLaneKeepsAllItsTickets...`.
