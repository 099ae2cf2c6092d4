# Tests changed for the leader's slack

| Test | Before | Now | Why |
|---|---|---|---|
| `ClaimTableTest` | `findLastBefore` had to find the last holder of any key or range | `findLastRangeBefore` must find that of a range. `TurnClaimsTest` makes the old demand of keys and ranges together | Turns keep their keys in `TurnClaims` |
| `LoopLoadTest` | Loads of 40, 60, 40 and 20% | 55, 65, 55 and 40%, with the same demands | [The limits have moved](../decisions/store/slack-for-the-leader.md) |
| `DecidingAheadTest` | | It also compares each no from a table with that of the whole way | |
