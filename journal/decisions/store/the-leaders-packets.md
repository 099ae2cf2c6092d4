# Would fewer packets at the leader shorten a handoff?

**Status: nothing of this is built,** except that the entries' turns left the shortcut.

## The problem

[In the second visit](../../runs/0.7.0/real-machines.md#the-second-visit) every step of a handoff that passed the leader's machine was slow. That machine had 3.9 of its 6 cores busy, and its server took only 2.3 of them. The rest went to the tunnel between the machines, for 27,000 packets a second, where the prototype's leader has about 9,000.

| Packets a second at the leader | In | Out |
|---|---|---|
| Gateways' bundles, reruns and turns, and their acknowledgements | 8,600 | 4,100 |
| Followers | 2,000 | 3,000 |
| Shortcuts, of which the counters miss those that closed | about 4,000 | over 1,550 |
| Heartbeats, polls and announcements | | 900 |

So we expected that halving them would take a fifth off the handoff.

## Options

[variants.patch](the-leaders-packets/variants.patch), for `ad1434618`, has five of them. Three more bounded what the background's writes cost the log. All eight were switched independently every 3 s, in one run of 147 s on bad hosts, in which the header's queue never emptied and a handoff took 14.6 ms. Each figure is the change in percent, with its standard error, from a regression of the logarithms with a trend that may bend every 24 s.

| | Handoff | The leader's machine | Ordinary p50 | Entries' p50 |
|---|---|---|---|---|
| Gateways send by way of their followers, which join the messages | +6 ± 3 | **−12 ± 2** | +20 ± 3 | +46 ± 8 |
| Gathered attempts wait up to 8 ms, but ride with any urgent packet | −5 ± 4 | −4 ± 2 | +2 ± 3 | +4 ± 9 |
| Ordinary batches are 6 ms apart | +3 ± 3 | +3 ± 2 | +63 ± 3 | +34 ± 8 |
| Entries take their turns by their gateways | 0 ± 4 | −3 ± 2 | +2 ± 3 | +11 ± 10 |
| Entries take them by the followers' shortcuts | +5 ± 4 | 0 ± 2 | +2 ± 4 | +5 ± 10 |
| Checkpoints stand still | +1 ± 4 | −4 ± 2 | 0 ± 3 | −5 ± 9 |
| The history is not packed | +3 ± 4 | −3 ± 2 | 0 ± 3 | +3 ± 9 |
| History and checkpoints are synced in small pieces | +1 ± 4 | +3 ± 2 | +7 ± 3 | +24 ± 9 |

**The guess was wrong.** The way by the followers did shorten the two steps into the leader, by 8% and 24%. But it put the same packets on the followers' machines, whose part of the log's round then took a fifth longer. A handoff passes three machines and a holder, and only taking work off all of them helps. Riding along may gain a little, but not enough to tell from chance.

The entries lost nothing by their gateways, so their way by the shortcut is deleted.

## Priorities and slices

The machines' kernel packs threads onto few cores, and does not preempt. Since Linux 6.12 a thread may ask for a short slice, which lets it go first when it wakes. A script switched that, and the background's priority, every 4 s in one run of 128 s, on all machines.

| | As it is | Loops have slices of 0.3 ms | The background is `SCHED_BATCH` at nice 10 | Both |
|---|---|---|---|---|
| The header's commits a second | 37.8 | 35.8 | 39.3 | 42.2 |
| The leader's thread awaits a core | 0.22 | 0.22 | 0.21 | 0.21 |
| A driver's loops do | 1.30 | 1.24 | 1.24 | 1.21 |

That is a tenth at best, as [in 0.6.0](../../runs/0.6.0/real-machines.md#priorities), and would need native calls. The wait for a core is mostly the host's, which no priority in the guest can shorten.
