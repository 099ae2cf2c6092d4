# Five stalls were never traced

Reports: K22. Harm: hang. State: not reproduced.

**Found by** a review of 0.6.0, in the records of earlier runs. None of them had a cause or an open page.

**For users.** On starved hosts, a group, a restarted server or a client has a few times stood still for 4 to over 75 s, for no known cause. No data was lost.

| Stall | Where it was seen | What is suspected |
|---|---|---|
| Restarted servers were still far behind after 75 s, which row 42 forbids | Three runs of [the fourteenth check](../runs/0.6.0/checking-the-promises-14.md) | Two of the runs had about one core. In the other, the server had taken 22 s to start |
| A group twice committed nothing for 4 s, a few seconds after its lead had moved, with no election | The same check | The machine's disk |
| One driver failed 11,000 calls in 15 s with stale views, though its host withheld little | [Real machines](../runs/0.6.0/real-machines.md), in the tenth visit | Its compiler, collector and workers were busy |
| A client paused for 9 s | [A trial of calls and turns](../runs/0.6.0/trying-calls-turns-and-gateways.md) | Pauses of 5 s struck two programs at once, and so were the server's or the machine's |
| Up to 64 views were stale again for 1 to 4 s after a cut had healed, and about 130 for 5 s after a store had returned | [On 500 machines](calls-fail-on-after-an-outage.md) | Processes were being referred back to the healed gateways, one of whose hosts withheld half of its cores |

**What was tried.** [Runs of the full port](../runs/0.7.0/faults-at-full-size.md) with logs of collections and stalled views met two kinds again. Views stood for 5 s while a gateway copied their shares, which [is mended](a-reader-of-all-shares-stands-still.md) for most. And one driver failed thousands of calls though its host withheld nothing, which is still untraced. Each of the five was seen in a run that kept too little to tell a starved host from a fault of ours.

**What would trace them.** A run that keeps, for each second and process, its threads' time running and awaiting a core, its collector's pauses, its longest fsync, and the servers' logs. A stall in which none of those stands out is ours.
