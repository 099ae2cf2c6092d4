# What did the audit find in release 0.3.0, and where was its judge wrong?

Release 0.3.0 promises more than 0.2.0 did, and the [audit](audit.md) knew none of it. It was extended from the documents alone. The implementation was read only once a row had been broken.
[verification.md](../docs/verification.md) has the results for the final code.

## How the new promises are attacked

- **Moves and deletions** take milliseconds, and would seldom meet a fault by chance. So their threads are woken 30 ms before each fault, and the judge counts how many were really under way.
- **A deleted share's name** is used again at once. Each new share gets a number of its own, so to the model it is a share that starts empty.
- **The TypeScript client** has a process of its own, which writes the same record. Node and Java read the same monotonic clock, so one judge serves both, and the two languages race for the same objects and ids.
  To see that it can fail, we made a copy of the library report every snapshot's age as 0. That broke the row on ages 12,388 times, and no other row.
- **A backup** is taken with the real command while faults strike, and later restored into a new cluster. What that cluster holds is judged as a snapshot of the time that the command printed.

## What it found

No run broke a promise of safety. All the findings were calls that failed though they should have been served.

| Finding | Cause | Remedy |
|---|---|---|
| A process that woke from a freeze of 11 s had a fresh call refused as overloaded | The forecast counted all the missed periods as growth | Mended in both clients |
| After its own cut-off, a process refused calls on a hot key for 6.5 s | It took the cut-off for an outage of the cluster | Mended in both clients ([admission](admission.md#the-backlog-after-an-outage)) |
| The same, 16 s after a real outage | A cut-off just after the outage prolonged it, as the view stood still | Mended in both clients |
| While one process had a slow link, healthy writers of a hot key waited 5 to 10 s, and six ran out of time | They were queued with the slowest writers | Mended in the leader and the Java client ([slow-holders](slow-holders.md#writers-in-between)) |
| A call whose answer was lost, and whose share was then deleted, ended as unknown before its deadline | It cannot be sent again | The guide now says so |
| Just after a transaction had met a deletion, `open` could still give the deleted share (100 of 810 tries) | The verdict overtakes the notice | The guide now says so |

## Where the judges were wrong

Somebody who had not written these two changes read them and accepted them.

**The audit was stricter than the documents in three ways.** It allowed 5 s after an outage, where the design lets a process shed its backlog for 6.5 s. It did not know that a process which is frozen through the end of an outage
still lacks its share when it wakes, in our run for 0.25 s. And it held a call to its deadline while the audit's own body of 3 s was running. Raising the 5 s would have excused every kind of failure for longer. So `Aftermath` allows only
those two refusals, each only with evidence from the caller's own connection, and the judge prints how many it allowed.

**Torture took an overload for a cluster that was not whole.** It demanded a status without problems, and the status has since learned to name an overload. On six busy cores the median commit took 160 ms, and a third of torture's deadlines
are 300 ms, so the status was right. Torture now ignores that one problem while its load runs, and demands a clean status afterwards. The price is that it would not notice an overload which a fault leaves behind. The audit's row on calm times does.

## The runs before the last ones

Half the clients of these audits used TypeScript, and all had `--moves`. They ran on six cores of a machine whose load was 22 to 66 on 32 cores. All findings but the third came from earlier audits, with Java clients alone.

| Run | Shape | Result |
|---|---|---|
| audit 710 | 5 servers, rush, lost groups | 18 breaches, all of them the judge's errors above |
| audits 721 to 724 | the faults of the final four, for 150 s each | every row kept |
| audit 731 | 5 servers, rush, lost groups, rolling restarts | 2 calls refused, the third finding |
| audit 732 | 7 servers, 5 replicas, rush, lost groups | The first try was void, as frozen processes were ended from outside. The second kept every row |
| torture 733 | 6 servers, 3 zones, changes | no anomaly, but "not whole" as above. No violation with the new rule |
| audit 741 | 5 servers, rush, 200 s of faults drawn from all kinds | every row kept |
| audit 751 | as 731, after its mend | every row kept |
| audit 752 | 6 servers, 5 replicas, 3 zones, TLS, rush, faults drawn from all kinds | **1 of 6,459 calls between faults ran out of time** on the hot object. Every other row was kept |

Run 752 was too much for six cores. At that time even a commit that could not conflict took 0.4 to 0.6 s, against 0.06 s a minute later, and the hot object was written one to four times a second. So a round of its queue outlasted the deadline,
which the design names as a limit. We changed nothing, and did not repeat the run.
