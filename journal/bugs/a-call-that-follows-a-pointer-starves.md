# A call that followed a moving pointer in an unopened share starved

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the [short turns](a-transaction-loses-once-for-each-unopened-key.md), which were never released.

**How it showed.** Each 20 ms a writer closed the current batch, opened the next and set `current`. A Java call read `current`, worked for 100 ms, and read that batch and a price. Of 8 calls, 3 ran about 90 times and were refused after 10 s. Before the short turns, each took 3 runs. A TypeScript call that fetched 11 keys one by one always starved at a round trip of 20 ms, in 0.6.0 too.

**Cause.** A run that ended at a stale key which its turn had not claimed was taken to be still finding its keys, and its next turn was given back early. So the pointer moved, the next batch was a new key again, and the call never had a whole turn. TypeScript had a second cause: its lease covered the body's own time and two round trips, but not the fetches between the body's steps.

**Fix.** The short turns are undone in both clients. We looked for a rule that would keep them, and built none of these.

| Rule | Why it still starves a call |
|---|---|
| A whole turn when a run reads no more keys than the last | A body that reads all batches up to the current one reads more in each run |
| Every fifth turn is whole | A body of 2 s has only five runs |
| Only whole turns in the second half of the time | A call of 0.25 s takes 5 s, and a slow body loses a run that it needs |

In TypeScript, a run that loses under a turn and has used no more keys than an earlier one now counts with its fetches. So the next lease is twice as long as that run took. That only lengthens a lease. A run that does get further keeps its short lease, since long ones made Java's calls on many busy keys sit out rests. By our reading, a TypeScript body that reads more keys in every run, one by one, is therefore no better off than in 0.6.0.

**Cost.** A transaction on many busy keys is as slow again as in 0.6.0. A stuck TypeScript call holds its keys' writers off for a whole run, as Java's does.

**Test.** `LosingOnARemoteShareTest.itCommitsThoughItFollowsAPointerThatKeepsMoving` failed at three of its four distances with the short turns. "A call whose runs get no further…" in `remote.test.ts` failed without TypeScript's fix.
