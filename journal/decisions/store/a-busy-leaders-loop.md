# What waits for a busy leader's loop

**Status: current.** It replaces the limits in steps 3 and 4 of [one-log-intake](one-log-intake.md). The limits of its own step 4 [have since moved](slack-for-the-leader.md).

## The problem

On 46 machines the log's round took 3.5 ms where a bare prototype's took 2, and on slower hosts 8. Two hops and an fsync are its floor. We suspected the Raft library, a hot batch behind a large one in a socket or an fsync, and the pacing.
So we stamped each step of full `peak` with TLS, on hosts that withheld 8 to 20% of the time. The leader's thread ran for 74% of the time, and waited for a core for 17%. These are in ms.

| | Mean | p99 |
|---|---|---|
| **A task waits for the leader's loop** | **3.35** | **16.3** |
| Deciding a large batch; sending it; applying it | 0.75; 0.08; 0.48 | 2.1; 0.3; 2.1 |
| The leader's write and fsync | 0.72 | 3.4 |
| From its proposal until it is on the leader's disk | 1.2 | 4.1 |
| On a follower, from its arrival until it is on disk; until it is applied | 1.5; 2.2 | 7.3; 12 |
| From the proposal until the leader applies a large batch; a small one | 8.4; 7.9 | 20; 18 |

So the suspects were wrong. A small batch was no quicker than a large one, and in a profile the Raft library took under 2% of the thread. No single task was long either. But a pass of the loop reads every socket and runs every task that waits, and a hot attempt waited for all of that. So did the next holder's grant, and the acknowledgement.
Sockets, TLS and waking other threads were about a fifth of the leader's thread. Deciding and applying plain commits were about a third, and turns and lone attempts most of the rest.

## What we changed

1. **The acknowledgement left the critical way,** since [followers count the majority](../replication/counting-followers.md). Up to three hot batches may be in flight, as the leader now hears of each after the next holder does.
2. **A hot attempt goes first.** A loop runs the tasks given to `executeFirst` between any two tasks or messages. A server's own messages for a group go that way, and hot writers use the leader's own lanes. The attempt then waits for one task, and not for a pass. The next holder's grant follows its batch at once.
3. **The second thread reads all that lanes send to a paced group.** Before, it read only bundles, and the leader read some 4,000 packets a second of lone attempts and turns.
4. **It writes for a loop that is over half busy,** until that is under 30%. The limit had been 85% of a processor, which a saturated thread seldom reaches where it also waits for one.

Steps 3 and 4 each cost a message a change of threads, and the machine as a whole does more work. They are for the one thread that limits the group.

## What each change gains

[variants.patch](a-busy-leaders-loop/variants.patch), which applies to dd2d92997, has the stamps, and turns each change on or off for two seconds at a time, independently of the others. This is one run of 94 such phases on 46 machines, at 80% of `peak`.
The hosts were very bad: the bare floor of a handoff had been 9 ms just before. The header's queue never emptied, so its commits a second measure the handoff. They were about 45. Each figure is the change in percent when the variant is on, with its standard error.

| | The leader's thread | The header's commits | Ordinary commits | Ordinary p50 | Besides | |
|---|---|---|---|---|---|---|
| Followers count the majority | +2 ± 2 | **+16 ± 5** | +8 ± 3 | −6 ± 15 | A follower applies a batch 65% sooner, and its thread works 10% more | Kept |
| A hot attempt goes first | −1 ± 2 | **+19 ± 6** | −6 ± 4 | −18 ± 17 | | Kept |
| The second thread reads all | −1 ± 2 | +9 ± 5 | +9 ± 4 | +5 ± 16 | | Kept, on weak evidence |
| It writes for the leader | **−7 ± 2** | +3 ± 5 | +8 ± 4 | +12 ± 16 | A batch reaches the leader's disk 14% later | Kept |
| It writes a follower's feeds | −1 ± 2 | −6 ± 5 | −1 ± 4 | 0 ± 16 | A follower's thread works 24% less | Not kept: that thread is no limit |
| An ordinary batch waits, to go just behind the hot one | +1 ± 2 | 0 ± 5 | +3 ± 4 | **+40 ± 16** | | Lost |
| Batches are 4 ms apart | −2 ± 2 | −1 ± 6 | −1 ± 4 | −10 ± 17 | They were nearly so already | Not kept |

- **Plain medians misled.** The ordinary p50 of a phase ran from 17 ms to 4 s, in waves. By the medians, the longer pace took it from 165 ms to 64, since it happened to be on in the good minutes. The table is from a regression of the logarithms on all variants at once, with a trend that may bend every 16 s.
- A leader that has a backlog spends what it saves on that. So a saving may show as more commits, and not as a quieter thread.
- Reading by the second thread gained less than the profile promised, probably because the hot entries had meanwhile moved to the leader's own lanes.
- The batch behind the hot one [had lost before](one-group-handoff.md), when the leader's acknowledgement was on the critical way. We guessed that this was the reason, and were wrong.

In a run without switches, at the full rate, the leader's thread ran for 54% of the time where it had run for 74%, and the ordinary p50 was 30 ms where it had been 80. That run had other hosts, and cheaper turns too.

## What is left

- **The goal of 35% for the leader's thread is not met, and nor is a round of 2 ms.** In that last run deciding and applying took half of the thread, turns and lone attempts about a quarter, and proposing with its sends 2%. The round took 6.5 ms on hosts whose bare four hops took 9.
- Copies for hubs took 13% of the leader's thread in that run, as processes had scattered over the gateways. Nearly half of that was catching up the objects, which fall behind again while the chunk's task waits. Followers could serve copies.
- A receipt for each append of 32 KB cost a follower's thread 5%. Those are [now put off](slack-for-the-leader.md) while a link is quick.
- Large appends could go by the second thread and small ones directly. A follower would then have to hold an append that has overtaken another. That was not built.
