# Turns on one log

**Status: current.** [three-hops](three-hops.md), [late-holders](late-holders.md) and [entries-by-shortcut](../client/entries-by-shortcut.md) go on from it.

## The problem

On 46 machines the header changed hands in 20 ms at half the port, beside a bare floor of 4.7. The queues took 12% of the leader's thread, and 39% in a collapse once deciding had become cheap. `hotEntry` needed 1.8 attempts a commit, and never caught up.

**A quarter of `peak` with a round trip of 1.5 ms has now met its 60 ms, in one short run of nearly the final code. The handoff took 1.22 times the floor there, which misses the goal of 1.15.** Cheaper deciding and bundles came at the same time, and did much of that.

| `delayed.sh 1.5`, `peak --scale 0.25 --gateways 3`, servers of 4 GB, 32 cores | Worst p99 | Handoff | Floor |
|---|---|---|---|
| Before | 236; never; never | | |
| Changes 1 to 6. A checkpoint ran, the host withheld time, and the floor's own queue had a p99 of 102 | 184 | 6.89 | 5.24 |
| The same, with one lane for each gateway and five loops for the clients | 62 | 6.15 | 4.95 |
| All changes, the last one for half of the time | 52.5 | 5.77 | 4.72 |

Each row is one run of 12 or 15 s after 30 s of warm-up. On 46 machines, changes 1 to 6 gave a handoff of 6.95 ms beside a floor of 5.25, and a p99 of 103 for the header and 135 for the entries.

## What changed

1. **A waiting call costs the leader nothing.** Its lane repeats the request once, and is told that it is queued. From then on one message in three ticks keeps all the lane's tickets, and an epoch in the answer shows whether they have lapsed.
   The leader repeats grants, and a lane answers one for an unknown turn by leaving it. So a lost withdrawal now lasts until its ticket reaches the front, where it lasted a second.
2. **A ticket is looked at only when its obstacle has gone.** Each batch used to search the rivals of every ticket at the front. That was 11% of the leader's thread in a collapse on four cores. Tickets that wait for other groups are still polled.
3. **The leader's hub keeps only tails for shortcuts.** It asks for the time at which each tail starts, and copies and folds nothing. That lane was 21% busy at 37,000 commits a second and 7 handoffs, and is 17% at 60,000 and 100.
4. **A likely loser asks for its turn with the attempt,** and the leader queues it as it says no. Such an attempt cannot go in a bundle, so a process does this only in shares where 15% of its attempts lose.
5. **Grants travel with the votes,** and a commit sends no message to end its turn.
6. **A hot attempt gets a batch of its own at once,** unless fewer than 16 commands wait. It is now proposed after 0.03 ms. With no batch in flight, it used to wait until all gathered attempts had been decided.
7. **A long queue stays on its shortcuts.** See below.
8. **An attempt that asks for a turn is not gathered.** It travelled apart from the bundles anyway.
9. **A helper's fold yields after every 16 pages.**

[HotBerth.java](one-group-handoff/HotBerth.java), with ten gateways and hops of 1.2 to 2.4 ms, counts hops and packets but no work. Each row is one seed, and adds to the one above.

| | An entry: mean; p99 | The leader's packets to servers | From them |
|---|---|---|---|
| Changes 1 and 3 | 31.0; 64.7 | 3,220 | 6,045 |
| 5, but still with the message that ends a turn | 33.3; 68.1 | 1,786 | 6,101 |
| 4 | 25.6; 56.0 | 1,772 | 5,003 |
| The rest, and bundles | 23.1; 52.8 | 1,746 | 4,847 |
| Not kept: losers take their turns by the shortcut, in place of 4 and 8 | 24.4; **42.2** | 1,494, and 1,940 more to processes | 3,325 |

Changes 1, 2, 6 and 7 were not timed by themselves.

What they cost elsewhere is known only from four cores of an overloaded machine, with old and new in turn. `storm` made 166, 162 and 159 commits a second before, and 107, 163 and 210 after.
`schedule` with 100 writers, which saturates the folds, made 3,507 and 4,339 without the yielding, and 3,673 and 3,724 with it.

## Where a handoff goes

[stamps-and-variants.patch](one-log-turns/stamps-and-variants.patch) stamps each step, and switches the yielding on and off every half second. These are means in µs, from the first table's last run.

| | Leader to lane | Frame | Network | Applying | Waking the body | Body, and back | Network | Lane to leader | Until proposed | The log's round | Applying | All |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Folds run through | 147 | 94 | 982 | 49 | 429 | 110 | 1,014 | 244 | 34 | 2,537 | 41 | 5,692 |
| They yield | 121 | 85 | 969 | 50 | 251 | 94 | 970 | 210 | 31 | 2,474 | 38 | 5,303 |

A second run gave 5,805 and 5,386. Half of the cores were idle, yet the workers waited for one half as long as they ran. We take it that the kernel puts a woken thread beside a running one rather than start a halted virtual core.
What is left above the floor is mostly the four crossings between threads.

## A long queue was slower than a short one

On 46 machines the header's backlog outlasted a change of leader by 40 s, with handoffs of 9.9 ms at the median against 5.9. We found three causes by reading the code. Each now has a test, but we did not measure their shares.

- The early frame raced with the process's word on its view. If it won, it carried all the entries since the request, which is megabytes. It now waits for a recent view, and a waiting process tells its view with each probe.
- A shortcut was replaced only when it carried nothing, and in a long queue one call follows another. So a console that had shifted its window needed its main session for every later grant. An outdated shortcut now takes no new turn.
- After a change of leader the whole queue asked by its gateways, and stayed there. A waiting call now moves to the shortcut once that is ready. A newcomer to the key does not, as it would lose its lot.

## Other options

| Option | Outcome |
|---|---|
| The entries' turns go by the shortcut (in the patch, `-DallByShortcut=true`) | On one machine their visible p99 stayed at 50, their median rose by 3 ms, and the stores' lanes went from 0.12 to 0.33 cores. The simulation says that it gains with longer hops, so **try it first if the entries still miss 100 ms on many machines** |
| Each grant hurries its follower | 1.6 ms of the entries' p99, for 380 more packets a second |
| The leader writes grants from its own tail | Not built. It would have to judge moves, deletions and eras a second time, which the hub does already, and would save about 0.1 ms |
| Shortcuts are served on the leader's thread | Not built. It would save about 0.3 ms, and add their TLS and probes to the thread that limits the port |
| The client's loop polls while a holder's body runs | Not built. That step takes under 0.1 ms |
| A lane renews a list of its turns | Simpler, but still a look-up for each waiting call in three ticks |

**A wrong guess:** that only turns use shortcuts. A process that is about to move also opened one, to have its next gateway copy the shares. With tails alone it then waited 3.5 s, which `HandOverTest` caught. The two now have different hellos.
