# Which gateway should serve a process?

**Status: current.**

## The problem

Processes chose gateways at random, so every gateway held every share and took in every group's whole feed. In full `peak`, giving each machine the address of one gateway by hand
took a gateway's hub thread from 26–34% of a core to 7–9%. A process should get there by itself, given all the addresses.

## Options

Only the last was built. The others were weighed on paper.

| Option | Why not, or why |
|---|---|
| Go where most of your shares are held already | Heartbeats must carry sets of shares. The first processes land at random, and the result keeps the order of their arrival |
| Cut the order of names where the measured load is equal | It fills every gateway. But the cuts move while processes start, and whenever a gateway fails, and each move of a cut copies shares |
| Hash the first share's name | Neighbours part, so each gateway holds a few shares from everywhere, and their neighbours too |
| Let the client choose from a table | The rule would be written twice, and only a gateway knows its own load exactly |
| **Cut the order of names into equal ranges, and bound the load** | It needs one number in a heartbeat. It is known before the first open, and a failure moves only that gateway's processes |

## The rule

`Ring` has it. A process belongs at the nearest gateway to its *median* share that has room. The median ignores the berth that is opened from everywhere.

- **Load** is one for a process and one for each share. A service with 17 shares counts as three consoles, which is too little, as it also commits far more. Equal ranges spread services evenly
  anyway, and measured traffic is not known at the first open.
- A gateway has **room** up to an eighth over the mean, and gives processes away at a quarter over. A working process also moves if another with room is half a range nearer.
- A process whose shares are **scattered** over more than a range stays where chance put it, unless another gateway has much less load.
- **Stores** are not in the ring while any other gateway that the process can use is ready.
- The first open is **held back** while the process looks at the gateway that it was referred to, so the wrong gateway copies nothing.

## Numbers

They are from a model (`AffinityTest`): the real rule, with heartbeats up to 200 ms old, 20 gateways, and the 3,150 processes and 400 shares of full `peak`. The processes start within 15 s, and shift their windows.
It counts shares, not heap or bytes, and nothing here was measured on real machines. Before, every gateway held all 400.

| Start, and 20 s more | Median gateway holds | Has ever copied | Highest load over the mean | Working processes moved |
|---|---|---|---|---|
| 20 machines at once | 40 | 56 | 1.11 | 182 |
| 20 machines, up to 5 s apart | 50 | 87 | 1.21 | 610 |
| 60 machines, up to 5 s apart | 45 | 72 | 1.10 | 257 |
| One machine, in the order of the yard | 140 | 212 | 1.21 | 2,511 |
| The same, after 140 s | 43 | 223 | 1.14 | 4,508, and 17 in the next two minutes |

Two gateways always hold everything, for the two readers. A share that nobody holds is kept for another minute, so at first the heap follows the third column.

| Without locality | Highest load over the mean | Moved |
|---|---|---|
| 3,000 processes with 8 random shares, 20 gateways | 1.16 | 94 |
| 2,000 that open one share of 400 within a second, 3 gateways | 1.17 | 10 |
| The same, 20 gateways | 1.53 at first, 1.27 after 20 s | 465 |
| The same, if that is the only share | 1.32 at first, 1.29 after 20 s | 265 |

The last row starts from a random choice, as before this change. So a herd on one share among many is worse off than before for its first seconds.

## Losing a gateway

Once gateways hold little, it matters where a process goes next: at random, every gateway would copy the lost one's range. So a gateway tells each process its **fallbacks**: itself, its neighbours, and stores last.
The two neighbours take half as much again, until they have passed some on.

When all stores are down, every gateway sends its processes away, and they go round the addresses. When the outage ends, each is somewhere else. So after three refusals in a row a process only *asks* other gateways, with an
empty hello, and starts again from its own once any has welcomed it. In `GatewayAffinityTest`, 10 of 60 processes ended on stores without that rule, and none with it.

## One way to move

The Java client had a mechanism each for silence, unavailable shares, notice and referrals. `RouteChooser` has one: start a candidate session, and switch once it has shown that it would do better. One behaviour changed with that.
A process used to leave a gateway that could not reach a share on the chance that the next could. Now it stays unless the candidate does, so a lost group moves nobody. The TypeScript client has the same design.

## What went wrong

- With up to 16 moves at once, two gateways referred 14 of 24 processes to one that could not serve them. Moves under way are now also limited to an eighth of the highest load.
- Gateways evened out among themselves while an empty one was not yet steady, so processes would have moved twice. They now wait for it.
- Several overloaded gateways filled the same neighbour to 1.9 times the mean. Each now assumes that the others send as much as it does.
- A restarted gateway got back only 4 of about 10 processes, as the others were near its borders. One that is well under the mean now takes its whole range.
- Several of our first guesses at the model's bounds were too tight, and the test's limits were set after seeing its figures. They guard against regressions, and prove no target.

## What is left

- A range with no process's median in it leaves its gateway nearly idle. In `peak` the berths take two of twenty, so the others carry a tenth more. A cluster with many unused shares gains less.
- Processes that start in the order of their shares are spread by the load bound first, and take two minutes to sort themselves, as each moves at most once a minute.
- A process that reaches gateways by other names than they advertise, as through a balancer, is [referred only for load](slow-gateways.md).
- A candidate's link is closed and the gateway dialled again, which costs a second handshake.
