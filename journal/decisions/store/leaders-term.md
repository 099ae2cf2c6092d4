# A leader's term

**Status: current.**

**The problem.** A stress check found two bugs by reading diffs. [A former leader tore a fetch](../../bugs/a-former-leader-tears-a-fetch.md), and [a full batch dropped a decided commit](../../bugs/a-full-batch-drops-a-decided-commit.md). Twelve million commits on real servers and 4,220 seeds had met neither. A seed has a few hundred small transactions, so it never made an answer of 32 KB or a batch of 1 MiB.

## Ending the term

| Option | Verdict |
|---|---|
| A `stopped` flag where the pledge is made | It cured the reproduction: none of 420 fetches was torn. But each part already had its own flag or timer to cancel, and two had been forgotten |
| One loop for the term, which runs nothing afterwards | Chosen. `TermLoop` replaced the flags, and a new part cannot forget it. It costs one wrapper for each task |

Three invariants are always on. A former leader sends nothing, no pledge rests on another leader's batch, and the batcher's queues hold all that it has taken on. A false one would halt a server, so they were run through the seeds below.

## Drawing sizes

`Size` lists 23 sizes that decide whether work is split, paced or put off. They are no settings: only the simulation's `World` gives other values than the shipped ones. A server with absurd tunables draws them all. The act `Handovers`, in a tenth of the seeds, draws those that drop no work, and drains three leaders under fetches, lookups and commits across groups.

We did not make the data large instead, as megabytes in each batch would make every seed slow.

Not drawn are the limits that users are told, the sizes of buffers, and the thresholds inside the safety core, the history's files and a gateway's sessions, such as `Prepared.FEW_CLAIMS` and `Outlet.FULL_PACKET_BYTES`. The hot and cold paths behind those rest on their own tests.

The draws found [a third bug](../../bugs/a-batch-overtakes-the-start-of-its-era.md) in the 26th harsh seed.

## Does it find the two bugs?

Traps 240 to 243 put each bug back, with its invariants and without.

| Trap | What catches it | The act alone | Whole seeds |
|---|---|---|---|
| 240, a former leader answers | An invariant | 19 of 30 runs | Seed 71, the third that has the act |
| 241, the same without invariants | The model: a fetch saw what never was | 9 of 160 runs | Not run. One in 200 would follow |
| 242, a full batch drops what is due | The invariant | 23 of 30 runs | Seed 71 |
| 243, the same without the invariant | The recovery: a new process cannot open all shares | 2 of 218 runs | Not run. One in 1,000 would follow |

Most of what 243 drops is a read's question, which only costs time. With the fixes in, no invariant fired and nothing else failed in the 300 ordinary and 60 harsh seeds of `SeedsTest`, nor in 276 and 238 with an earlier form of the act.

Small sizes alone were not enough for the judge to see a torn fetch. These were our wrong guesses, in order:

| The act | Torn fetches, with no invariant |
|---|---|
| Drain each server for a moment | 0 in 25 runs |
| Also delay Raft's messages to it | 0 in 42 |
| Also hold receipts back, so that large answers queue, and make one map larger than the others | 0 in 266 |
| Drain the leader, and wait until its lead has moved. Most drains had been undone before that | 0 in 61 |
| Delay Raft's messages only once the successor is known | 2 in the first 53 |

The last step mattered because a slow leader steps down with a batch in flight, and its pledges then stay at that batch's stamp. Only a leader that was idle claims too much. The invariants need none of this luck, since they fire at the first late answer.

## Two harsh seeds that failed

Of 247 further harsh seeds, two failed shortly before commit 8756945f8. Neither broke an invariant, and both had the shipped sizes. We blamed the judges for both. A second reader [agreed for the first](../../changed-tests/a-gap-that-a-recovery-names.md), and [mended the product for the second](../../bugs/a-put-off-feed-falls-off-the-tail.md).

- **1000001086, a gap in the history after a recovery.** A group of one replica moved to a new server by a checkpoint. Faults lost the answer to that server's first request for the history, and cut off its second, so the move had not ended. The operator did not seal the old server, and emptied its disk, which had the only copy. The report named that server and the exact time from which the history is whole, and readers are told of the gap. With all folders sealed, the seed passes. `Disaster` demands a whole history whenever no commit is lost. It should demand one from `LeftHistory.wholeAfter` on, and news of the gap before that. A scripted story of this found [a report that was silent](../../bugs/a-recovery-says-that-nothing-is-lost-without-any-history.md).
- **1000001099, fairness in a storm.** One transaction was overtaken by 27 commits of five processes, and committed after 42 ms. We first blamed a change of gateway, but that came after the wait. The seed's shape draws a feed tail of 512 bytes, which holds about four steps, and chunks of 65 bytes. The leader feeds a gateway at which nobody waits only every 4 to 8 ms, so this one fell off the tail four times and began its copy of the share again each time. The turn was ready after 9 ms, but its grant waited 29 ms for a frame, and its lease ran out meanwhile. The transaction kept its rank and won its next turn. With the shipped tail of 8 MiB from the start of the storm, the seed passes. `Storm` counts overtakers as if every gateway could keep up. The tail, its draw and the judge are those of 0.5.0.
