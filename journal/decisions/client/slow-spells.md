# A slow spell is no overload

**Status: replaced.** The window, the backlogs and the allowance for slow spells gave way to [admission](admission.md).

## The problem

A rolling restart must fail no transaction, and [one](../../runs/0.2.0/operator-drill.md#the-third-drill) had 147 refused as overload while a server took its leads back. The client's queue already tolerated "two seconds of work".

That run did not record who refused. Its longest wait, 2,055 ms, is about where a client's full queue gives calls up. So we had the benchmark print each refusal's message, in rolling restarts on three cores that could not carry the load.
Most came from the client's queue for the window, but the queues for keys and the lane's backstop refused too. All three [judge by the present rate](overload.md#who-is-refused), and that is the flaw: **by the rate of a slow spell, any queue looks long.**

The window adds to it. It is cut to what carries the usual rate at the usual delay. If rounds take 500 ms for a while, it lets a fraction of the load through, though the cluster would take all of it.
In virtual time, four such seconds at half the cluster's capacity were enough for refusals (`OverloadTest`).

## Options

| Option | |
|---|---|
| Count the work at the best recent rate | Not built. Two seconds of it have piled up after three seconds at a third of the rate, and a key's queue knows no earlier rate |
| Refuse only once calls have really waited 5 s | Not built. At twice the capacity that takes 10 s, and a hot key would take on calls that it can never serve |
| Hand leads back later, or only to a server with time to spare | Not built. Its code is optimised only by leading, so we expect the spell to come all the same |
| **Hold nothing against a queue while the process's queue for the window is under 5 s old** | Kept. After that, only new growth counts, so a pile that is draining is refused nothing. A hot key alone makes no such queue, and is refused as before |

A lane cannot wait like that for every overload, as what it admits queues in the cluster. It gives a group 5 s only if that turned slow while being asked at most one and a half times what it had carried.

The price is that real overload is refused from about 5.5 s, where it was 2.5. Until then calls wait in their process, unrun.

## Measured

`peak --scale 0.01` on six cores, at 660 commits a second. Three times in a run, all servers were frozen for 260 ms of every 280, for 4 s. The load average was about 120, and there is one run of each.

| | Refused as overload | By the backstop, the window's queue, a key's queue | Refused as unavailable |
|---|---|---|---|
| Before | 169 | 113, 35, 21 | 1,212 |
| After | **3** | 0, 0, 3 | 711 |

The first spell of each run stalled the cluster for about 3.5 s. That is an outage, whose refusals as unavailable are by design.

The three are left. We take them to be from processes whose keys had a queue while their window had none, which get no allowance. And a spell of over 5 s is still refused.

**Real overload.** Two runs of [the drill](../../runs/0.2.0/operator-drill.md#the-fourth-drill) on the new code kept only 82 and 77% of capacity, so we feared that the allowance had cost goodput. We ran old and new in turn, with
`--scale 0.01 --secure --duration 70s --fault overload`, on six cores at a load average of about 90. It had not, in these. Why the drill's two were lower we do not know.

| | Before | After | Before | After |
|---|---|---|---|---|
| Goodput, a second | 3,852 | 4,555 | 3,696 | 4,604 |
| Of capacity | 92% | 94% | 91% | 94% |
| Normal after | 2.6 s | 2.5 s | 3.6 s | 1.5 s |
