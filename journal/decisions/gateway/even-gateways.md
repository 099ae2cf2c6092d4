# How do processes get back to a gateway that was restarted?

**Status: replaced.** Its rule gave way to [gateway-affinity](gateway-affinity.md). Its reasons for coming to rest still hold.

## The problem

A process left a gateway only when that failed or stopped. After a rolling restart of three real servers under load, they had 59, 37 and no sessions, and would have kept them.

## Who decides, and by what

Each gateway decides for itself, from a count in the heartbeats, and asks single processes to move. They do so as [on notice](../host/handing-over.md): once the next gateway has their shares. We weighed on paper:

- **Sessions that end at some age** need no counts, but move processes for ever in a cluster that is even.
- **The directory's planner** would be one more thing that stops with group 0, for advice that need not be durable.
- **The stopping gateway's notice, as it is,** names no gateway, and ends in being sent away. A referral must be free to come to nothing, so it is a message of its own, and so is the answer `Stay`.

The first rule that we thought of was "well over the mean gives to well under it". It fails twice. When one of nine gateways restarts, the others are only an eighth over the mean. And stores that are gateways only for
shortcuts are empty on purpose, and pull the mean down. So gateways are compared in pairs, and a process moves only to an address that it was given.

## Why it comes to rest

- A move goes from a fuller gateway to one with at least two fewer, so it lowers the sum of the squares.
- Moves start at a gap of a third that has lasted 15 s, and end at a tenth. The 15 s also keep processes from a server that is still taking its leads back.
- Several gateways give at once, on counts that are a little old. So each has only a small part of the gap on its way, and leaves room for one from each gateway that is fuller.
- A gateway may seem well to its peers and yet drive processes away. So a process follows one referral a minute at most.

`BalanceTest` starts 300 clusters at random, and each comes to rest. It is not quite the fewest moves: in `EvenGatewaysTest`, one gateway at the mean took three and gave one, as a process on its way is counted nowhere.

Our first version left a process alone for a minute after it had stayed. In the simulation all had just declined a gateway that they were not given, so the restarted one waited 57 s. A new gateway in the list now ends the rest.

## On real servers

Three servers and `bench peak --scale 0.03 --rate 0.15` shared six cores of a busy machine (load 63 on 32). One run, with 95 processes and 295 commits a second:

| | Sessions of each server |
|---|---|
| Before | 37, 34, 25 |
| After a rolling restart | 59, 37, 0 |
| 16 s later | 59, 31, 6 |
| 19 s | 42, 27, 27 |
| 26 s, and for the 55 s that we went on watching | 34, 31, 31 |

No transaction failed, and the longest wait of the whole run, restarts included, was 496 ms. We have not run it at full size, or across machines.

## What is left

Processes are counted, not their load. The TypeScript client always stays, and so does a process that reaches its gateways by other names than they advertise, as through a load balancer.
