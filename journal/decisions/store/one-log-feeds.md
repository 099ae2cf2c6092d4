# A quiet leader

**Status: partly replaced.** Votes to commit now [travel with their batch](../replication/counting-followers.md), and hubs stay with followers when the leader changes.

## The problem

For each batch a leader sends every gateway a feed and its votes, so its packets are batches times gateways, and a quicker disk makes them more.
With 20 gateways and 15,000 commits a second that is 20,000 packets and 14 MB a second, of which the log takes 2,600 packets. Now it is 2,500 packets and 2.9 MB.

## The design

All of it is for a sole data group. Several groups go the old way.

The leader counts the commits that join a batch which has one already (`Crowding`). From 200 in a tick, and until that halves, it may spare itself in two ways, and says so with its answer to each hub's round.
The group is **paced** while two thirds of the writing processes make at most four attempts in a tick. It is **crowded** while it is paced, or six gateways send attempts.

1. **In a crowded group, followers feed** (`FeedSource`, `FollowerFeeds`). A hub takes its own server's replica if that follows, and the other gateways are dealt out by id. All replicas have the same tail, so a change of source is a rewind.
   A hub leaves a follower if its feed does not reach the time in the leader's answer within 20 ms, plus what that answer took. After 10 ms of silence it asks early. It shuns the follower for half a second, and twice as long at each relapse, up to 16 s.
2. **Votes travel behind their entries** (`VoteRoutes`). The leader sends the follower each lane's votes as one block of bytes (`PassOn`), which the follower passes on once it has fed their index.
   In a paced group they go with the next batch, from which the follower learns of the commit. Otherwise the commit is announced at once.
3. **In a paced group, lanes send every 4 ms** (`Gathering`) **and batches are 2 ms apart.** 64 attempts, or 256 commands, go at once. An attempt with a turn waits for neither clock, nor does one that only reads. A grant has the follower feed its gateway at once.
4. **A hub at which nobody waits is fed every 4 to 8 ms,** at any load (`Feeds`), and at once if half of the tail waits for it. A vote, a grant or the leader's answer to a round or a `Want` brings the feed with it.
5. **One group pledges nothing.** Its feed has the logged closed times, and a `Want` above them gets a batch.

| Trap | How it is met | Story in `FollowersFeedTest` |
|---|---|---|
| A follower feeds what is not committed | It feeds from the tail, which only `apply` fills | `...NothingThatIsNotCommitted` |
| It feeds while it rejoins, or has stopped | Its role is looked at for each message and each batch | `...NothingWhileItRejoins` |
| It pledges | `Feeds.ofFollower` has only the state's closed times | None: it cannot reach `Stamps` |
| It proves freshness, or calls a bookmark lost | It takes three kinds of message, and none has a bookmark. Rounds, checks, copies and `Judge` go to the leader | `underLoad...`, `...FallsSlowlyBehind...` |
| It makes a hub copy its shares again | It never sends `FeedStart`. If its tail lacks a step it is silent, and the leader decides | Each fault's story demands no `AskCopy`. None has a short tail |
| It has another history | The hub compares the era of each piece with its own, and takes a copy only of the era of its feed | `JoiningTest.aCopyOfAnotherEra...`. None has a real rollback |
| The leader stalls, and all hubs flee to it | A follower is judged only after the leader has answered | `aStallOfTheLog...` |
| Pacing throttles a closed loop | Only occasional writers bring it on | `writersThatGoFlatOut...` |
| A turn waits for a clock | A grant hurries the feed | `aTurnAtAGateway...` |
| It dies with votes in hand | The leader keeps those above the hub's index, and sends them directly when the hub leaves. A repeated attempt is answered directly | `aFollowerThatDies...` |
| It lags, but is never silent | The leader's answers to rounds are the measure | `...FallsSlowlyBehind...` |
| It hears of a lone commit 2 ms late | Only a crowded group uses followers | `aLoneWriter...`, `hubsReturn...` |
| Shortcuts need the leader's own hub | That hub has no followers to choose from | `underLoad...` |
| The leader changes | The hub starts again with the new leader | `aNewLeader...` |

### From one group to two

No promise rests on any of this, so it needs nothing in the log, and each server goes by its own copy of the directory. The change of the set of stores, which is logged, already turns back stale gateways.
A leader that learns of a second group stops saying `Crowded`, and begins to pledge. Within four ticks its hubs are back (`aSecondGroup...`). Until then a hub may drop a pledge, as it is not at the pledge's index,
and a view of both groups waits for the next batch. **A new leader must go on starting 25 ms above the last time** (`Stamps.REACH`), since its predecessor may have known of a second group and pledged. To save that wait, "no pledges" must be logged.

## What each step gains

