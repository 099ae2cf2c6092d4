# A flood of adds to one counter, in commits over two groups, costs a group its leader

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of hostile connections.

**How it showed.** Six sessions each sent 10,000 such commits at once, to three servers on three cores. The data groups had two or three elections, and opens failed for 6 to 12 s afterwards. With puts in place of the adds there was no election.

**Cause.** Each add was checked against every prepared attempt on its counter, for bounds and for overflow, on every replica. Over 10,000 may be prepared.

**Fix.** A group keeps the sums of those adds, and their bounds in order (`CounterStakes`). The checks give the same answers. The search for conflicting marks still looks at each prepared attempt, which takes far less.

**Cost.** A small entry for each counter that has a prepared attempt.

**Test.** `ApplierTest.anAddDoesNotWalkThroughThousandsThatArePrepared`, which failed before.

**Review.** A tester read the old and new checks side by side, and found that they give the same answers. On three real servers, of which two were killed in turn, 31,891 adds over two groups committed, most under random bounds. Replayed by their times, all bounds held and the sum was right. Four reruns of the flood, on five busy cores, had no election. But the fix does not end the overload: in two, thousands of the flood's commits were refused as unavailable, and in the others the gateways ended sessions, once also another identity's, as they could reach no leader. A flood of puts also lost sessions that way. The two runs with refusals sent commits twice and took the first answer, and their counters were higher than the commits so counted.

A second tester settled that: **nothing took effect twice, and no refused call took effect.** Eight floods on three real servers, three of them smaller and with pauses, recorded every answer for 591,000 ids, and resolved them all.
Each commit also wrote a key of its own. Every time, the counter, the keys and the ids that resolved as committed agreed. No id took effect that was denied, or of which every copy was refused.
One run had the excess again: 8,192 ids were sent twice in one session, got one refusal and no other answer, and had committed. By reading, the gateway had forgotten the first copy in silence, as it does when a group seems out of reach, and refused the second.
The script was wrong to take that for a verdict, but the [wire format](../../docs/wire-format.md#committing) then warned only of copies from an earlier session. Both libraries count their copies.
Of 48,510 calls of the Java library amid pauses, none of the 8,599 that were refused took effect. The TypeScript library was only read. The five large floods all lost sessions, as above.

**The ended sessions.** A lane sent a group all that it had admitted, up to 16,384 attempts, and the hubs' rounds waited behind those of all lanes. Now it sends only what the group serves in 0.3 s, and at least 256, and holds the rest back. A process's only attempt, and a rerun, pass them.
[Flood.java](../decisions/store/one-log-intake/Flood.java) repeats the flood, on three cores. Before, it ended six of nine sessions within 5 s, in its one valid run. In four runs since, with a window of 0.5 s, it ended none, and the others' commits took at most 0.5 to 1.7 s.
`CommitsTest.aGreedySessionGetsHalfTheLaneAndLeavesRoomForOthers` demands the window.
