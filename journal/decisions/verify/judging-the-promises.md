# How a record shows a promise broken

**Status: current.**

[The promises](../../../docs/promises.md) were listed from the brief, the customer's further demand, and the documents at `022522e1`, without reading the implementation. This page keeps each row's source, and what a judge looks for.

**The record** is what clients send and get back, with one monotonic clock: each call's start, end, id and outcome, each run's snapshot time, reads and writes, each snapshot with its time and age, each watcher's call,
each `resolve`, each admin command with its answer, and the times of faults. Every written value names its writer. At the end a new process reads everything.

"Limit" names a place where a document takes back a part of a promise. The row keeps the stronger promise. "Customer" is the demand: "Killing, pausing, cutting off or restarting a node may cost time, but never a right answer.
A node that comes back with an old or empty disk catches up before it votes or answers. Never lose data that was confirmed as saved, or data that can't be replaced."

## Durability

| # | Promise | Source | How a record shows it broken |
|---|---|---|---|
| 1 | A commit is reported only after it is durable (fsync) on a majority of each touched share's replicas. | Brief, Promises; design, Promises 1 | A commit is begun and confirmed while a touched group has no reachable majority, or is missing after all replicas lose power. |
| 2 | A confirmed commit survives any minority crash and is never lost. | Brief; Customer; design, Promises 1; README ("while most of the servers that hold it keep their disks"); `Outcome.Committed`. **Limit:** [the edge](../../../docs/promises.md#the-edge-of-the-fault-model) | A confirmed write is missing from a later read or from the final state, or two confirmed writers replaced the same version. |
| 3 | After all servers stop at once and restart, nothing confirmed is lost. | operations, Failures ("All servers lost power") | As 2, after all stores were killed. |
| 4 | A replica that comes back with an old or empty disk catches up before it votes or answers. | Customer; design, Promises 8; operations, Failures. **Limit:** [the edge](../../../docs/promises.md#the-edge-of-the-fault-model) | After such a return a client reads an older state than was confirmed, a commit is confirmed with its vote, or `resolve` changes its answer. |
| 5 | A group that may have lost confirmed commits stays stopped. Only `hawser recover` goes on, as a new cluster. | operations, When most replicas are damaged; changelog, Mended | The group serves a state that lacks a confirmed commit. |
| 6 | An empty stand-in does not let a stopped group start. `hawser recover` does, and loses nothing if fewer than half of the replicas lost their disks. | operations, When replicas are gone for good | As 2, or a leader is elected with the stand-in's vote. |
| 7 | Damaged files on a minority cost no commit, and a failed write or fsync stops the replica without a false confirmation. | operations, Failures; disk-format, What a server does with a bad disk | As 2, or a value that nobody wrote is read. |

## Transactions

| # | Promise | Source | How a record shows it broken |
|---|---|---|---|
| 8 | Committed transactions, read-only ones included, are serializable, across shares too. | Brief; design, Promises 2 | Replayed in the order of their times, some committed transaction read something else than the state just before it. Absent keys and ranges count. |
| 9 | They are strictly so: each sees all that was committed before it began, and a read-only one returns the latest committed state. | Brief; design, Promises 2; concepts, What you can rely on; `Hawser.transact` | A was confirmed before B began, and B read a version older than A's. |
| 10 | The one order of commits respects real time, also between disjoint shares, and every view is a prefix of it. | Brief ("strictly serializable, including across shares"); README; concepts; `Outcome.Committed.time` ("its place in the serial order"). | A was confirmed before B began, and B has the lower time, or a third process's snapshot or watcher has B without A. |
| 11 | The order respects whatever a process had seen before it committed. | guide, Cause and effect | A connection saw A, and its later commit B has a time at or below A's. |
| 12 | A transaction that is run `after` a token comes after that commit in every view. | guide, Cause and effect; `TransactionOptions.after` | B's time is at or below the token, or a view has B and can read A's object without A. |
| 13 | An aborted or refused transaction leaves no visible effect, ever. | Brief; design, Promises 2; `Outcome.Aborted`, `Outcome.Refused` | Anybody reads a value, or misses a deleted key, of a call that ended so or of a run that lost. Or `resolve` says that it committed. |
| 14 | A loser's local objects are rolled back, and a body that throws writes nothing. | Brief; guide, Transactions | The same process later reads what the lost or thrown run wrote. |
| 15 | Every run of a body, even one that will abort, reads one consistent snapshot together with its own writes. | Brief; design, Promises 3; `Transaction` | Its reads differ from the state at its snapshot time, or from its own writes. |
| 16 | A commit over several shares is whole or absent, also when a leader fails midway through one over five. | Brief, In-doubt commits; concepts | The final state has some of its writes and lacks others. |
| 17 | No commit is applied twice. | Brief; design, Promises 4 | A counter exceeds its committed adds, a queue has an element twice, or a watcher is told of an id twice. |
| 18 | Guards, bounds and `onlyIfVersion` are judged on the cluster's latest state, and a failure aborts the whole transaction. | guide, Modelling for contention, Saving only what has not changed | The replay shows a guard false at a commit, or a counter out of bounds. Or the call was aborted although the guard held throughout. |
| 19 | Queues keep the order of commits and give each value once; list changes act on the list as it stands at the commit. | `SharedQueue`, `SharedList` | A read of a queue or list differs from the replay. |
| 20 | Every transaction ends by its deadline with one of four outcomes, unless its body is still running. Other calls end by the default deadline. | concepts, Outcomes; guide, Transactions; `Hawser` | A call of a process that was not frozen returns much later, or never. |
| 21 | A transaction returns normally only once the process's own view has it. | guide, Transactions; `Hawser.transact` | A snapshot taken after the return has a lower time, or lacks the write. |
| 22 | Transactions run on a local snapshot without locks, and a dead or frozen client blocks nobody for long. | Brief; design, Contention | Objects stay uncommittable after their last writer died or froze. |

## Unknown outcomes

| # | Promise | Source | How a record shows it broken |
|---|---|---|---|
| 23 | If the outcome is lost in transit the client gets *unknown*, and never a wrong outcome. | Brief; design, Promises 4 | A call says aborted or refused and took effect, or says committed and did not. |
| 24 | An unknown resolves by id to exactly one outcome, which is final and the same for everyone. | Brief; design, Promises 4; guide, Unknown outcomes; `Resolution`. **Limit:** a read-only transaction resolves as *nothing written* | Two answers differ, an answer contradicts the data or the reported time, or a write appears after *nothing written*. |
| 25 | An unknown does resolve once the cluster is back, and outcomes are kept for at least an hour (a day if the sender never heard). Only an id that the library made may expire sooner, once its outcome has been delivered to the caller. | concepts, Outcomes; guide, Unknown outcomes; operations, Limits | `resolve` stays *unknown* on a healthy cluster, or says *expired* too early, as after a jump of a clock or a restart. |
| 26 | Of all transactions that use one id at most one writes, and the others are refused as `INVALID`. | guide, Unknown outcomes; `TransactionOptions.withId` | The values of two calls with one id are both read. |
| 27 | An id that was minted and stored first can be used, by its own process or by another. | guide, Unknown outcomes; `Hawser.newTransactionId`. **Limit:** design, Known limits, Transactions (a new group refuses old ids); operations, Move a share | An unused, unresolved id within the retention is refused or aborted on a healthy cluster. |

## Views

| # | Promise | Source | How a record shows it broken |
|---|---|---|---|
| 28 | A process never sees part of a commit: no container shows in two slots, or in neither. | Brief; design, Promises 3; README | A snapshot or a watcher's call has one write of a commit and an older version of another object that it wrote. |
| 29 | A snapshot holds exactly the commits at or below its time, apart from unreadable ones in doubt, and it never changes. | `Snapshot`, `Snapshot.time`; README ("a state that really existed") | Its contents differ from the replay at its time, or two reads of it differ. |
| 30 | A process's view never goes backwards, across reconnects, failovers, and closing and reopening a share. | Brief; design, Promises 3 | A later snapshot or run of the same connection has a lower time or an older version. |
| 31 | A partitioned process keeps reading its last snapshot. | Brief; design, Promises 5; guide, The connection's state | A local read blocks or throws while the process is cut off from everything. |
| 32 | A snapshot's age never understates: it holds every commit that was confirmed longer ago. | Brief; `Snapshot.age` | At time t it says age a, and lacks a commit to one of its shares that was confirmed before t - a. |
| 33 | A partitioned process's commits are refused, and do not diverge. | Brief; design, Promises 5 | A call that began and ended within a full cut is confirmed, or a refused one appears after the cut. |
| 34 | Copies are live: after faults end, every process's view catches up by itself, unavailable shares return, and doubts end. | Brief; guide, While a part of the cluster is down; concepts | On a healthy cluster a view stands still, lacks a share or keeps a doubt. |
| 35 | A lost group takes only its own shares with it, and `lastWholeSnapshot` is whole. With several data groups, that holds while a majority of the stores is in reach. Without one, nothing commits. | guide, While a part of the cluster is down; operations, Failures. **Limit:** design, Known limits (ids beside a lost data group) | Calls on reachable shares keep failing, or that snapshot differs from the replay. |
| 36 | A watcher is told of every change, in whole commits, once and in order, or by a marked catch-up; `before` and `after` are right. | `Hawser.watch`, `Changes`, `Commit`; guide, Watching | Its list of commits lacks or repeats one, its changes do not lead from its last snapshot to this one, or a `Commit.time` differs from the outcome's. |
| 37 | Watchers hear nothing of a closed share, and nothing after `close`; held snapshots stay readable. | guide, Opening and closing shares; `Hawser.close` | A call that begins later has that share, or a held snapshot throws. |
| 38 | Indexes and live queries agree with the snapshot, a live query runs again when what it read changes, and so does a body after `awaitChange`. | `Index`; `Hawser.liveQuery`; `Transaction.awaitChange` | An index differs from a scan of the same snapshot, or the last result stays stale. |
| 39 | A share that is opened has every commit that was confirmed before the open began. | design, How a view knows its age ("An open waits for such a round too") | The first snapshot after `open` lacks such a commit. |

## Faults and operations

| # | Promise | Source | How a record shows it broken |
|---|---|---|---|
| 40 | Killing, pausing, cutting off or restarting a node costs time, and never a right answer. | Customer | Any row of this list is broken under those faults alone. |
| 41 | The loss of a minority, a zone, a gateway or one path fails no transaction, and the group pauses for about a second. | concepts, When something fails; operations, Failures. **Limit:** design, Known limits (one server down and a second crashes) | A call with the default deadline fails while each group has a running, connected majority. |
| 42 | Servers and clients recover by themselves, and no server or client crashes or hangs. | operations, Failures; `Hawser` ("reconnects and resumes by itself"). **Limit:** design, Known limits (gateways that are cut from the stores but hear each other) | After all faults end a process has died, `status` stays unwell, or a client cannot commit. |
| 43 | No promise rests on clocks agreeing. | design, Promises; operations, Sizing | Any row is broken when a machine's time of day jumps, or its clock runs at another rate. |
| 44 | Planned changes (restart, add, drain, remove, grow, move, merge) lose nothing, fail no transaction, and go on after any crash. | operations, Changing machines. **Limit:** design, Known limits (servers with no processor time to spare) | A row is broken or a call fails during one, or the change never ends. |
| 45 | An admin command that is refused has no effect, and one that returns has been recorded and takes effect once. | Customer; operations, Commands from a program; `Hawser.admin`; `UnavailableException` ("safe to repeat"). **Limit:** design, Known limits ("Admin commands carry no id") | After a refusal, or after a later contrary command has returned, `status` or `locate` shows the effect of the earlier one. |
| 46 | Once `delete` has returned nothing more commits to the share, subscribers are told, a commit under way is whole or absent, and false means that there was no such share. | guide, Deleting a share; `Hawser.delete` | A commit begun later is confirmed on it, a handle is never told, or the only `delete` returns false and the share is gone. |
| 47 | One `delete` deletes at most one share. A later share of that name is another share, which old handles, references and requests never reach. | guide, Deleting a share; Customer. A repeat names the share's id | A share that was created after the call began is gone without a second call, or an old handle writes into it. |
| 48 | `create`, `open`, `list` and `locate` tell the truth: a share whose creation has returned exists for everyone, once. | `Hawser`; design, Directory and placement | A later `open` throws `NoSuchShareException`, `list` lacks it, or two creators get different shares. |
| 49 | Of two servers with one id one exits, the others never listen to both, and it costs nothing. | operations, Failures; design, Replicas that come back. **Limit:** design, Known limits ("noticed only by a third that hears both") | Row 2, 8 or 24 is broken while both run, or both run on after all can hear them. |
| 50 | Two clusters ignore each other, and a client of an old cluster is refused by a restored one. After a `recover` that lost nothing, a client moves over to the new cluster, and never back. | operations, Failures, Backup and restore, Recovery | A view goes backwards, or mixes the two. |
| 51 | A backup is of one moment, has every commit that was confirmed before it began, and restores to just that. An id from before it resolves as *expired*. | operations, Backup and restore, Upgrading | The restored state equals the replay at no time, or at too early a one. Or an old committed id resolves as *nothing written*. |
| 52 | `status` and `/ready` say when something is wrong, so that a restart after "All is well" is safe. | operations, Seeing how it is, Changing machines; configuration, Monitoring | They say well, and a group is down or stops at the next single restart. |

## Load and size

| # | Promise | Source | How a record shows it broken |
|---|---|---|---|
| 53 | With 400 writers on one object throughput holds, and no process starves. | Brief, Abort storms; design, Promises 6. **Limit:** design, Known limits, Size and load | A second without faults has no commit, or one connection never commits while others do. |
| 54 | No subscriber, however slow or paused, makes memory grow without bound or holds others up. | Brief, Version pileup; design, Promises 7 | A process dies of memory, or live heap grows with the length of a pause. |
| 55 | Overload and a full heap end in refusals that apply nothing, and not in a crash or collapse. | operations, Failures, A full heap. **Limits:** design, Known limits (too few gateways); "a gateway ... can still run out of memory" | A refused call is applied, or a server exits. |
| 56 | A request beyond a limit is refused with an error that says so. | operations, Limits | It is applied in part, hangs, or ends a server or a session. |
| 57 | A long transaction commits, a slow body is refused as `TOO_SLOW`, and a process on a slow link commits and advances. | guide, Long transactions, Slow links. **Limit:** design, Known limits (a link that carries too little between its breaks) | Such a call never commits, or the view never advances. |
| 58 | The cluster carries 60,000 commits a second for 3,150 processes, 400 shares and 2 million containers, on up to 1,000 machines. | Brief; README, How fast it is. **Limit:** verification, What has not been checked | The rate is lower, or the backlog grows. |

## Objects, clients and security

| # | Promise | Source | How a record shows it broken |
|---|---|---|---|
| 59 | What is put is what is read, and fields that a program does not know survive its writes. A write that could lose or misplace them throws. | objects; guide, Changing a record | A value reads back changed, or an old program's write drops a field. |
| 60 | The TypeScript client and the Spring starter keep the same promises. | typescript; spring | Any row is broken for such a client. |
| 61 | Rights are checked on every open, commit, delete, resolve and admin command, an id belongs to its identity, and an expired token is not served. | security, Tokens. | A client reads, writes, deletes or resolves beyond its token. |
| 62 | Only a holder of a server's certificate passes as a server, and an unsecured server listens only on loopback and refuses foreign web pages. | security | A stranger's connection is served. |
| 63 | A faulty or hostile connection cannot use up or crash a server. | security, What a connection can take. **Limit:** design, Known limits (the rate of large commits) | Other clients fail, or a server exits. |
| 64 | A release refuses other formats, and leaves a refused data folder as it was. | operations, Upgrading | The folder changes, or is misread. |
| 65 | The system is written in Java, with a replicated, ordered log for each share. | Brief | A record cannot show this. |

## Features of 0.4.0

| # | Promise | Source | How a record shows it broken |
|---|---|---|---|
| 66 | An open range keeps the promises of a whole share. A read or write outside the open ranges throws, and one inside does not. | lookups, Ranges of a share | A read gives something else than the replay, such as "absent" for a key that is not open. Or a range whose handle is open throws. |
| 67 | A `fetch` or `find` is of one moment, which has every commit that was confirmed before it. Reads of unopened shares in a transaction count like any others. | lookups | The answer fits no moment of the call. |
| 68 | A computed update acts on the object as it stands at the commit, and returns what it left, also through `resolve`. | objects, Computed updates | The object or a returned value differs from the replay. |
| 69 | Once a unique index has answered, no commit gives a second entry one of its values. That lasts through failovers, restores and recoveries. | lookups, Unique indexes | The replay gains a duplicate, or a call is aborted as `DUPLICATE` although it made none at any moment. |
| 70 | A lease has one holder, and `require` fences a former one. No failover or outage ends it, and it ends when its holder has died. | leases | A commit that required it follows its end, a holder in reach loses it, or a dead one keeps it. |
| 71 | A consumer of the feed gets every commit, whole and in the serial order, or is told of the gap. So it is after a recovery. | history. **Limit:** a recovery with loss can lose the consumer itself, which then starts as a new one | The feed lacks, repeats or reorders a commit without an error, or a `before` differs from the replay. |
| 72 | A snapshot of the past holds just the commits up to its time. | history, The past | It differs from the replay. |
| 73 | A continuous backup restores any moment since its start, whole across shares, or refuses that moment. | operations, A continuous backup | The restored state differs from the replay at that moment. |
| 74 | A rolling upgrade loses nothing and fails no call, with clients of either release. A server can go back until all have the new one. | operations, Upgrading. **Limit:** the machines need processor time to spare | A row is broken, or a call fails, during one. |
| 75 | An export is of one moment. An import that is interrupted, repeated or run twice at once leaves just the file's data, and overwrites nothing unasked. | import-export | The next export differs from the file, or lacks another writer's confirmed value. |
| 76 | HTTP keeps the same promises. Only 500, 504 or no answer leave a commit's outcome open, and an id serves one commit. | http | Another status contradicts the data, or two commits with one id have written. |
| 77 | A page shows a pending transaction whole or not at all, marks it, and takes it back if it loses. | typescript, React | A render has a container in two slots or in none, or shows a lost write as confirmed. |
| 78 | What the cluster does by itself (a split, a move of the lead, a spare's takeover) breaks no row. | operations, Changing machines, Failures | A row is broken during one. |
| 79 | A revoked token is served no more, on any connection. | security, Revoking | It reads or writes afterwards. |
