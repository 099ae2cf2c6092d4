# What waits for a busy leader's loop

**Status: current.** It replaces the limits in steps 3 and 4 of [one-log-intake](one-log-intake.md).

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

RESULTS

## What is left

- **The goal of 35% for the leader's thread is not met by this.** Without any socket it would still have four fifths of its work.
- A receipt for each append of 32 KB costs a follower's thread 5%. It could be left out while a link is quick, but a link that narrows under load is just the case that receipts are for.
- Large appends could go by the second thread and small ones directly. A follower would then have to hold an append that has overtaken another. That was not built.
