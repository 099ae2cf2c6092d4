# Should a commit go through its gateway, or straight to the leaders?

**Status: current.**

## The problem

In version 0.2.0 a commit crossed its gateway's link four times, beside 85 MB/s of frames. Its writer heard that it was durable after 24 to 32 ms at the median, where four bare hops and an
fsync take 5. Probes showed that packets cost more than bytes on these machines, so the cure had to take packets off the links that a commit uses.

## Options

1. **Light gateways.** Keep the path, and make gateways so cheap that there can be many. Each holds only its processes' shares ([gateway-affinity](gateway-affinity.md)) and is fed only those
   ([filtered-feeds](filtered-feeds.md)).
2. **Straight to the leaders.** A process keeps a session with each server that leads one of its shares, and sends an attempt to the leader of its first share. That saves two hops of six, and no commit
   meets a frame. [direct.patch](commit-path/direct.patch) applies to commit `583856c9`. It was built to be measured, and does not survive faults.

Servers that carry nothing but commits were not built. They would save no hop, and would take cores from the same 96.

## Measured

Full `peak` with TLS, on 6 stores of 6 cores and 20 gateways of 3. Each was run once for 25 s, one after the other on the same machines, whose hosts were busy. Times are in ms.

| | Light gateways | Straight to the leaders |
|---|---|---|
| `status`: durable, p50 | 15.4 | 25.5 |
| `status`: confirmed and visible, p50 / p99 | 41 / 105 | 67 / 155 |
| The header's commits a second | 100 | 29 |
| Four-hop floor to the hot group's stores: idle / under load | 4.3 / 5.0 | 5.3 / 12.6 |
| Packets a second that a store with one leader sends | 6,000 to 11,500 | 14,000 to 15,000 |
| The same, for the median gateway | 15,700 | 11,500 |

The hosts withheld more during the second column's run, so it overstates the loss. But the cause is plain, and does not depend on them. A gateway gathers the attempts of 150 processes into one packet for
each leader, and gets their votes back in one. Without it, every commit is a packet into a store and another out, with TLS on each. That moves packets from 20 links that have room to the 6 on which
every round of replication travels. The bare floor through the stores more than doubled.

## Decision

Commits go through the gateway. Only the turns on a hot key go straight to its leader ([handoff](../store/handoff.md)), because there are few of them and each one's hops are paid by the whole queue.
A browser works through one address as before.

**Our wrong guess** was that two saved hops, about 2.5 ms, would outweigh the packets. On a network that does not charge by the packet they might, and the patch is there to try.
