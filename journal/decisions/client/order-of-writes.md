# The order of one connection's overlapping writes

**Status: current.**

## The problem

A page saved each keystroke without waiting for the last. After a failover [the text ended as an earlier keystroke](../../bugs/typed-text-ends-as-an-earlier-keystroke.md), though every call had committed. Java's asynchronous calls did the same, and need no fault for it, since their bodies run side by side. The order must hold by default, and must not slow calls on other keys, commuting updates or hot keys.

## The rule

Release 0.6.0 predicted the order and never checked it. A wave went because a later call was expected to overwrite it, entries were known by a hash, and after 250 ms an unknown body was taken to write nothing. Testers found eight ways in which a wrong prediction lost a confirmed write.

`safety/WriteOrder` now has the rule and its argument, in both clients, and no clock. A call waits for earlier calls that clash with it, and is refused if a later one has been sent past it. `OrderWaits` has the timeouts, which decide only how often that happens. A review ran the generated test's first form on these options, with 300 seeds and 2,305 calls.

| Option | Wrong seeds | Refused calls | Of 3,000 writes at 50 ms, committed in 2 s |
|---|---|---|---|
| 0.6.0 | 35 | 0 | 3,000 |
| First in, first out, with exact keys | 10 | 0 | 37 |
| The rule | 0 | 42 | 3,000 |
| **The rule, waiting 3 s for a fetch in Java** | **0** | **1** | 3,000 |

These are the changes to the review's prototype.

- **Only blind calls go together.** A call that has read something can lose and run again, so the prototype's backlogs needed no fault to swap. Nothing passes a write that went alone either, which keeps three overlapping writes in strict order.
- **A line remembers what was sent while any earlier call lives,** and not only for slow ones. So a rerun that overwrites a further entry is ordered too. We left out the entries that a rerun picks or reads first. Refusing those would fail a transfer that found no funds at first, and a move to a slot that a later move has emptied.
- **An unknown call keeps its place until it is resolved.** Sending its attempt again would need only its own groups, but would apply it long after its caller had left. At first it kept all its places, until a test of turns showed that every hot rewrite then waited for a resolution. It needs none where it has read an object, but does [where it found none](../../bugs/an-unknown-call-commits-over-a-later-delete.md).
- **A computed field is overwritten** unless it rests on its own former value. Then it [commutes only with its like](../../bugs/overlapping-computed-updates-of-one-field-swap.md).
- **A list is ordered by elements and anchors.** As one entry, it [refused backlogs](../../bugs/a-backlog-of-list-inserts-or-moves-is-refused.md).
- **A slow call that has lost keeps its place.** Giving it up would now mean a refusal whenever its own thread writes the entry too.

## How long to wait for an earlier run

An earlier call whose first run was cut short may yet write anything. Passing it risks its refusal, and waiting delays every write of the thread. At first each kind of wait had its own limit, and [failovers outlasted those](../../bugs/a-rolling-upgrade-refuses-a-few-overlapping-writes.md).

| Option | Verdict |
|---|---|
| Wait until the earlier call ends | One old doubt would fail the writes to healthy shares, against promise 35 |
| 3 s for every wait | A recorded run had overlapping calls that took 4.2 s behind a hot key. A later call with a short deadline fails |
| Run the body on the value before the doubt, to learn its writes | The body would see a state that never was |
| Remember that a wait has lately been outlasted | It needs more state, and a single call behind an old doubt still holds the others up. It was not built |
| **Half of the later call's remaining time, unless the earlier has met an outage** | Chosen. A doubt's id tells its age, so an old one costs no wait |

## Chains

The rule first let blind overwrites pass each other while a later one was held back to overwrite them. If that one failed, [the entry ended out of order](../../bugs/a-backlog-whose-last-call-fails-ends-out-of-order.md).

| Option | Verdict |
|---|---|
| A guard on the value that the call before leaves | It needs no new message, but proves nothing where values repeat. In x, y, x, z the z passes straight after the first x, and another writer can put any value back. It doubles the bytes, and any other writer of the entry breaks the run. It was not built |
| Keep the last call from failing | It can refuse a cancel, but not an outage or a crash |
| Send the last call first, and the others without their writes | It would confirm writes that are in no history |
| A sequence number for each connection and entry | It needs replicated state |
| **A guard that names the attempt before, judged from the leader's memory** | Chosen |

We had thought that the leader's judgement needs replicated state. It does not, since a denial is always safe: a new leader knows no link, denies one round of them, and the client begins a new chain.

