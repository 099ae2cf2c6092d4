# Sixty tunables, and one tick

**Status: current.**

## The problem

Version 0.2.0 had 564 named numbers, and 182 of them were fixed times. None of those could be varied, so nothing showed that no promise rested on one. After the redesign the parts' records had 63 fields,
but 123 fixed times were still spread over the classes. `Silence` derived its thresholds from one tick, yet everybody read it from a static field, so the simulation could not change it.

## Options

| Option | Why not, or why |
|---|---|
| A field for each number, as in FoundationDB's knobs | That makes over 200 fields, most of which must keep an order that nobody has written down |
| Write each constant as a multiple of `Silence.SHIPPED` | It would lower the count and change nothing, since the simulation still could not vary them |
| **Hand each server and each process its `Silence`, and count timeouts in its ticks** | One draw shakes them all, and they keep their order by construction |

Timeouts that do the same job now have one name: `repeatMicros`, `resendMicros`, `unreachableMicros`, `patienceMicros` and `moveMicros`. The last joins three numbers that had to agree and did not know of each other:
how long a process looks for its next gateway, how long a gateway waits for that, and how long a server waits for its gateway. A timeout with a job of its own is still a constant in its class, but in ticks.
Six factors of the limiter, the headroom and slow turns became fields, and nine fields that only move with another became derived. No shipped value changed.

## What drawing them found

In 15% of the turmoils, each start of a server draws its own settings. Half of those starts draw a tick between 5 ms and 2 s, and all draw Raft's timeouts. In 30%, one more process draws its connection's tuning.
To search harder, we also ran with both chances in `Turmoil` set to 1.

| Found in | What went wrong | Now |
|---|---|---|
| 1 of 600 seeds | A large factor for the headroom put a commit 5 s ahead of every clock. Each leader judged the others' proposals by its own factor, so they had to agree on it, and nothing said so | The cap on the headroom is a constant, and the factor works below it |
| 2 of 3,000 seeds | A process that was tuned to look for another gateway at once failed, as it drew its wait from an empty range | It waits at least a tick |
| 1 of 3,000 seeds, with both chances at 1 | **A stale read-only transaction committed**, against promise 2 | See below |
| 1 of 6,000 more | A restarted gateway that had not yet heard the time rejected an honest id as another cluster's. With the shipped tick, that takes 5 s without news of the time | It asks the directory first, and an id that is less than a minute ahead is asked about again |

The third was no fault of a tunable, but of moving shares, which had been written that same day. A gateway sent a read-only attempt to the groups where it believed the shares to be, since such an attempt leaves no record.
Its first copy went to groups 4 and 5. The gateway restarted, did not yet know of the latest move, and sent the whole second copy to group 4, which took it for a repeat. Group 4's yes to the first copy then passed for a yes to both shares.
Now every copy goes to the groups that the attempt names. `CommitsTest` has the story, and it is trap 49.

## What is still fixed

- **About 50 times.** Most belong to sockets, tokens, logs and limits on input, which the simulation does not run or which are no policy. About ten do tune a policy, on the scale of a round trip and not of a tick:
  four in `Margins`, and the slots of `Pacer`, the first check of `Joins`, the gap of `GroupProgress`, the least difference in `SlowLeaders` and the spare part of a lease.
- **About 30 factors and small counts inside formulas**, such as smoothing, the growth of a back-off or the slack of a placement. The balancer came later, with two tunables and about 15 more such numbers. As fields they would bring the sum to over 100. The simulation does not vary them.
- **The real mesh** uses the shipped `Silence`, and the TypeScript client has its own constants.
- **The sizes of replication and the retentions of outcomes** are drawn for the whole cluster, and only from tiny to usual.
