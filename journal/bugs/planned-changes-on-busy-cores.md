# Planned changes fail transactions on busy cores

Reports: K36. Harm: broken promise. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** Drills on five cores failed thousands of transactions, and growth under load failed 356 writes. In the simulation, 203 calls failed when leads went to a new store that was short of processor time.

**Cause.** A lead went to any server that had kept up with the log for 2 s, and was taken away only after it had been slow for a while. Following takes far less time than leading.

**Fix.** Each store measures how late the ticks of its replicas' loops are, and its heartbeat says so. A leader hands a lead back, or to a new store, only once that has for 2 s been no later than twice the leader's own, plus 2 ms. The leader's log says when it waits for that.
A leader that is stopped or drained passes such servers over if there is another.

*What is left* is listed among the limits of the design. The first two hold for any design with a bounded log and fixed machines:

- A store that is too slow to catch up from a checkpoint has the leader slow its log, and with it the writers. Without that brake no call is held up. But a follower that takes in less than the writers offer then [never catches up](a-replica-fetches-checkpoints-for-ever.md), and the group stays one failure from an outage. So the brake stays.
- If all servers are short of time, a stop leaves the same work to fewer of them, and no choice of leader helps. With every store slowed alike, a restart failed 4 of 8,000 calls in the simulation.
- The first leader of a new group is chosen without this measure, and so is the successor of a leader whose replica moves away while its server stays. Both are corrected after some seconds, by the rules for [slow](../decisions/host/slow-leaders.md) and [better](../decisions/host/best-leader.md) leaders.
- The drills and the growth were not repeated, so it is not known how many of their failures had the cause that is fixed.

**Cost.** The heartbeat has one more number. While a store stays short of time, the leads that are meant for it stay where they are, and `status --wait` goes on waiting.

**Test.** In `BackToNormalTest`, `aNewStoreThatIsShortOfProcessorTimeIsGivenNoLeadThatFailsCalls` and `aRestartedStoreGetsItsLeadBackOnlyOnceItHasProcessorTime` fail without the fix. In `aRestartedStoreThatIsTooSlowToCatchUpIsWaitedForAndFailsNoCall`, logs of 100 entries make the brake act: calls take up to 0.44 s, and none fails. With logs of the shipped length the same store slows nobody (`FailoverTest`). In `SlowLeaderTest.norForAMoment` the same brake used to cost one second a fifth of its commits. That passes since [eight appends may be in flight, and checkpoints are further apart](../decisions/host/one-log-transport.md).

**Review.** A tester read the change, and found on real processes that it also held back the handover from a leader that had been found slow. Two of three stores shared a core with 14 busy programs, and the links of the third were delayed by 75 ms. In both of two runs it kept its lead for the whole minute, at 5 commits a second. Before the change it gave the lead up within 11 s, and the rate was 19. No call failed. A drain beside a starved store gave no verdict, as that store was too starved to answer.