[Packets.java](one-log/Packets.java) counts in the simulation: three stores, 20 gateways apart, and 15,000 commits a second at random moments, for one second. All gateways hold the one share.
The parcels for one server at one instant count as one packet, whatever their size. Compile it against the simulation's test classes, and give it `1,20,15000,0,1,120` (groups, gateways, rate, hot writers, seed, processes).
Processors cost no time there, so **the table shows what a step adds in hops, and not what it saves in work.**

The first design, on 50281e49, gathered for 2 ms and did not pace batches. Each range is of three seeds.

| | Leader's packets out | In | MB out | Confirmed p50, ms | p99 |
|---|---|---|---|---|---|
| Before | 19,954 to 20,173 | 16,344 to 16,489 | 13.9 to 14.1 | 3.46 to 3.48 | 4.64 to 4.69 |
| Followers feed | 13,070 to 13,118 | 16,331 to 16,535 | 2.4 to 2.5 | 3.80 to 3.82 | 5.02 to 5.07 |
| And pass the votes on | 3,831 to 3,902 | 16,317 to 16,472 | 2.4 to 2.5 | 3.93 to 3.95 | 5.12 to 5.16 |
| Gathering alone | 20,023 to 20,245 | 10,650 to 10,680 | 13.9 to 14.1 | 4.33 to 4.36 | 6.15 to 6.19 |
| **All** | **3,831 to 3,892** | **10,615 to 10,636** | 2.4 to 2.5 | 4.81 to 4.82 | 6.61 to 6.67 |

Today's design, in one seed each. Of the packets out, 750 are heartbeats and answers to rounds. The first two rows had the simulation's tiny appends, which add some of the log's packets.

| | Leader's packets out | In | Confirmed p50, ms | p99 |
|---|---|---|---|---|
| The leader feeds all, after every batch | 20,156 | 16,541 | 3.47 | 4.70 |
| Step 4 alone | 13,398 | 16,419 | 3.51 | 4.74 |
| **Crowded** | 4,301 | 16,453 | 3.92 | 5.09 |
| **And paced** | **2,489** | **6,672** | 7.16 | 9.82 |
| Paced, but lanes send every 2 ms | 2,509 | 9,627 | 6.18 | 7.98 |
| Paced, but commits are announced at once | 3,261 | 6,676 | 6.27 | 9.02 |
| Paced, beside six writers of a hot key with no shortcut | 3,908 | 7,892 | 6.65 | 9.57 |

- The two rows with "but" each give back a millisecond for a third to a half more packets. An ordinary commit has tens of milliseconds to spare, and the hot object none, so the fewer packets won. Only many machines can confirm that.
- Step 4 takes a lone writer from 8,478 packets to 5,904, at 2.80 and 2.82 ms. At 1,000 commits a second it takes 15,815 to 7,165.
- Step 5 saves a lone writer nothing that can be told from chance.

On real processes, `peak --scale 0.03 --rate 2.5 --writers 4 --gateways 2 --groups 1` kept its 4,400 commits a second with no violation while a follower was frozen for 6 s. The longest stall was 433 ms, on four cores of an overloaded machine.

## What failed, and the options that were not built

- **Without pledges a lone writer at first cost half as many appends again** (1,047 against 738). A lane asked for the present and not for its commit's time, which was free as a pledge and now took a batch. It now asks for what it needs.
- **Two stories at first passed with their mechanism removed.** One ended before the starved commits did. The other made the whole follower late, and the hub left it without the rule for lag.
- **Followers always feed:** a lone commit would be seen a hop later, and cost two notices of the commit.
- **The hub judges the load by its feed:** one quick writer looks like a crowd. Only the leader sees how many commits share a batch.
- **Followers read verdicts off the log:** it would spare `PassOn`, which is 1,650 packets. But the log would have to name the lane, and a stale read's no is not in it.
- **Pacing by the rate alone** would cut sixteen processes that go flat out to about a quarter of their rate, by arithmetic. It also made `BoundedMemoryTest.steadyOverwrites...` overshoot, whose one writer sends bursts. That writer is no longer paced.
- **One level for both** left twenty busy services with all 20,000 packets, as they are not occasional. Hence the two levels.
- **Twenty fixed milliseconds of silence** made hubs flee a sound follower whenever the log was slow.
- **Pacing at first took a hot key from 276 commits a second to 185,** where its writers had no shortcut. The attempt waited for nothing, but the next holder's view waited for two clocks. With the hurried feed it makes 312, against 314 unpaced.

## Open

- Each lane gathers by itself, on a common clock. Relaying attempts through followers would leave the leader about 2,000 packets in.
- A mixed crowd is paced as a whole, so a process that goes flat out beside a port at its peak pays 3 ms for each commit.
- Copies still come from the leader, and the status does not show a hub's source.
