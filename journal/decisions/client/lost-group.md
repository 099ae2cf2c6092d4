# A lost group

**Status: current.**

## The problem

A view is at the lowest closed time of its shares. So while one group had no majority, a process stalled on all its shares: of 4,154 transactions on healthy shares, none was confirmed within a second.
Closing the dead shares by hand cured it. The library should do that itself, and open them again.

## The choice

The process decides, from the list of unreachable shares that the gateway's pulses already carried. It sends `SetAside`, and later `Reopen`. To the frames these are a close and an open, so the argument
against torn views needs nothing new, and no promise rests on when a share is set aside. These options were thought through and not built:

| Option | Why not |
|---|---|
| Plain `Close`, and an `Open` that waits | An unanswered open stops shortcuts from moving the view, so hot keys would be slow for the whole outage. Pulses would no longer name the share, so a process would stay with a gateway that alone is cut off. |
| The gateway drops and adds the share by itself | A shortcut may have taken the view beyond the main session's, and only the process can hold it still for a join. |
| Keep the old copy in the view, marked as stale | Beside newer shares it can show a container twice. |

## What else stood in the way

- **Calls that were already sent** wait for the lost group until their deadlines. They now give up their room in the limiter and their lines.
- **A returning share and a doubt.** An open holds the whole view back while the new share may have a commit that another has in doubt. A returning share would do that to every process, just as the group
  comes back. It stays out instead, while its copy follows the frames. So `Doubts` now notes which share a commit has arrived in.
- **Late attempts.** A gateway goes on sending attempts for up to a second after a group has gone, and the last would be parked 2 s later. Once one has been parked, those that wait for the same group get
  two thirds of the time. The first version gave them 100 ms, which would have made commits late that had hardly waited.
- **An open that had timed out** was repeated for as long as the group was down, and kept shortcuts off. It now ends with its call.
- **Watchers.** If a returning share were reported as all new, a watcher's own copy would keep what had been deleted meanwhile. Its changes are counted from what that watcher last saw.
- **The return was first a fresh copy.** Every process would download those shares at the same moment, with its view standing still meanwhile. `Reopen` names the old copy's view, and gets the entries or the net change.

**A view that ran ahead of every disk.** Setting shares aside hurried a frame to the gateway's clock, and a view with no shares left went to that very time. In one seed that clock had leapt by two minutes and all servers then
restarted, so the shares could not rejoin until the cluster's time had got there again. The frame is now hurried to a time that some group has logged.

## What was measured

In the simulation (`LostGroupTest`), with a commit across both groups started every 20 ms, every commit on the healthy share takes under 50 ms from the third second on, also while the other share returns.

Three runs of `peak --scale 0.05 --fault lose-group` on one shared machine had no violation, and no call on healthy shares failed after the first 3 s. The table has the p99 in ms until confirmed.

| Run | Whole seconds before the fault | `status` from second 3 | `hotHeader` from second 3 | Longest stall |
|---|---|---|---|---|
| The first version, with the machine loaded to three times its cores | 23 to 123 | 373 | 1,892 | 3,340 |
| With the unasked pulse and `Reopen`, on a quieter machine | 4.8 to 7.0 | 9.3 | 4.8 | 2,235 |
| The same, and a leader ignores holders' waits of over 100 ms | 5.1 to 5.7 | 11.0 | 10.0 | |

So the usual p99 was not quite met. In the first run the backlog of the stall took until the fifth second. The levers for that are the 2 s of `Silence.unreachableMicros` and of parking, and a shorter time would make
shares leave during an ordinary failover. In the other two, the backlog was gone within the third second, but the median stayed at 5 to 9 ms for five more seconds, and then fell to about 2. That looks like the hot group's lag,
which shrinks only by 75 microseconds a turn. I guessed that holders who had waited for the lost group had raised it. Ignoring their waits changed little, so that was taken out again. The burst after the stall is the next suspect.

Traps 50 to 52 are in the leaving and the return. The simulation caught them at seeds 497, 12 and 9.
