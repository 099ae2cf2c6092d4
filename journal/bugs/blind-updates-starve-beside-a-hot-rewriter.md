# A distant process's blind updates starved beside writers that rewrite the entry

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** a tester of typing on slow links. Release 0.6.0 has it too.

**How it showed.** A page at a round trip of 200 ms set one field ten times a second, while three near processes read and put the entry. Of its 300 updates 37 to 48 committed. Puts in their place all committed.

**Cause.** A trace showed that each update was denied at once as blocked, and then took a turn of its own, in three round trips. There were two causes at the leader, and [one in the clients](a-broken-chain-never-catches-up.md).

- An update has a guard that its entry exists, and a guard claims to read its key. So the leader took the update for doomed by any older ticket that writes the key, and did not let it wait.
- An attempt that could wait did so behind all older tickets, for 50 ms at most. Beside 100 rewriters a put was so denied too.

**Fix.** Only a true read dooms an attempt. And one that waits for turns, and leaves no marks, now *rides*: it enters the log right behind the next holder whose read it writes, in the same batch. It needs no fresh view, so a turn gave it nothing.
Riders pass a key only when a turn on it is used, and the next grant waits for that batch anyway. So they cannot keep a ticket from its grant. The rule is the leader's, and so holds for HTTP, Python and older clients too.
The tester's script now commits all 300, the slowest in 0.4 s.

**Other ways.** Neither was built. A blind write could wait out the whole queue at the leader, but gateways and clients would take those seconds for an overload. It could pass whenever no turn is granted, but a stream of them would then starve the ticket at the front.

**What is left.** A write that waits for over 50 ms, as behind a slow holder, is still denied. The first of its backlog then takes a turn, and the others follow as a chain. Nothing rides behind a holder that leaves marks.

**Cost.** A blind write can now commit before an older call that waits for its turn. A handoff for which no attempt waits takes one more test of an empty list. On a saturated machine `storm` with 50 writers made 43 and 45 commits a second, against 49 and 56 with an earlier build. That is a twentieth of its usual rate, so it must be timed again.

**Test.** `BlindWritesBesideTurnsTest`, of whose 14 cases 12 failed before. Eight of them draw the crowd, the distance and the pace from a seed.
