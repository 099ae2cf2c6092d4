# Moving a share between groups

**Status: partly replaced.** What it says of `force-rejoin` went with that command ([deleting-the-force](../replication/deleting-the-force.md)). The move itself holds.

**The problem.** A share stayed for ever in the group where it was created. Added groups took only new shares, and a hot berth shared its leader with a sixth of the port. A move had to keep every promise
through any crash, keep the subscribers' copies, pause writers for at most 200 ms, and cost other commits nothing. [design.md](../../../docs/several-groups.md#why-a-share-can-move) has the protocol, and `store.safety.Moves` its argument.

The options below were compared on paper. Only the chosen ones were built, so only those have numbers.

## Which groups vote on an attempt

This was the hard part. An attempt is sent again after a reconnect, perhaps through a gateway that knows of a move which the first did not. If the two copies are split among different groups, one can be denied
while the other commits, or both can commit.

| Option | Verdict |
|---|---|
| The snapshot's time decides: up to the seal the source, and after it the target | A gateway must know that no seal lies below the snapshot. A snapshot from a shortcut or from another gateway can be ahead of its hub, so commits that meet no move would wait. The directory would also need each share's history. |
| Votes name the set of groups | It stops a mixed tally. But a no from one set says nothing of the other, so *denied* would no longer be final, and the proof of the commit protocol would start again. |
| The ledger moves with the share | It does not record shares, and adding them costs every commit. |
| **The attempt names its groups** | Chosen. The commit protocol and its argument stay as they are: "not here" is one more reason for a logged no. It needed a new message in each direction, in both clients. An attempt on shares that never moved has the same bytes as before. |

A group takes a share of which it has no note for its own. So a gateway must not pass on writes to just any group that a client names. If it has the share elsewhere, it only asks the named groups for their votes, and they log a no unless they have voted.

The price is that the transactions which wait during the pause run once more.

## Prepared attempts

Taking prepared attempts along would change their set of groups in mid-vote, and would have to carry marks, doubts and escrow. The source waits for them instead. The hold on new attempts is only in its leader's memory, and the seal
checks again as it is applied, so a crash during a hold needs no recovery. A commit in doubt therefore delays the move, and not the writers.

## How the copy catches up

Replaying the source's feed in the target would need a window of the feed that is long enough for any share. Every key already has the time of its last write, and the tree finds later times without a scan, so a pass simply
has the keys after the last pass's closed time. It must be the closed time and not `last`, as a prepared attempt can still commit below that.

## How a hub follows

A hub could copy the share afresh from the target. Copies come at 32 MB/s, so views would stand still for 1.6 s at 50 MB, and watchers would get a net change in place of commits. It could also subscribe to the target before the seal, which
needs a second path for the hub that was not told in time. It asks the target for the entries since the arrival instead, and takes a fresh copy only if the feed no longer has those.

A tap never changes its group. It gets a successor, and each lane goes over to that on its own thread, so no lane can pair one group's closed time with another's entries.

## Measured

One busy machine (load 34 on 32 cores), three stores and a gateway as real processes. Twelve processes each kept one call in flight on the moving share: blind puts, adds in three groups, and one hot counter, 4,000 to 5,900 commits a second in all.
A call lasts until its commit is in its own view. Each row is six moves.

| Share | Slowest call in the 2 s before | Slowest call during the move | From the order to the end | Failed |
|---|---|---|---|---|
| 1,000 objects, 0.2 MB | 9 to 11 ms | 13 to 34 ms | 0.2 to 0.5 s | 0 |
| 200,000 objects, 50 MB | 10 to 22 ms | 14 to 26 ms | 1.9 to 2.0 s | 0 |

One run of `bench peak --scale 0.05 --fault move-hot-share`, at a load of 68, had no failure or violation, and its longest wait was 90 ms. Nothing has been measured across machines.

## Checked

- [moving.pml](../../../verify/model/moving.pml) holds for one move (2.3 million states) and for there and back (7.1 million). Spin finds each of its nine planted faults. It leaves out calling off, deletes, read-only attempts and attempts that name two moving groups.
- Traps 60 to 64 and 66 were caught by seeds 33, 3, 19, 7, 68 and 41. Trap 65, a view that passes the target's round below the seal, survived 1,200 seeds, as it needs a target whose stamps lag. `FramesTest` catches it.
- Four minutes of torture, with 285 orders to move taken during 15 rounds of faults, found no anomaly in 95,921 transactions.

## Wrong guesses

**"A read-only attempt leaves no record, so its copies need not agree."** At first a gateway sent those wherever it had the shares. But a vote names only the attempt and the group, so a late yes to one copy counted for another that had more shares in that group,
and a stale read committed. The model has no read-only attempts, and 4,200 seeds missed it. A run with all tunables drawn found it. They now go to the named groups too (trap 49).

**"A group's log always has the moves that the directory has."** Not after `force-rejoin` with lost disks. A target that had forgotten an arrival never gave a copy of the share again. A leader now logs the directory's word in that case.

## Left

- A first pass that takes longer than deletes are remembered (60 s, or about 1.8 GB) starts again if the share has deletes, so such a move may never end. It can be called off.
- If a share's keys are overwritten faster than they are copied, the passes stop shrinking, and the seal comes anyway. The pause is then as long as a pass.
- Turns that were queued at the source are served there, and their holders' attempts go to the target. Ranks keep their order, and nothing is carried over.

## Waits that outlived an outage

Two of 15,000 new seeds could not open a share within 5 s of the last fault. A hub asked for a copy at doubling intervals of up to 8 s, and a move's target asked for a piece at up to 4 s, so both slept on long after the
leader could be reached again. The doubling is there for slow links, and now applies only once a first piece has come. Until then both ask about once a second. After an outage of 6.5 s, a move used to end 3.2 s later.
