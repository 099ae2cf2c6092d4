# A TypeScript call that waits for a lost group holds up calls on healthy shares

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the clients. No release had it.

**How it showed.** One call appended to a queue of a lost group, and added to a healthy counter. Calls that only added to that counter waited 9.7 s, until the first had run out of time.

**Cause.** The first call held [its place among the writers of each key](a-later-typescript-write-overtakes-a-put.md) for as long as its glimpse took.

**Fix.** A call gives up its place once its glimpse has taken 250 ms and four round trips, [unless all answers stall](a-short-stall-lets-a-delete-overtake-its-put.md). An add holds no other add up.

**Cost.** A later call can overtake one whose glimpse is stuck. The call to the lost group still waits until its deadline, where 0.4.0 refused it at once. A prompt refusal is promised only for open shares. The gateway answers a fetch from a lost group as it does one during a move, which must be tried again.

**Test.** "A call that waits for a lost group does not keep others from the healthy keys that it writes", in `lost-group.test.ts`.
