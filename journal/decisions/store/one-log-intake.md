# An attempt's way to the deciding code, and back

**Status: partly replaced.** The second thread now [reads and writes more](a-busy-leaders-loop.md).

## The problem

On [46 machines](../../runs/0.4.0/one-log-many-machines.md) the leader's thread took 26 µs a commit, and the port needs 5. About 12 of them went to admission, answering, decoding, sockets and replication.
Each attempt was a dozen objects and two map entries, which were met again at three later stages, when they had left the cache. So a backlog made each commit dearer, and the rate fell from 44,000 to 26,000.

## The design

1. **Bundles.** A lane sends its small first attempts on one group as one message. The leader checks what they have in common once, and queues the bytes. When a batch is cut it reads up to 64 at a time into one reused table (`PlainAttempts`).
   An attempt that meets no turn and plainly passes is committed from there, and its id and time are copied into the bundle's answer. Any other is decoded, and goes the old way. So the quick path only ever says yes, and no rule exists only in it.
2. **Everything else goes ahead of bundles:** holders, reruns, fences and the hubs' rounds.
3. **Another thread reads bundles** while the group is paced, or the lane awaits eight other votes. It wakes the leader only if nothing else has within 250 µs.
4. **That thread writes for a loop that is over 85% busy,** until that is under 60%. Each crossing of threads costs a handoff about 0.15 ms, so at the port's load the leader writes for itself.
5. **Votes leave for the followers at once.** In a paced group they had waited for the next batch, a millisecond on average.
6. **A hub prefers another follower** once its own has been 10 ms late in one round of twenty.

## What it gains

On the 46 machines one group now carries 60,011 commits a second, with the leader's thread 43% busy. That is **7.2 µs a commit, and misses the 5.** It is one run, with steps 1 to 4, and with the cheaper [deciding](one-log-deciding.md) and turns of the same day.

| µs a commit | Before | After, from the profile |
|---|---|---|
| Admitting, decoding and answering attempts, with their turns | 9.6 | about 1.9, of which bundles take 0.4 |
| Sockets, TLS, wake-ups, replication and the rest | 5.5 | about 3 |
| Deciding and applying | 10.9 | 2.3 |

The reading thread takes another 2.5 µs. What is left in the second row goes by the packet and not by the commit: the messages of turns, the followers' acknowledgements, and two appends for each batch.

These are single runs on 32 cores with [profile.py](one-log-intake/profile.py), in thousands of commits a second. Only the two figures of one cell shared a machine, and machines differ by a sixth.

| | `moves` | `moves --clients 4` |
|---|---|---|
| Before | 80 to 98 | 33 to 63 |
| Bundles, still decoded for deciding; and decided from their bytes | 97; 116 | 83; 88 |
| Without and with steps 3 and 4, direct writes, and followers that feed from 20,000 a second | 134; **126** | 103; 103 |
| And stale attempts are denied without a batch | | 138 |
| The same with the JVM's own inlining | 118 | 129 |

A lone commit took 0.89 ms. Steps 5 and 6 were not timed.

## What failed, and wrong guesses

- **Steps 3 and 4 showed no gain on one machine.** They took sockets from 21% to 3% of a saturated leader. But wake-ups doubled to 6%, and in that run a hub copied its shares, for 8%. With three gateways and 31,000 commits a second, the thread went from 69% to 66%.
  We kept them for what the reading thread takes off the leader among twenty gateways.
- **More inlining gained nothing,** so the flags stay. The servers had huge pages already. A collector without load barriers was not tried again, as [its pauses](../host/one-log-transport.md#the-collector-and-the-compiler) are two handoffs long.
- **A turn was spoiled by an attempt that had waited in a bundle,** since that had the older rank. Adding its wait to its rank was not enough, as the way to the leader counts too. It now takes the rank of the moment when it is decided.
- **A turn with 600 claims could wait for ever** if it asked a table of hashes about all unapplied writes. It now looks only until those that were decided before it queued are applied.
- **The leader dropped attempts whose view was ahead of it.** A follower can feed a batch before the leader has applied it, and such a bookmark passed for one of a lost history. The attempt waited 300 ms to be repeated. A seed found that once followers fed more often.

## Overload

A backlog at the leader is now free, but it still makes snapshots old. So a lane sends a group only what that serves in 0.3 s, and holds the rest back. That also ended [the flood](../../bugs/a-flood-of-adds-stalls-a-group.md).

After a failover on the 46 machines a starved store led for ten seconds, and attempts waited in the lanes for up to 7 s. By reading, a client takes any delay that lasts 7.5 s for a longer way, and then allows twice as much, so the backlog stays.
A lane now asks a process to hold back when its attempt has waited 0.7 s, and a process that is asked does not draw that conclusion.

**The goal, 95% of capacity at twice the offer and normal 2 s after, is not shown.** These are all the runs of `peak --fault overload`, whose callers do not repeat refusals.

| | Capacity, a second | Goodput | Normal after |
|---|---|---|---|
| 32 cores, `--gateways 3 --scale 0.06 --rate 6 --writers 8`, before lanes asked to hold back | 41,000 | 77% | **Not within 21 s.** Half of the calls went on being refused, many for stale views. The cause was not found |
| Four cores of a busy machine, `--scale 0.02 --rate 4`, with that | 8,700 | 84% | 1.1 s |
| The first again, with that† | 41,500 | 72% | **Not within 21 s.** The leader's thread was then 29% busy, and the generator was seconds late, so we suspect a driver |
| `--scale 0.04 --rate 3`, and each store's thread shares a core with two busy loops† | 18,800 | 67% | 0.4 s |

† The host withheld three to five cores. [A later page](../client/recovering-from-overload.md) has the likely causes.

With seven such loops for ten seconds†, 25,000 commits a second fell to 3,500, and were normal within about 2 s of the loops' end. On the 46 machines, a second frozen leader stalled the port for 0.8 s and failed no ordinary call, and those were normal after 7 s. That run also had other changes to failover.

## What limits `moves` now

- **One client:** its loop and its lane, at about 6 µs a commit each, and the cycle of 7 to 8 ms for 1,024 calls. Both profiles are flat. 200,000 a second need all three a third shorter.
- **Four clients:** the leader, at 7.3 µs a commit. A commit takes 1.7 runs there, and losers and reruns still become objects. A no straight from the table, and bundles of reruns that go ahead of the others, might save a fifth.
