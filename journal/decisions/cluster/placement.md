# Which group a new share goes to

**Status: current, for clusters with several groups.**

## The problem

Shares were dealt out to the groups in turn. Applications commit across shares that are neighbours, and name neighbours alike, so
dealing in turn is the worst that can be done to them: with six groups, 88% of the pairs among 16 adjacent shares are in two
groups. Such a commit takes a prepare and a decision in each log, ballots between leaders and marks, and holds views back meanwhile.
In full `peak` that was about a fifth of all commits.

The rival is what range-partitioned databases do: keep neighbouring names together. They split and move ranges as data grows. Our shares
never move, so each must be placed when it is created, without knowing how many will follow.

## Rules that we weighed

- **By the name alone**, such as its number divided by 64, is independent of the order of creation. But one block size suits one
  number of shares: a hundred would all be in two groups. Not built.
- **Join the neighbour unless its group is 15% above the mean.** While there are few shares that allows no runs at all, and with
  thousands it allows more unevenness than long runs need. Not built.
- **A slack of 1.2 times the root of the mean**, and at most a quarter of it. That is about what the fullest of six groups would exceed
  the mean by if names were hashed. A call that creates many shares may also fill each group to its part of the new total. This is `ShareAssigner`.

The first 32 shares are dealt out in turn as before. Among so few, one share can be much of the load. It also means that the
simulation (about one share for each group), the torture (12) and the audit (6) have exactly the placement that they had.

Runs of names with one group, for 400 shares in 6 groups. Dealing in turn gives 400.

| Created | One at a time | 8 at a time | 100 at a time | All at once |
|---|---|---|---|---|
| in order | 62 | 62 | 50 | 37 |
| backwards | 62 | 131 | 59 | 38 |
| shuffled | 61 | 64 | 49 | 30 |

The fullest group had 73 to 76 shares against a mean of 67, and 67 when all came at once and in order. So **batching matters**, and no rule can mend that: groups that are even
at every size must be cut into more runs than groups that need be even only at the end. The benchmarks used to create eight shares at a time. They now create all in one
call, as the guide to operations advises, and the figures below and those of later runs are for that case. Then 17% of the pairs above are in two groups (computed).

## Measured

These runs are of a first version, **pure ranges**, which dealt nothing in turn when one call created more than 32 shares.
Three servers with six groups, and the clients, on 16 cores; one short run each. **The machine was badly overloaded** by other work (load
average 70 to 140 on 32 cores), so small differences mean nothing.

| Workload | Placement | Commits/s | Durable p50 | Confirmed p50 / p99 | Server cores |
|---|---|---|---|---|---|
| `peak --scale 0.1`, `crossMove` | spread | 1,191 | 7.9 ms | 17.5 / 110 ms | 7.0 |
| | neighbours | 1,211 | 5.4 ms | 11.6 / 93 ms | 7.2 |
| `moves` | spread | 43,430 | 10.3 ms | 22.1 / 54 ms | 5.8 |
| | neighbours | 46,210 | 11.3 ms | 21.4 / 52 ms | 7.1 |

`moves` should be the bad case: its popular shares have the lowest numbers, so one group gets 65% of the picks. We saw no loss, and chose pure ranges.

**That was wrong, and the overloaded machine had hidden it.** On quiet 32-core machines `moves` made 51,000 commits a second with pure ranges and 70,000 when spread. Those
were two different machines, but one thread with two thirds of the work explains it. So the first 32 shares are now dealt out in turn however they are batched, which also makes
placement depend less on batching. Computed for 400 shares in 6 groups:

| | Spread | Pure ranges | Ranges after the first 32 |
|---|---|---|---|
| `moves`: picks that fall in the busiest group | 24% | 65% | 29% |
| `peak`: pairs among 16 adjacent shares that are in two groups | 88% | 9% | 17% |

**The last is the default.** It helps only where the oldest shares are the busiest. Busy neighbours that were created later still load one group, and
`--placement spread` is there for such applications.
