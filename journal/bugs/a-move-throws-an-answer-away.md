# A move to another gateway threw away an answer that was on its way

Reports: K30. Harm: broken promise. State: open, without a test.

**Found by** the simulation, when another change drew one more random number. A tester of the first fix found the second cause.

**How it showed.** In `SlowHandoffsTest`, a call with a deadline of 1.2 s and a round trip of 80 ms ended as unknown, with no fault at all. The guide allows that only if the connection breaks. Nothing was lost or misreported.

**Cause.** The gateway had referred the process to another, to even out the load. The process sent its attempt with 182 ms left, and it committed. The candidate was ready 54 ms after the send, and the process closed its session with the answer on the way. The new session's answer came 32 ms too late. A planned stop did the same, and the TypeScript client had the same rule. The test was right.

Second, a call that began during the move waited for the new session, and was then sent as long as a tenth of its deadline was left. That may be less than a round trip. A second run of a body had the same margin.

**Fix.** In both clients, a process that is asked to move lets the candidate's pulse pass while a call awaits its answer, or the sight of its commit, and has less time left than a move may take, which is about nine round trips. It looks again at the next pulse.
Before a planned stop it lets only four pass, so as not to hold the stop up. From the second on it sends no new attempts, and it moves as soon as those under way have ended. One that takes over three quarters of a second is left behind, as if the connection had broken.

A call that has waited is sent only while a round trip is left beyond that margin. After a move, that is the round trip which was measured to the candidate. Otherwise the call is refused, and is known not to have been applied.
Two round trips were tried, and so was holding calls back until the next pulse. On real processes both refused calls that would have committed, also some with a deadline of 600 ms.

*What that left.* A move still took a dial, in which nothing was sent. So a call whose deadline is shorter than that is refused. One that is sent just after it has little to spare, and is unknown if the new gateway is slow with its first answers. To close that, the old session would have to carry attempts until the new one has begun.

The tester's story was run again, with 10 stops, a round trip of 80 ms, and all processes on three cores. Of about 2,100 calls of each client with a deadline of 300 ms, Java had 5 unknown and 1 refused, against 3 and 0 with the first fix alone. TypeScript had 2 and 13, against 10 and 0. So only the simulation shows a gain for Java. No call with a deadline of 600 ms failed, and every counter matched.

**Second fix.** The process now starts its next main session while the old one still serves, and changes over with the welcome. By then the old session has brought the view further than the new one's hello.
That is just what a shortcut does, so the code that trims entries and checks bookmarks for shortcuts serves, and neither the gateway nor the wire changed. Attempts under way are sent again, and the old session is heard for one more round trip, for confirmations only.
In the simulation, calls with a deadline of two round trips now all commit in view during a stop. We also thought of a second hello on the candidate's link. That saves a dial, but leaves a break of one round trip, and needs a change of the wire.

A share that is aside was at first thought to prevent that. It does not: the hello names it, and the process sets it aside again after the welcome, as in any new session.

**Third fix.** A share that is being opened was thought to prevent it too. The hello now leaves it out, and the new session is asked for it again. A download goes on from the point that the hello has named. If a share joins between the hello and the welcome, the process says hello again, up to three times.

**Fourth fix.** A Java process with over 2,048 shares moved as before, though a gateway takes a hello with 4,096, which is all that a process may have. A hello ahead is now limited only by its bytes, as any other is.

*What is left.* A process moves as before if a share joins during each of the three tries, if its link is so slow that it gets catch-ups in place of entries, or if its token and its shares' ids take over 16,000 bytes.

**Cost.** Such a move may come later, by up to a second before a planned stop. A process that always has such an attempt under way declines a referral after ten seconds, and stays.
Before a planned stop, its calls wait about a round trip longer. A few calls are refused that would just have committed.

**Test.** `AnswerDuringAMoveTest`, whose stories end as unknown without the fix. In TypeScript, four tests in `routes.test.ts` and one in `slow-link.test.ts`.
`AnswerDuringAMoveTest.norWhileTheProcessIsOpeningAShare`, the test after it, and the last of `shortcuts.test.ts` failed before the third fix. `norIfItHasThousandsOpen` failed before the fourth.

**Review.** A tester ran both clients, from before and after the first fix, through 36 planned stops on real processes, 31 of them with a round trip of 80 ms. Every counter matched its confirmed and resolved commits, no stop took over 2.8 s, and the new clients failed no call with a deadline of 600 ms or more. With 300 ms and that round trip, unknown outcomes fell by about half in TypeScript, and not measurably in Java. They still occurred at two calls a second, and rarely during a referral. That led to the second cause.

Another tester read the later changes, and ran both clients beside those with the first fix alone, with a round trip of 80 ms. Through 9 planned stops on four cores, all 13,031 calls committed, with deadlines of 600 and 1,500 ms. Two runs with 15 stops on two saturated cores left many calls refused or unknown in old and new clients, also outside the stops, so they show no gain. In one, the new TypeScript client had 78 unknown at 1,500 ms against 13, and in the other 168 against 147. Every counter matched in all three.

**For users.** A call whose deadline is only a few round trips can fail if its process changes gateways while it opens one share after another, or while its link is too slow for its shares' changes.
