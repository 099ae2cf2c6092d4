# Thin gateways, and cheaper copies in the client

**Status: partly replaced.** [copies](copies.md) says how shares are folded now.

## The problem

Under `peak --scale 0.25 --gateways 3` with one group, the servers should take at most 2.2 times the prototype's cores. **That goal is missed.** This page says where the time goes, what was changed, and what is left.

These are single runs on 32 cores, in this order, with a profiler attached to Hawser. The host withheld 105, 37 and 5 seconds of processor time from Hawser's three runs, and none from the prototype's.
None of them has [the direct write of a frame](../host/one-log-transport.md) yet.

| Cores | Before | With the changes below | The same with TLS, and 2 lanes for 4 | Prototype |
|---|---|---|---|---|
| All servers | 7.44 | 7.26 | 7.60 | 1.48 |
| The gateways' lanes | 3.43 | 3.24 | 3.43 | 0.93, with all else |
| Of that, the kernel's `send` | 1.22 | 1.17 | about 1.2 | 0.68 |
| Sleeping and waking | 0.40 | 0.41 | at most 0.24 | |
| Making frames | | 0.37 | | 0.05 |
| Encrypting | | | 0.45 | |
| The gateways' hubs | 0.50 | 0.52 | 0.52 | |
| The stores' threads and logs | 1.54 | 1.55 | 1.59 | 0.55 |
| The servers' compilers | 0.65 | 0.54 | 0.42 | |
| Drivers | 9.08 | 9.43 | 10.5 | 1.43 |

**Our wrong guess was that making frames is the cost.** It is a twentieth of the servers' time. A third of a lane is the kernel's write, and the rest is spread thinly over code that runs on a cold cache after each waking.

## What was changed

Only the last was measured by itself.

- **A verdict waits for its frame,** if the session's shares are in one group, and at most until the next beat. When the vote came before the feed, a commit cost two packets. The price is that a caller who wants only durability hears of it later.
- **A lone lane also runs the hub.** That is the case on machines with fewer than 8 cores, and so in no run above. The price is that feeds and sessions no longer use two cores there.
- **A slot of the beat is filled to 24 sessions** before the next is used. It showed no gain: attempts, votes and feeds wake a lane far more often than the beat does.
- **A frame is written at once,** from a writer that is lent to the link.
- **The hub appends entries without sorting them** when a feed is in order and closes them, as with one group it does.
- A download copies untouched objects straight from the base's pages, which showed no clear gain, and the secret that signs bookmarks is set up once.
- **The client indexes a tail 32 changes at a time.** Loading one slot of the index for each change was 14% of the client's loops, and indexing is now 1.2%.

[`CopyCost.java`](one-log-thin-gateways/CopyCost.java) times 300 copies of a yard share. There were two alternated rounds on a very busy machine:

| ns | Apply a change | Fold it | Read an object |
|---|---|---|---|
| Before | 224; 258 | 311; 292 | 2,474; 2,516 |
| Batches, with no branch on a slot | 190; 204 | 456; 498 | 3,650; 3,810 |
| **And a loop that only loads** the slots, and one that loads a page | **91; 140** | 293; 423 | 2,587; 3,547 |

Batches alone gained little. The loop's body is probably too long for the processor to have many loads under way. Folding gained nothing, and **a read may have become slower**, as it also goes through the unfinished batch.
The drivers' total above shows no gain either.

## Folding less often, which was dropped

A hub folds each share every second, so most changes copy a cold page. [This patch](../store/one-log/rarer-folds.patch) folds about every five seconds. We expected half the cost.
In one pair of runs of `peak --scale 0.05` on a very busy machine, folds took 0.018 cores for 0.022, downloads 0.027 for 0.025, and the whole lane 0.31 for 0.29.
It also keeps entries beyond the tail's set age, and four of `RandomFramesTest`'s eight seeds then fail where they provoke a net change. It was not tried on many machines, where folds weigh more.

## What is left, by its share of the profile

None of this was built.

1. **Fewer lanes while their sessions are light.** Two lanes for four about halved the cost of waking. But a session's load is unknown when it gets its lane, so packing would put a hundred busy clients on one thread. Sessions must first be able to change lanes.
   A lane with over 200 sessions also sends on every second beat only, which would be a gain by a longer beat.
2. **The hubs' folds,** 0.25 cores here. In one run of full `peak` on 46 machines, which reached only 37,000 commits a second, they were 54%, 68% and 9% of three gateways' lanes, which were 28%, 21% and 25% busy.
   The first two made few frames, so they probably held many shares for few sessions. A hub that dropped the bases which nobody downloads would not fold at all.
3. **Pulses** are 4 of a console's 57 or so packets a second. They could wait for the beat if they said for how long they had waited. Leases and the choice of a gateway rest on their round trip.
4. **In the client,** folds take 1.15 of the drivers' 9.4 cores, and the kernel's sockets and wakings 2.4.
