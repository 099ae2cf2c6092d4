# What a queued turn costs

**Status: replaced** by [a-turn-that-has-waited](../store/a-turn-that-has-waited.md), which carries out its next steps and deletes its two rules. It corrects [hopeful-turns](hopeful-turns.md#the-entries-backlog), which said that a frame cannot grow with the wait, and adds two exceptions to [a-second-try](a-second-try.md).

## The problem

The port has [two states](../../bugs/the-abort-storm.md). In the second, the hot share's entries queue, and that outlasts its cause. Such a state needs something that costs more because it has waited. The simulation could not show it, as work took no time there.

## A cost for work

A simulated process can now be given a `Work`: so long for each message that a loop takes or sends, and so long for each byte. The loop does nothing else meanwhile. Runs that set none are as they were.

That is crude. It knows nothing of tables, caches, TLS or the collector, and each loop has a core to itself. So **trust its counts, and take its times only for which states exist.** It does have the real storm's signature: about three attempts an edit, the leader's lane full of frames, and the header failing first.

[Berth.java](what-a-queued-turn-costs/Berth.java) plays the hot berth and prints each second's counts. [variants.patch](what-a-queued-turn-costs/variants.patch) has the switches, for `0a095b303`. Only the stores pay for work. Each figure is of one seed.

## The counts

The whole berth has 400 writers, 256 entries, 1,900 edits and 100 headers a second, ten gateways and hops of up to 1.5 ms. A message costs 10 µs and a byte 20 ns, and for three seconds the leader pays eight times that.

| In one second | Calm | 0.6.0's way, 3 s after the spell | Today's way, just after the spell |
|---|---|---|---|
| Edits that commit | 1,940 | 1,701 | 5,217 |
| An edit's p50, ms | 9 | 2,001 | 667 |
| Headers that commit | 111 | 20 | 122 |
| Turns by the leader's lane; by gateways | 109; 94 | 1,521; 223 | 312; 4,288 |
| That lane sends, MB | 0.54 | **40** | 21, and under 2 a second later |
| For each of its turns, KB | 5 | **27** | |
| Its packets for each of its turns, out; in | 4.2; 3.3 | 2.4; 3.1 | |
| The gateways send for each commit, KB | 64 | 67 | 65 |

**A queued turn by a shortcut costs five times the bytes, and no more packets.** A waiting process tells the shortcut its view only every 250 ms, so the grant brings all since then, which the main session has brought already. The real machines had 5 KB and 45, with the writers' yards in the frames too.

**By the gateway, a turn costs no bytes at all.** We had thought that the fix only moved the frames there. But the main session owes its process every entry once, so a grant only sends some of them sooner. In the quarter berth below, the gateways' packets to processes did not rise either: 3,579 a second for 3,507.

The 21 MB are the turns that were asked for by the shortcut before their processes had seen a long wait. A process learns of the queue only from a grant.

What still grows is the leader's own work. This is a quarter of the berth, with 60 writers, 64 entries and 480 edits a second, at 60 µs and 600 ns and with two lanes, where the group's thread is the limit. These are for each commit.

| | Calm | Queued, with the first fix alone | And no second try | Or asking for the turn at once |
|---|---|---|---|---|
| Attempts that the leader validates | 1.4 | **2.8** | 1.8 | |
| Requests for a turn, with their repeats | 0.2 | **1.9** | 1.2 | |
| Bytes between the leader and other servers | 1,250 | 1,840 | 1,400 | 1,160 |
| Edits a second while the queue drains | | 610 | 730 | 920 |

So a queued edit lost twice in vain, since tickets hold off both its first attempt and its second try. And each request that waits is sent a second time, before the leader says that it has it.

The header's turn hardly grows with its own queue at the leader's lane, as it is told when it is next: 6 to 7 KB for 5. But the followers then send it another 9 to 12 KB, in eight packets, where a calm second has about 3 KB for each.

## Options

The quarter berth's stores pay 30 µs and 300 ns, or twice that, and the leader is slow for four seconds.

| Option | What happened | Verdict |
|---|---|---|
| 0.6.0 | At the lower cost the entries wait 2.6 s for good, and the header makes 18 of its 80 | |
| Tell the shortcut of every frame while a turn waits | 2.2 KB a turn for 5.3, but the lane takes 6 packets for each in place of 2.4. It drains in 5 s, and header calls fail | No |
| After a turn that waited over 100 ms, the next goes by the gateway | At the lower cost it drains in 2 s. **At the higher it never does.** Each process returns to the shortcut after one quick turn, so the lane stays full, edits take 300 to 450 ms, and the header makes under 12 of its 80 | The first fix. It was not enough |
| The entries never use the shortcut | It drains at the higher cost too. But on 46 machines a calm turn by the shortcut took 11.8 ms for 19.8 | No, but see below |
| **They keep off it for 5 s after each long wait** | It drains at the higher cost, in 9 s | Chosen |
| **And a loser skips its second try, while the last turn in its share waited long** | A fifth more edits are served, and it drains in 5 s | Chosen |
| It skips that for the whole 5 s | The same. But it makes tickets after the queue has gone, which cost a real leader more than this model knows | No |
| While the last turn waited long, every call in the share asks for its turn at once | Half as many edits again are served. But a slow leader then makes calls on quiet keys of that share take turns too: with 2,000 of those a second, 735 committed in the last second of the spell where 1,118 had, and over a hundred calls failed | Not with this signal |

**What the chosen rules cost.** Nothing while no turn waits 100 ms. Where hops are so long that some always do, the entries stay with their gateways. With free work and hops of up to 7 ms, an edit's p50 was then 140 ms, and 85 with the first fix alone. Neither rule has run on real machines, where only the first fix has.

**A wrong guess.** We had expected long hops alone to give two states, as an entry's neighbourhood is written 22 times a second and a turn holds it. With free work and hops of up to 5 or 7 ms, a queue always drained. It takes a cost.

## On real processes

`--fault stutter-spell` stops each of the hot share's stores for three quarters of 4 s. The tester's reproduction had to keep the leader close to its limit, so its control could collapse too. This fault limits nothing outside the spell, and `recoveryMs` measures the outcome. When only the leader stuttered, a run with 550 edits a second had a slow second or two and no queue, perhaps as the lead left it.

These are single runs of `peak --scale 0.02 --writers 100 --rate 8 --gateways 1`, with about 1,100 edits a second, on eight cores of a busy machine. Both were calm before the spell, and failed no call.

| Clients | An edit's p50 in the spell's third second, ms | The header's | Entries normal after | The header |
|---|---|---|---|---|
| Without the fixes | 1,040 | 2,719 | 2 s | 3 s |
| With them | 201 | 1,597 | 1 s | 3 s |

**So the fault makes the queue, but at that size no storm lasted,** even without the fixes. That needs the whole berth, whose frames can fill a lane. With `--rate 12` the machine was overloaded before the spell, with either client. How wide the band is at full size is not known.

## What is left

- **A leader with little to spare still has two states.** At 60 µs and 850 ns the calm load fits, but the queued one is served only about as fast as it comes. `AbortStormTest` has that as an expected failure.
- **The header waits for the entries.** While they drain at the higher cost, it makes about 70 commits of its 80, as each handoff passes through the full thread of the group. It catches up only afterwards. After a spell of four seconds, calls then ran out of time with three seeds of six.

## What we would do next

1. **Let the leader say that a key's neighbourhood queues,** in its denial or its grant. A client cannot tell a queue on its keys from a slow leader, which is why asking at once failed. With that word, a queued edit takes one attempt, and needs no rule of 100 ms. It gained half, and would also spare the 21 MB at the start.
2. **Acknowledge a request that has to wait,** with the lane's next parcel. That would spare nearly half of the requests in a queue.
3. **Let the header's attempt and grant pass the bulk** in the group's inbox. Judge that by its commits while the entries drain.
4. **Send a turn's view from one follower.** Two send it now, beside the leader, so a header's turn costs about 17 KB and 14 packets from the servers.
5. **Switch the entries' shortcut off within a run on real machines.** If the p99 of a whole edit hardly moves, as in [the one trial](a-second-try.md#on-46-machines), where it was 123 ms for 111, delete that way and the rule of 5 s with it.
6. Give `Work` a cost for each ticket, from a profile, before believing the simulation about the number of turns.

## Shedding

A lasting overload should shed the hot share's queue early, and a burst should still only wait. These were the options. [The third was built](cutting-a-growing-queue.md), on growth in place of length, and the tests turned out not to exclude each other.

| Option | What speaks against it |
|---|---|
| Refuse a call while its process's oldest request in the share is a second old | It [wins the commits back](../../bugs/an-overload-costs-more-than-before.md), but refuses bursts and slow spells that would have been served |
| Do so only while a process starts more calls than its best rate | A console starts six a second, so twice that is within chance for several seconds. And refused callers that try again keep the arrivals high |
| Once a line has had to refuse, cut it short at one stroke, and then refuse nothing until it is too long again | Callers that try again get back in. But it begins only after 6.7 s, and a process's calls on different entries form no line |
| **The leader judges,** from all the share's requests. If over some seconds far more come than it has ever served, it says so, and the processes cut their waiting calls once | It needs a message. Only the leader sees enough calls to tell an overload from chance, so we would try this first, with the first step above |

For the process's own queue, the restored tests and two newer ones seem to exclude each other. A queue that is gone 3 s after an overload holds 1.5 s of work, and 6,000 callers that try again need 6 s, within a second of its end. Nothing tells the queue which of the two it has before it has let them in.
