# A quiet leader

**This is not in the product.** [feeds.patch](feeds.patch) has it, and applies to commit 49ff34d6 with `git apply`. It has run only in the simulation, and one old story fails with it.

## The problem

For each batch a leader sends every gateway a feed and its votes, so its packets are batches times gateways, and a quicker disk makes them more.
With 20 gateways and 15,000 commits a second that is 20,000 packets and 14 MB a second, of which the log takes 2,600 packets. With the patch it is 3,900 and 2.5 MB.

## The design

**The leader says when it is crowded** (`Crowding`): when 200 commits in a tick have joined a batch that had one already, and until that halves. It sends `Crowded` with its answer to each hub's round,
and the hub believes it for three ticks. Only a sole data group says so, and never to its own server's hub. Everything but step 3 depends on that word, so an idle system, a lone writer and several groups go the old way.

1. **Followers feed** (`FeedSource`, `FollowerFeeds`). A hub takes its own server's replica if that follows. The other gateways are dealt out by id to the followers whose heartbeats say that they are fit to lead.
   All replicas have the same tail, so a change of source is a rewind. The hub returns to the leader after 20 ms of silence, or if its feed has not reached the time that the leader named a tick ago.
   It then shuns that follower for 1 s or 10 s, and tries another at its next tick.
2. **A vote travels behind its entry** (`VoteRoutes`). The hub tells the leader its source (`FedBy`). The leader sends that follower the gateway's votes (`PassOn`), and the follower passes each on once it has fed its index. No stored byte changes.
3. **One group pledges nothing.** Its feed has the logged closed times, and a `Want` above them gets a batch. Headroom and lag arise only from waits for other groups, so their code is untouched.
4. **Lanes gather attempts** (`Gathering`) for up to 2 ms. An attempt that has a turn does not wait, nor does one that only reads.

| Trap | How it is met | Story in `FollowersFeedTest` |
|---|---|---|
| A follower feeds what is not committed | It feeds from the tail, which only `apply` fills | `...NothingThatIsNotCommitted` |
| It feeds while it rejoins, or has stopped | Its role is looked at for each message and each batch | `...NothingWhileItRejoins` |
| It pledges | `Feeds.ofFollower` has only the state's closed times | None: it cannot reach `Stamps` |
| It proves freshness, or calls a bookmark lost | It takes three kinds of message, and none has a bookmark. Rounds, checks, copies and `Judge` go to the leader | `underLoad...`, `...FallsSlowlyBehind...` |
| It makes a hub copy its shares again | It never sends `FeedStart`. If its tail lacks a step it is silent, and the leader decides | Each fault's story demands no `AskCopy`. None has a short tail |
| It has another history | The hub compares the era of each piece with its own, as before | None. See the open question below |
| It dies with votes in hand | The leader keeps those above the hub's index, and sends them directly when the hub leaves. A repeated attempt is answered directly | `aFollowerThatDies...` |
| It lags, but is never silent | The leader's answers to rounds are the measure | `...FallsSlowlyBehind...` |
| It hears of a lone commit 2 ms late | Only a crowded group uses followers | `aLoneWriter...`, `hubsReturn...` |
| Shortcuts need the leader's own hub | That hub is never told `Crowded`, and has no followers to choose from | `underLoad...` |
| The leader changes | The hub starts again with the new leader | `aNewLeader...` |

### From one group to two

No promise rests on any of this, so it needs nothing in the log, and each server goes by its own copy of the directory. The change of the set of stores, which is logged, already turns back stale gateways.
A leader that learns of a second group stops saying `Crowded`, and begins to pledge. Within four ticks its hubs are back (`aSecondGroup...`). Until then a hub may drop a pledge, as it is not at the pledge's index,
and a view of both groups waits for the next batch. **A new leader must go on starting 25 ms above the last time** (`Stamps.REACH`), since its predecessor may have known of a second group and pledged. To save that wait, "no pledges" must be logged.

## What each step gains

`Packets.java`, which the patch adds to this folder, counts in the simulation, on 50281e49: three stores, 20 gateways apart, and 15,000 commits a second at random moments, for one second. All gateways hold the one share.
The parcels for one server at one instant count as one packet, whatever their size. Each range is of three seeds. Compile it against the simulation's test classes, and give it `1,20,15000,0,1` (groups, gateways, rate, hot writers, seed).
Processors cost no time there, so **the table shows what a step adds in hops, and not what it saves in work.**

| | Leader's packets out | In | MB out | Confirmed p50, ms | p99 |
|---|---|---|---|---|---|
| Before | 19,954 to 20,173 | 16,344 to 16,489 | 13.9 to 14.1 | 3.46 to 3.48 | 4.64 to 4.69 |
| Followers feed | 13,070 to 13,118 | 16,331 to 16,535 | 2.4 to 2.5 | 3.80 to 3.82 | 5.02 to 5.07 |
| And pass the votes on | 3,831 to 3,902 | 16,317 to 16,472 | 2.4 to 2.5 | 3.93 to 3.95 | 5.12 to 5.16 |
| Gathering alone | 20,023 to 20,245 | 10,650 to 10,680 | 13.9 to 14.1 | 4.33 to 4.36 | 6.15 to 6.19 |
| **All** | **3,831 to 3,892** | **10,615 to 10,636** | 2.4 to 2.5 | 4.81 to 4.82 | 6.61 to 6.67 |

