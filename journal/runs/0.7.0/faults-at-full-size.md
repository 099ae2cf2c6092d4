# Faults at full size

The machines are those of [the port's runs](real-machines.md), with five stores in place of three.

## The questions

1. Does the full port lose anything, or stay down, if five replicas lose power, disks and paths in the middle of a storm? One machine holds only a quarter of the port, and cannot drop what was not synced.
2. Which of the five ways to shorten an attempt brings the entries' p99 under 100 ms? The last trial met bad hosts, and one machine's packets cost too little to tell.
3. Why did one view in fifty stand still for 4 s after a slow spell? This time every JVM logs its collections.

## The answers

The code was `66b4e98b2`. The hosts were fair, with an idle floor of 5.3 ms whose queue had a p99 of 31 ms. The visit cost 96 core-hours. The prototype did not run.

### Three replicas, with no fault

A run of five minutes **failed no call,** and had a worst p99 of 177 ms. [performance.md](../../../docs/performance.md#many-machines) has it.

### Five replicas, with faults

**Nothing was lost, and no view was wrong,** in 17.9 million commits. It is one run, with one fault after another, and [stalled views were logged](real-machines/stalled-views.patch). A first try ended at its first power cut, which took the floor's responder with it.

| Second | Fault | What it cost |
|---|---|---|
| 10 | A gateway froze for 20 s | No failed call. **Its processes' views stood still for up to 5.4 s,** while its neighbours copied their shares |
| 64, 102 | Two followers lost power, and then the other two | No failed call, and no second's ordinary p99 over 220 ms |
| 76 | None | **Some views stood still for 2 s,** while one driver had no idle time during a collection |
| 143 | The leader and a follower were cut off | Ordinary calls were normal after 4 s. The header had no slack to catch up, and failed a few calls a second until the next fault |
| 175 | All that the stores sent was 8 ms late for 12 s, and the leader and a follower lost power amid that | No ordinary call failed. The entries were normal after about 10 s, and the header after 35 |
| 226 | The leader's disk did 20 operations a second for 15 s, and a follower lost 3% of its packets | **About 500,000 calls failed,** as [the leader stayed](../../bugs/a-busy-leader-with-a-crawling-disk-keeps-the-lead.md) |
| 264 | All stores lost power, and were started about 3 s later | The first commit came 13 s after the cut, and the full rate after 17 |

### Five ways to shorten an attempt

[The switches](real-machines/the-entries-window.patch) changed every 3 s for 192 s, in a balanced plan of 16 combinations. These are the changes in percent, with their standard errors.

| Switch | The entries' p50 of 21 ms | Their p99 of 113 | The ordinary p50 of 19 | Their p99 of 66 | The header's p99 of 88 |
|---|---|---|---|---|---|
| The hot share's attempts are not gathered | −10 ± 5 | −5 ± 7 | 0 ± 3 | −9 ± 6 | +6 ± 13 |
| Only bundles are sent unhurried | +5 ± 5 | +4 ± 7 | +3 ± 3 | −1 ± 6 | +11 ± 13 |
| Crowded sockets do not nap | −5 ± 5 | +1 ± 7 | −15 ± 3 | −7 ± 6 | +11 ± 13 |
| Lanes do not nap | −11 ± 5 | +2 ± 7 | −7 ± 3 | 0 ± 6 | +14 ± 13 |
| Gathering takes 2 ms, and not 4 | −1 ± 5 | −4 ± 7 | −5 ± 3 | −8 ± 6 | +4 ± 13 |

**None moves the entries' p99,** and all lean against the header, so none was adopted. We had guessed that the p99 is five attempts long, and would fall with the median. It did not, so the savings in packets are not what stands in its way.

### The stalls

Both calm runs had one stall of views, of 2.1 and 2.5 s. The first began in the very second in which a gateway that had been slow was allowed to take processes again, and 172 came within 4 s. No collector paused. We blamed the referrals for the stall at second 76 too, and were wrong, as those were another driver's. So the stalls of the calm runs are not traced.

The samples of the run with faults speak against that for the stall at second 76. The referred processes left gateways 17 to 19, and all but a few were of one driver. The views that stood were at gateways 9 and 10, whose lanes were mostly under half busy, and whose frames waited for receipts. Another driver, which had processes at gateway 10, had no idle time from second 76.6 to 79.6, while its collector took over a core. So those processes were probably just not reading. The stalls of the calm runs have not been traced.

## The second visit

### The question

A leader now leaves a crawling disk, and a gateway serves views while it copies. Do both hold at the full load, at which they were found? And have the day's changes to turns and memory cost the calm run anything?

### The answer

**Both hold.** The code was `115eb3c23`, on other machines. One run of 150 s with five replicas had no violation, and failed 2 calls of the header.

| Fault | The first visit | Now |
|---|---|---|
| A gateway with 200 processes froze | Views stood still for 5.4 s | The worst second's p99 was 1.9 s, and the third second was normal |
| The leader's disk crawled, and a follower lost 3% of its packets | About 500,000 failed calls | The lead moved after 2 s. Ordinary calls waited for up to 3.1 s, and none failed |
| A gateway lost power | | No second's ordinary p99 was over 200 ms |

### The calm runs

**The new code did worse than the old on the same machines, and we do not know why.** Two runs of five minutes [failed 4,818 and 10,397 calls](../../bugs/a-busy-driver-fails-calls-on-fair-hosts.md), nearly all on two drivers. The lead moved four and three times, and several gateways called themselves slow.
`66b4e98b2` then ran for four minutes. It failed no call, and had p99s of 203 ms for the header, 130 for the other hot classes and 79 for the ordinary ones. Its handoff took 6.9 ms, against 9.0 and 7.6. Its idle floor was 4.4 ms, and its loaded one 5.0 against 6.0, so the hosts may have been calmer too.
