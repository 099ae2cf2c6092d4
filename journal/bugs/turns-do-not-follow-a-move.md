# Moves double a long turn, and those who wait behind it do not follow the share

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester who checked the promises.

**How it showed.** A long transaction of 2 s lost three times while its share kept moving, and was cut off in its fourth run. Quick writers then waited for 9 s, and some were aborted, though newer requests were served at once in the share's new group. `audit --moves` failed now and then.

**Cause.** Both clients doubled the whole lease after each turn that was lost, whatever the reason. And a gateway sorted a turn's claims into groups only once, so a request went on waiting in the group that its share had left.

**Fix.** A long transaction asks for the time that it has declared, or twice its longest run if that is more, and doubles only what it adds for the way. A process cannot tell why it has lost, so this covers changes of leader too.
On each tick, a gateway queues a waiting turn anew, at its rank, if one of its shares has moved.

**Cost.** A turn that has begun does not follow, since each move would start its lease again. So a move can make a long body run again, as before, and the guide now says so.
A long transaction whose frame is held up by more than its slack, which is at least half of its declared time, takes more runs to get a lease that is long enough.

**Test.** `TurnsOfAMovingShareTest`, and in `long-transactions.test.ts` "the turns that a long transaction loses within its time do not lengthen its lease much". All failed before the fix. In the tester's case on real servers, the slowest quick call now takes 2.4 s.

**Review.** A tester reran the case with Java clients on real servers, twice with moves and cuts and once with moves alone. None of 812 quick calls failed, and the slowest took 4.0 s on crowded cores. Turns on several shares, and the lease in TypeScript, were only read. The nine runs of long bodies over TLS that came with this change all kept their sessions.
