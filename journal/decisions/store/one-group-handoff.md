# What is left of a handoff with one group?

**Status: current.** [one-log-turns](one-log-turns.md) has later figures, and [three-hops](three-hops.md) saves one more hop.

## The problem

With one group and a round trip of 1.5 ms, the header changed hands in 7.0 to 7.3 ms, beside a bare floor of 4.7 to 4.9. The goal is 1.15 times the floor. **It is not met, and the final code has not been timed on a quiet machine.**

Our first guess was wrong: that holders still waited for excerpts and the lag. With one group a shortcut has all of its process's shares, so its frame is already the whole view.
[variants.patch](one-group-handoff/variants.patch), which applies to 2ff8accc, stamps twelve points of each turn, and changes the variant every half second within a run.
These are the means in ms of the turns that had waited, before any change, in two runs of `delayed.sh 1.5 hawser bench peak --groups 1 --gateways 3 --scale 0.05 --rate 5` on 32 cores. That has the full hot rates, from 80 writers, and 16,500 commits a second.

| Leader to lane | The frame | Network | Applying it | Waking the body's thread | The body, and back to the loop | Network | Lane to leader | Until proposed | The log's round | All |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.28; 0.35 | 0.24; 0.24 | 1.04; 1.05 | 0.09; 0.15 | 0.14; 0.17 | 0.12; 0.09 | 1.08; 1.09 | 0.32; 0.38 | 0.10; 0.14 | 3.12; 3.26 | 6.62; 7.01 |

No step is large. Four of them wait for the leader's thread, and when nothing else ran the sum was 5.3 to 6.6 in two runs, and 7.1 in a third.

## A backlog fed itself

At 30,000 commits a second all four runs collapsed to between 17,000 and 24,000, although the same leader made 57,000 moves. A hot attempt waited 12 ms and more for the leader's thread.
A turn is granted only when no attempt on its way into the log could spoil it. To find out, the leader compared all of those with the waiting turns, after each batch and each request. A backlog means more attempts, more losers and so more requests.
On four overloaded cores, that comparison was 14% of the leader's thread, and all work on turns 41%. We have no profile of the collapse itself, so that it had no other cause is a guess.

| Option | Outcome |
|---|---|
| A bit for each share, to skip attempts in shares where nobody waits | Three of the four collapses had it. With 16 shares, somebody waits in all |
| Index the keys of every attempt | Not built. It would decode attempts that now stay encoded, for the few that meet a turn |
| Ask the table of decided writes | Not built. It lacks the attempts that wait for a batch, which would spoil about one turn in twenty-five |
| **List attempts by share, and index a share's when a turn asks** (`Admitted`) | Chosen. An attempt is indexed once at most, and a ticket remembers the attempt that it waits for |

A look at the queues that takes over 0.15 ms is also followed by a rest, in which requests cause no other.

## What each change gains

Each row adds to the one above. These two runs had `--scale 0.04 --rate 6.25`, only 9 s of warm-up, the comparison described above, and a floor of 5.2 and 5.0. Each figure is of 140 to 230 turns, so a few tenths are noise.

| | From a grant until its attempt is applied | Bytes in the grant's packet | |
|---|---|---|---|
| As it was | 8.93; 9.35 | 19,200; 25,300 | |
| A hot grant goes before the last holder's vote, and does not wait for the end of the loop's pass | 8.66; 8.17 | 22,400; 19,600 | Kept. Leader to lane fell from 0.6 to 0.25 |
| The next holder gets a frame while the last attempt is replicated | 8.63; 7.33 | 8,300; 7,600 | Kept. It costs a packet for each turn that waits |
| The ordinary batch waits, to go just behind the hot one | 9.43; 8.20 | 7,900; 7,900 | **Lost**, and is only in the patch |

The last was meant to keep large batches out of the hot attempt's way. It did shorten the way to the log in two earlier runs, but the round grew by more, and in the simulation it added 2 to 10 ms to the entries' p99.
The early frame showed no gain in those two earlier runs. We kept it because a real link needs 15 segments for such a grant, which is more than TCP sends at once after a silence. That is not measured.

**Not built:** a leader that writes the grant from its own tail. It would save the hop through the hub, about 0.15 ms, and needs a second way to make frames, to check rights and to tell bookmarks.
It would also spare the leader's server its hub's copies of all the holders' shares, which must be made again after an election. Running the body on the client's loop would save 0.25 ms, but a body may block.

## The neighbouring entries

`hotEntry` and `hotMove` had a visible p99 of 67 to 72 ms in the first two runs, beside 40 for ordinary commits, so they miss their 60. In the colder two they had 98 to 170.
[HotBerth.java](one-group-handoff/HotBerth.java) runs the hot berth in the simulation, where only hops count. Compile it against the simulation's test classes. Each row is one seed, until confirmed, in ms.

| A hop takes at most | Ordinary: mean | An entry: mean; p99; runs | The header: mean; p99 |
|---|---|---|---|
| 0.75 | 7.8 | 10.4; 20; 1.32 | 4.7; 12 |
| 1.1 | 9.7 | 14.0; 28; 1.37 | 7.1; 18 |
| 2.0 | 15.2 | 25.3; 52; 1.48 | 16.5; 45 |
| 2.8 | 20.3 | 38.3; 81; 1.58 | 87; 281 |

An entry's p99 is three to four times an ordinary commit's mean, there and on real processes, and the header gives way first. So the entries need quicker ordinary commits rather than other turns.
We did not send their turns by the shortcut. That would save them hops, for about 3,000 more packets a second at the leader's server.

The queues drain by themselves. After a pause of 400 ms at the simulated leader, both classes were at their usual times within 0.6 s with hops of 1.4 ms, and within 1.1 s with hops of 2.2.
`storm --groups 1` with 400 writers, on four shared cores, made 315 commits a second with a fairness of 0.999, and 305 with `--fault pause-consoles`.
