# A flood of adds to one counter, in commits over two groups, costs a group its leader

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of hostile connections.

**How it showed.** Six sessions each sent 10,000 such commits at once, to three servers on three cores. The data groups had two or three elections, and opens failed for 6 to 12 s afterwards. With puts in place of the adds there was no election.

**Cause.** Each add was checked against every prepared attempt on its counter, for bounds and for overflow, on every replica. Over 10,000 may be prepared.

**Fix.** A group keeps the sums of those adds, and their bounds in order (`CounterStakes`). The checks give the same answers. The search for conflicting marks still looks at each prepared attempt, which takes far less.

**Cost.** A small entry for each counter that has a prepared attempt.

**Test.** `ApplierTest.anAddDoesNotWalkThroughThousandsThatArePrepared`, which failed before.