Much the same guard was undone before 0.5.0, when one stray attempt had 2,500 of 3,000 calls refused. Now a denied link keeps its seat, runs again, and follows the next attempt of the call before it. It never names the same attempt twice, so it cannot spin behind one that is held up, and [none that is sure to fail](../../bugs/a-broken-chain-never-catches-up.md). It names an attempt and not an id, as a rerun may write other entries.

Calls go at the same moments as before: only one that has another behind it is a link. So the plain attempts of ordinary calls stay plain. A cluster of version 11 gets one write at a time, since the old way could lose data.

We had overlooked that a gateway [reorders a session's attempts](../../bugs/a-gateway-reorders-a-chain-so-a-backlog-fails-with-no-fault.md). It now holds a link until those that it names have left. One queue for all of a session's attempts would let a lost group, or a large commit, hold up calls that have nothing to do with it. Letting early links wait at the leader would need memory and a timeout there. Neither was built.

Chains now also carry [moves after one anchor](../../bugs/a-backlog-of-list-inserts-or-moves-is-refused.md) and [writes that read another entry](../../bugs/keystrokes-under-a-lease-are-refused-on-a-slow-link.md). Only a call that has read what it writes is left out, since it would lose behind the link before it. A link that [spans groups](../../bugs/a-backlog-of-puts-across-groups-takes-a-round-trip-each.md), reads or has conditions can be denied with no fault, and with it all behind. So it has three attempts as a link, which keeps the runs of a backlog from growing with its square. On one share it has 31, since [three failed guards used them up](../../bugs/a-few-failed-guards-get-a-backlog-refused.md).

## What the rule costs

`hawser bench moves --scale 0.05` ran for 8 s with one server, in turn with 0.6.0. Server and client shared four cores of a busy machine.

| Commits a second | 0.6.0 | With the rule |
|---|---|---|
| First pair | 34,290 | 36,824 |
| Second pair | 44,195 | 43,050 |
| Third pair | 47,569 | 38,522 |

The mean is 6% lower, which is within the noise of these runs. The generated test ends wrongly in 10 of 100 seeds on 0.6.0, and in none of 1,500 with the rule.

## Seed 31

With the prototype, this seed of the simulation broke the bound on fairness: a call waited for ten commits of three processes. Its process had no other call, and it never waited in the order. It made its two tries without a turn, and was then raced in two turns, as a quick call may be: the leader readied the next holder after 6.1 and 3.1 ms, and its attempts came after 7.8 and 7.3 ms. It won the third. So the patches only dealt a new story, and the unfairness is that of [hopeful turns](hopeful-turns.md). We had guessed that the second try alone explained it.

## How 0.6.0 came to its waves

### Options

| Option | Verdict |
|---|---|
| Order only the first sending, as 0.5.0 did | An attempt that is lost or denied falls behind |
| One write of a key in flight | 3,000 updates on a link of 50 ms would take 150 s |
| A guard that names the call before, judged by the leader | It was built for 0.5.0 and undone: one stray attempt abandoned all behind it, and 2,500 of 3,000 were refused. It also needs a new message |
| An optional call that replaces the write that waits | The default stays wrong, and a replaced call has no outcome |
| Merge the waiting calls into one attempt | Each call has its own id and guards, and must fail alone |
| **Waves** | Chosen then. It needs nothing of the servers |

Only the end matters. So a call may go without waiting if a later call that is held back overwrites it anyway, and the last goes once all others have committed. The 3,000 updates commit within 2 s on that link, which `TypedTextTest` holds. Small waves take turns, so that typed text does not flicker without a second fault. A wave of eight is bulk traffic, and stays open.

An update marks its entry as commuting, and each field that it sets as overwritten. So updates of different fields, adds and computed updates never wait for each other. A call that has read the entry goes alone, as it would conflict anyway.

### What went wrong

- **Calls that pick other keys.** At first a call held its place at whatever its last run had written. In `CrowdedShareTest`, commits fell from over 1,100 to 5, since moves queued for each other's slots. Keeping only the entries that every run has written gave 1,084, against a least of 1,184. A call now also runs once more before it queues, if the process's reruns tend to pick other keys, and the test passes.
- **A stuck glimpse.** We first let a TypeScript call keep its place while it waited for a lost group, which brought back [a fixed bug](../../bugs/an-append-to-a-lost-group-blocks-writes-to-healthy-shares.md). It now keeps its place only in the shares that it waits for.

### What it costs

- Two blind writes of one entry take two round trips, where they took one. Writes of one entry that alternate between kinds, such as puts and updates, take one each.
- In Java nobody can know what a body writes before it has run. So a call that writes waits for the first runs of its thread's earlier calls, for about 250 ms at most. A thread that starts slow and quick bodies together slows the quick ones by that, unless it declares the slow ones long.
- If the last call fails, the entry ends as one of the wave before it, and not surely as the last of those.
- Appends and the moves in a list are not ordered.

### Runs that are cut short

At first, later calls waited only for a call's first run, however that ended. [That let them pass](../../bugs/a-stale-fetch-lets-a-write-overtake.md) a call that a fetch, a doubt or an exception had stopped before its writes.

| Option | Verdict |
|---|---|
| Take a place at the entry that stopped the run | It is kept, as it needs no limit of time. By itself it left 53 of 144 bursts wrong in Java and 92 of 100 in TypeScript, where the body read one entry and wrote another |
| Wait for the first whole run without a limit | One doubt or lost group would stop a connection's writes to all shares, against promise 35 |
| Let later calls pass, and abort the earlier one if it then writes their entry | It would free the promise of time. But calls that wait for one doubt resume side by side, and would abort each other although each could commit. It was not built |
| **Wait for the first whole run, as for a slow body** | Chosen. It is one rule for every way in which a run can stop |

Java waits for about 250 ms. TypeScript has no slow bodies beside which others could run, and uses the patience of its glimpses: 250 ms and four round trips, then a question to the leaders that it fetches from, and the same time again. It goes on waiting while those leaders are merely silent.

So a doubt that lasts for seconds still lets later writes of other entries pass, and each call that it stops delays the writes behind it once by that limit. In Java such a waiting write takes no room among the calls in flight, or a doubt would lower the throughput of the whole process.

### Measured

`hawser bench moves --scale 0.05` and `storm --writers 100` ran in turn with and without the order, for 6 s each, with one server. Server and client shared four cores of a machine whose load changed between the pairs, so only the figures of one row compare.

| Commits a second | Without | With |
|---|---|---|
| `moves`, with a line for every entry | 60,132 | 52,917 |
| `moves`, with no line for a sole writer | 42,381 | 40,127 |
| The same again | 42,482 | 36,614 |
| `storm` | 948 | 1,296 |
| The same again | 564 | 544 |

A further run of `moves` with no line for a sole writer had no partner, and gave 38,595. So one process that moves containers as fast as it can loses 5 to 14%, and leaving out the sole writers' lines gained nothing that these runs show. Its attempts for each commit rose from 1.44 to 1.53 in every run. `storm` shows no cost beyond its noise.

On a quiet machine and at full scale, 0.5.0 gave 117,000, 137,000 and 140,000 commits a second with 1.095 attempts. With the order it was 117,000, 133,000 and 110,000 with 1.109.

### Where the further attempts come from

Counters in the client gave these figures for the first 150,000 commits of `moves --scale 0.05`.

| | Without | With |
|---|---|---|
| Reruns | 71,569 | 82,044 |
| Second runs, to see whether a call needs the entries that it would queue for | | 9,113 |
| Waits for an earlier body, none of them after the first 50,000 commits | | 1,902 |
| Reruns after such a wait | | 154 |
| Waits in an entry's line | | 6 |

So the second runs are 87% of the difference, and the wait for earlier bodies is not the cause. A call that has lost keeps its place at its old slot until it has run again, and a later move that picks that slot runs once more. Its first run is not sent. The rule stays, since queueing at once did worse in `CrowdedShareTest`.

We considered leaving out the calls that have read their entry. Validation serializes them, but in any order, so `put(key, {...get(key), text})` would again end as an earlier keystroke.

The marks were a map of boxed hashes, and are now two arrays. The machine was too busy to time that.

### The second reading

It found [a refusal in outages](../../bugs/the-last-write-is-refused-in-an-outage.md) and [an overtaking after a pause](../../bugs/a-pause-lets-a-write-overtake-a-quick-body.md). 167 seeds of the simulation passed with both fixes.

The limit of 250 ms stays, and promise 14 now names its conditions. With no limit, a body that waits for a later call would hang both, and one slow body would stop its thread's writes to all keys. With no wait, two quick writes would need no fault to swap. Ending an overtaken call as refused would make the promise free of time, but would fail programs that work today. That has not been tried.

A write also waits behind an earlier one of the same entry that is in flight to a lost group, even if its own share is healthy. That one may still commit, so the order demands it.