- With six writers of a hot key besides, 21,192 to 21,289 packets become 5,546 to 5,614. The key makes 281 to 284 commits a second either way.
- A lone writer takes 2.80 and 2.81 ms before, and 2.79 and 2.83 after. Step 3 saves it nothing that can be told from chance.
- Three groups at 5,000 commits a second gave the very same counts and times before and after, in one seed.
- At 60,000 a second, in one seed, the simulated log does not keep up either way: 51,945 commits before and 57,944 after. Packets in fall from 52,484 to 12,654.
- On 3bed05ac, which has several batches in flight, one seed gave 4,020 packets out and 10,627 in, and a p50 of 4.88 ms.
- **A writer does not always hear and see its commit in one packet.** Under load 82% of the verdicts share a packet with a frame (77% before), and a lone writer's 78% (82% before). That is one seed each, and the older figures are of 50281e49.
  The feed goes to the hub's loop and the vote to a lane's, and they race. To end that, send the votes to the hub with the feed, and let it hand them to the lanes once it has closed their time. That is not built.

## What failed, and the options that were not built

- **Without pledges a lone writer at first cost half as many appends again** (1,047 against 738). A lane asked for the present and not for its commit's time, which was free as a pledge and now took a batch. It now asks for what it needs.
- **Two stories at first passed with their mechanism removed.** One ended before the starved commits did. The other made the whole follower late, and the hub left it without the rule for lag.
- **Followers always feed:** a lone commit would be seen a hop later, and cost two notices of the commit.
- **The hub judges the load by its feed:** one quick writer looks like a crowd. Only the leader sees how many commits share a batch.
- **Followers read verdicts off the log:** it would spare `PassOn`, which is 1,650 packets. But the log would have to name the lane, and a stale read's no is not in it.

## What was run

| On | What | Result |
|---|---|---|
| 50281e49 | 100 seeds as drawn, and 200 forced* | All pass |
| bcca427d | The tests of the store, the gateway and `server.peers` (365), and all of the simulation's (845, with its seeds) | **One fails** |
| 3bed05ac | 60 seeds as drawn, 150 forced*, `FollowersFeedTest`, `OneGroupTest`, `BoundedMemoryTest` | **The same one fails** |
| 49ff34d6 | The linters on the simulation and all that it needs, and `FollowersFeedTest` | All 9 pass |

*With edits that are not in the patch: one group, `crowdedCommits` 0, three ticks of silence, and 1 s of shunning for a lag.

**The failure** is `BoundedMemoryTest.steadyOverwritesAreRefusedBefore...`: outcomes take 2,834,595 bytes on the first of those commits and 2,802,573 on the second, where less than 2,796,202 is demanded. Without the gathering it passes.
The cause has not been found. One guess is that gathering changes how many writes are taken before the heap is known to be full.

Four stories were each shown to fail with their mechanism removed: the role, the rule for lag, the votes that are sent again, and the limit to a sole group.
**Not run:** real processes, any benchmark, torture, the tests of `server/host` (so not `FormatsTest` or the saved folders), the clients' tests, and the check for duplicates.

## Open, in the order in which to do it

1. Mend the story that fails, or leave the gathering out. **The 20 ms of silence are fixed.** When batches take longer, hubs flee a sound follower. At 60,000 a second the leader so still sent 19 MB, against 44 before. A pause of the leader, or one huge commit, sends all hubs to it at once. The limit should follow the usual gap between steps.
2. **Measure on real processes before keeping the gathering.** It adds 0.9 ms, and saves only a third of the packets that come in at 15,000 a second. Each lane gathers by itself. The threshold of 200 and the 2 ms are guesses. A writer of a hot key without a shortcut also gets its view later.
3. **A question of safety that no story asks.** After a majority has gone back to old disks, a follower that still has the lost commits could feed them to a hub whose newest copy came from the new leader. A deposed leader's late feed can do the same today,
   and such a follower stops when it meets the new leader. Naming the era in `CopyChunk`, and comparing it when the feed reaches the copy's index, would close both.
4. **Few drawn seeds reach the new code.** A seventh have one group, and their load is so thin that hubs soon leave a follower. Draw one group for half of them, and make the silence a setting that seeds draw.
5. Raise the version of the peers' wire (kinds 71 and 72 to a group, 21 to a hub), and renew its fingerprint. Describe the sources in docs/design.md and `crowdedCommits` in [tunables.md](../tunables.md), and show each hub's source in the status.
   The torture rig's `Sighting` and stories that lose `Voted` do not know `PassOn`.
6. Of the 3,900 packets that are left, 2,500 are the log's and 1,650 carry votes, often at the same instant. Pacing the batches would cut both. Copies still come from the leader.
