# One rule for "All is well" and the probes

Three finds had one cause. The headline of `status`, its `--wait`, `/ready` and the chart's probe each had a rule of their own.

`Server.whyUnfit` now gives the first reason for which the cluster cannot count on a server. `/ready` answers with it, and the server's report carries it. `ClusterStatus.allInPlace` demands that no server has one and that nothing is unsettled, and both the headline and `--wait` go by that. Whatever is unsettled has a sentence in `awaited`.

| Option | Verdict |
|---|---|
| Make every unready server a problem | A server that is starting needs no attention, and scripts would see the status 3 after each move of a replica |
| Let a slow disk or a cut end `Server.isReady` | That also decides whether a gateway takes processes, and whether it serves. A fault that all servers share would turn every client away |
| **A stricter rule on top of it** | Chosen. A stop, a slow disk and a cut are problems too, as they have advice of their own |

The chart's probe both routes clients and guards restarts, so it cannot fail everywhere. It leaves out groups that are lost, and the slow disk of a leader whose followers are no fitter. The status still names those.

The threshold for a disk comes from the find: with syncs of 0.7 s no call failed, and with 1.5 s six did. It has since been [halved](../../bugs/status-is-well-with-syncs-of-800-ms.md). It takes three long waits, and ends 3 s after the last, so a busy machine's passing stall does not hold up whoever waits.
