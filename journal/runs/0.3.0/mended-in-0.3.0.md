# What release 0.3.0 mended

## Mended since the first audit

The [journal](../../bugs/README.md) has a page for each of these bugs, and another page lists [those that are still open](../../../docs/known-issues.md).

## Replicas and their disks

- A frozen server that woke beside its stand-in could split a group, and both sides confirmed commits. A group's log now says which run of a server counts. This changes the log, the checkpoint's header and the messages between replicas.
- Former voters with old or empty disks could revive a group as it once was. A move now waits while a voter that stays is down, and a data group whose replicas have restarted waits for group 0.
- A data folder that was copied back is noticed. If most of a group's folders, or its only one, are copies, the group now waits for `hawser force-rejoin`, even if the copies are current.
- A store whose volume was rolled back counts as damaged if another server has heard of later writes, also before a restart of its own. After a start, a store waits up to a second for servers that are down before it elects a leader.
- A group that has started from old volumes now stops at its first contact with any server that has seen later commits, and waits for `force-rejoin`. Messages between servers and the file `witness` have changed for that.
- A group that has started from old volumes is stopped also after a thousand elections, or after a force of the directory alone. Logs, checkpoints, the directory and the file `witness` have changed for that.
- A long outage that began during an election could raise a group's term until the group counted as forced, so that its start from old volumes went unnoticed.
- A replica with commits that its group went on without was emptied in silence after a restart. It now stops and keeps its files. `status` reports that, and also a holder of replicas that runs without the role `store`.
- Servers that were started on each other's data folders discarded their replicas. A folder now names its cluster and its server, and any other server exits with 78.
- A restart after a failed fsync could lose all later commits at the next reboot.
- A log that had lost its end or its oldest files passed for whole, and a missing checkpoint made a server destroy the log after it.
- A store that had just caught up from an old disk could count as damaged again at its next start.
- Every start left 16 MB on the disk.
- Two histories of the directory never mix, so no name opens another share. Servers that were started from old disks stop when they meet a newer one, and `status` names them. This changes the directory's format.
- A store whose replica of the directory had fallen behind could take a forced directory that lacked its other groups, and crash. It now stops and keeps its files, as other such stores do.
- With one replica, a group that had just moved could go back to its old server's log if the new server lost its disk. It now waits for `force-rejoin`, also if it is the old server that loses its disk while both vote.
- A group that had just been added could confirm commits while the directory was down, and then start again from empty disks without a force. It now serves only once the directory has heard of its leader.
- A group that was added while one store was cut off and another lost its disk could stay stopped. The log has one more flag for that.
- A store that failed just as groups were added stopped those groups for good, and with them `resolve` and `create`. A majority of a new group's servers now starts it.
- A server with an empty folder could end a healthy server whose id another cluster had too.
- A cut and a crash during a move could stop a group for ever. So could a long command across two changes of members, and a learner that was added again could stay behind.
- A leader that had been deposed could end the move of a replica, so that `remove` gave away a server that still voted.
- A replica on a slow network could fetch checkpoints for ever. Its leader now slows the group's log until it has caught up.
- On links of some tens of Mbit/s between servers, a replica never finished fetching its checkpoints, a new server never got a large directory, and one large commit set off elections until its deadline. A leader whose link alone is too narrow for a large commit gives way after about 2 s. Nothing large is repeated on its way through a third server, either.
- While the path between two stores was cut, a restart of the third could stop their groups until the path was mended. `status` did not name such a path, and took a server that it reached only by way of another for down.

## `force-rejoin`

- After a force, or after all disks were put back, gateways drop what was lost, and a client that had seen it is closed and shows it no more. That holds also for a share that has moved since, which is sent whole to a client that reconnects while its former group is down. This changes both protocols and the groups' logs.
- `force-rejoin` forced a healthy group whose leader the gateway could not reach.
- With five replicas, `force-rejoin` could let empty ones outvote a sound one that was running.
- After a force, a replica that came back with the lost history could follow the new leader, and keep other data than its group. A forced group now skips at least 20,000 terms.
- A second `force-rejoin` could let a frozen server that had a stand-in confirm commits. Messages between replicas and the header of a checkpoint have changed for that.
- `force-rejoin` now repeats its order until each server has confirmed it, and names those that have not. It also starts a group whose only log names voters that are gone.
- A force of the directory counts also if all its replicas restart before it is logged.
- A force could pass over a running replica that had all the data, if the group was moving back to its founders or that replica was silent for a moment. If the only replica with a log fails during a force, the group now needs a second one.
- A force could lose commits that running replicas had, if a move had not settled, or if a server ran twice and the group elected a leader just after the order. If that leader fails at once, the group may now need a second force. A replica that answered the command and has more commits is no longer passed over until its server is stopped.
- `force-rejoin` waits for a sound replica that is still starting, can start a group that has left its founders, and leaves no floor behind that needs a second force.
- `force-rejoin` starts a group from a newcomer's log if the voters have lost theirs, also while two replicas move. It used to leave the group stopped, or to go on from older logs.
- A server that was put back from a copy from before its drain, and forced out of the others' reach, could take its old group back and undo confirmed commits. Its replica now stops. So do those of a forced pair, if only one of three replicas had moved.
- A log that was forced on copies from before a move could beat a running replica that had the confirmed commits, in a further force or with one more old copy. `force-rejoin` now refuses that, the forced leader waits, and `status` names both sides. The servers' reports have changed for that.
- A true replica no longer stops if it meets such a log while the directory is down. A rightly forced leader no longer stops if a drained server answers it a little sooner than a slow replica.
- A force could empty a share that had just moved, and delete the copy that had survived. The share now goes on from the newest whole copy. Without one it stays unavailable, and `status` names it.
- After a force, a share that was moving could lose new commits, or mix them with lost ones. It is now unavailable until it has arrived. This changes the servers' protocol, logs and checkpoints.
- A force during the move of a share no longer loses later commits if a leader restarts, misses the order or has not heard of the share. The log, checkpoints and the messages between servers have changed for that.
- A forced directory that had lost a move could send a share back to an old copy, or leave it stuck. The groups now tell it of their moves. If another group is forced too, that one waits until every group has had a leader.
- A share that had moved to a group which a forced directory has lost is no longer stuck. It goes on from the newest whole copy, or `status` names it.
- A deletion that a forced directory had lost left the share "being deleted" for ever. It is now finished.
- A forced directory that had lost a drain left sound groups stopped, and `status` advised emptying their only copies. The directory now learns where they went, and their stores need only a restart. `force-rejoin` refuses to pass over such a store. The directory's log has changed.
- A deletion could strike a share that `create` had returned without the directory, after a force or on old disks. After a force of the directory, no deletion now begins until every group has had a leader. Messages between servers have changed for that.
- After a force of the directory, an id that had resolved as nothing written could commit in a group that was added later.
- If a store stops after a force of the directory, `status` names the groups of which it may have the only copy. It used to advise emptying it. A restart now brings its sound groups back also if the force has lost an added group or a move of group 0. The store keeps a copy of its old files, `lost-1.*`.

## Transactions, ids and views

- A snapshot could show a commit without an earlier one that had returned to another process. Times now [follow real time](../../../docs/several-groups.md#why-times-follow-real-time). That costs each commit two round trips to the stores, and changes the peers' protocol. Views keep that order in a partition too. If half of the stores are lost at once, the groups that survive pause for 1.5 to 2 s, and their commits then take longer.
  Stores that restart while many others are away guess by the time of day how long they were down, so that their commits do not get times from before that.
  In a partition, a view also stands still while one of its groups answers nothing, and shortcuts move no view that is over 0.75 s old. A store that cannot save its time says so.
- A short partition could tear or lose a confirmed commit that was made under an id from another process.
- Other work under the id of a transaction no longer passes for its commit, or tears it. Each outcome takes 11 bytes where it took 7, so see the advice on sizing.
- A call that had to resolve its own id could take other work under that id for its commit. It now sends a fingerprint of its attempt, which changes both protocols.
- A failed guard or bound, and a refusal as too large or for a full cluster, are no longer reported for a body that went by a stale read: it runs again. Such an answer can take one more round between servers. A failed bound is always `OUT_OF_BOUNDS`, which is a new reason on the wire.
- A transaction that a stale read has made too large runs again. One that has read something is refused as too large only once the cluster has confirmed its reads.
- A transaction that a stale read has led to a deleted share runs again, where it threw `ShareDeletedException`.
- A counter no longer wraps around. An add that would overflow is aborted as out of bounds.
- After a blackout, cluster time could go back by minutes, and running processes were refused meanwhile.
- In a cluster that was split three ways, `resolve` could report a commit that a view then lacked beside a later one. While half of the stores are away, a commit that spanned a lost group may now resolve as unknown. The outcome of a commit in two groups takes 3 bytes more, and checkpoints and the messages between servers have changed.
- A view could likewise lack a commit that a call on another side had read. If half of the stores are lost, calls now wait until 3.5 s after the last commit or move that their side shared with a lost group, or after a change of leader there. The messages between servers have changed.
- A long outage used up the time in which its unknown outcomes could be resolved. That time no longer counts, so outcomes are kept for longer.
- Outcomes do not age while every gateway is down.
- A group that had just been added refused older ids as used. Such a commit now takes group 1's vote too.
- `newTransactionId` gives no id that has expired, or that lies in the cluster's future. **It now throws as unavailable** while the process has not heard the cluster's time for four minutes. `Resolved` names the attempt that committed, which changes both protocols.
- `resolve`, and a transaction under an id that another connection has made, work while the directory is down. Groups can now be added only while group 1 has a leader. The logs, checkpoints and the messages between servers have changed for that.
- An order to move a share is no longer dropped if an earlier move has just ended, and the ids of a replaced cluster resolve as expired however many restores lie between.
- An identity that may write can resolve its own ids however full the heaps are. Beyond its ration that also shuts its older ids. The log, checkpoints and the messages between servers have changed for that.
- Unknown outcomes no longer get an identity's processes refused for minutes.
- A process that is asked to change its gateway first waits for the answer to a commit whose deadline is near, and a call that has waited is refused if too little time is left for its answer. So fewer outcomes are unknown on a healthy cluster.
- A commit whose process changed its gateway on the way could be confirmed 0.3 s late.
- A commit whose shortcut ends just after its verdict no longer waits for the beat.

## Orders, moves and deletions

- The command line no longer reads an argument that starts with `@` as a file of arguments, by which `hawser delete` could strike other shares.
- A late copy of an operator's command, a `create` or a `delete` could take effect after it had been refused or undone, and a late `force-rejoin` could lose commits. Each now takes effect at most once. That costs one more round trip, and changes the clients' protocol. Deleting a name that has no share now goes through the directory too.
- An order that is interrupted or cancelled no longer follows a later one. A `create` first calls off its connection's unanswered deletion of that name, and needs the directory for that.
- A `delete` that is repeated after a timeout could delete a new share of the same name. On the same connection it now throws, and leaves that share alone. Anywhere else, repeat it as `delete(name, id)` or `hawser delete NAME --id N`. `locate` tells the id.
- A `delete` that had timed out could strike a share that a later `create` had returned. Every `create` now asks the directory, or the share's group while that has no leader. **A deletion can no longer begin while the share's group is down.** This changes both protocols, and the formats of the directory and the groups.
- A large share with deletes never finished its move. A move that fills a heap, or that would pause the writers for over a second, is now called off, and `hawser move` then fails.
- Moves of a share no longer lengthen the turn of a long transaction, and those who wait for a turn follow the share. A long transaction that was cut off could keep other writers out for 10 s.
- New shares avoid a group that is down. An empty server prefers its seeds to any other server that offers it a cluster. A Kotlin `data object` keeps the fields that a newer program has given it.
- `hawser move`, `drain` and `remove` could take an old status for the end of the change.
- `grow` is now refused while a store's disk has failed or hangs, or the store is stopping.
- No group is added once `hawser balance off` has returned.
- A new or restarted store that is short of processor time is no longer handed leads, which failed transactions.

## Backup and restore

- After the upgrade, `update` works on a record that 0.2.0 had put over a plain value.
- One commit could store an object above the limit, so that no later backup could be restored. `backup` and `restore --check` now apply the rules of the restore.
- A restore that was paused could write old objects into the cluster after another run had opened it. A cluster now takes only one backup.
- A cluster that awaited its restore called commits of the backup unwritten, and afterwards threw for ids from hours after the backup. It answers *unknown*, and then *expired*.
- `restore` refuses a cluster that was made without `--for-restore` if an application has already resolved or adopted an id there.
- On a secured cluster, resolving one's own id from before a restore gives *unknown* and then *expired*, and not "access denied". A restored cluster answers *expired* for another identity's id too.
- `hawser restore` advised making a new cluster when it was run again after the restore had finished. It now says that it has.
- A backup no longer makes the cluster refuse commits, and succeeds amid deletions and with the longest lists of names. The command `shares` now answers in pages of 50,000.
- A stream of creations or deletions of shares no longer prevents a backup. It has them wait for up to three seconds.
- A backup of more than 4,096 shares goes on after the loss of its gateway.
- A restore no longer needs a gateway that can hold all the data.
- `restore` slows down for servers with little memory. In a cluster that is short of memory, resolves are rationed by identity, and an admin can always resolve a few.
- A restore spreads the large shares over the groups, and places the largest by the bytes that each server will hold. If a backup does not fit, it says what to do.

## Memory

- Slow subscribers, outcomes, remembered deletes, logs and opens can no longer run a server out of memory. It [refuses work](../../../docs/limits.md#a-full-heap) first, so check its heap against the new [advice on sizing](../../../docs/operations.md#sizing).
- Gateways on slow links, and followers that fetch a checkpoint slowly, no longer run a leader out of memory.
- Many clients that open a share just after a bulk write no longer run a gateway out of memory.
- The names of shares count as data on every server, and shares that would fill a heap are refused. With many shares and a small heap, a drain or a restart could kill a server.
- Large commits no longer run a server with a small or full heap out of memory. The largest commit that is taken now [depends on the memory that is left](../../../docs/limits.md#a-full-heap), and 64 MB of each heap no longer count as room for data.
- A commit that is far too large for the servers' memory is refused with a reason. It used to break its connection again and again. The client's protocol has changed for that.
- Steady writes over many shares, or shares that are opened and closed in turn, no longer run a small gateway out of memory.
- Outcomes expire though servers are restarted often. When history has overfilled a heap, admins' deletes are refused too, and resolves go on the longest. Remembered deletes count double.
- `init` and `grow` refuse more groups than fit into the heaps, and `drain` and `remove` wait rather than fill another server.
- A store that is restarted with too little memory for its data says what it needs.
- A store with too little memory for its replicas says so, where it died at every start.

## Security

- Nobody can end a server or lock clients out by an empty first packet, a huge token or a certificate inside a token. Tokens over 16 KB, and those with a `jwk` header, are now refused.
- A flood of token renewals no longer holds up new connections.
- A replaced token key stops counting at once, also in PEM. Keys from a `jwks-url` outlast a restart while their source is down. A refusal no longer names a share that the client may not read.
- Both clients and the command line refuse to connect with a token and without TLS, also to a cluster without security.
- One client can no longer fill a gateway with unread replies, freeze it with probes or empty reopens, stall groups with resolves, make others' large commits fail, or keep writers out with the read right. Transactions that use a share which they may only read now mostly queue in the order in which they ask.
- A client can no longer run a server out of memory with orders that it does not confirm, with large packets that wait while its session is paused, or with thousands of open shares in each of many sessions. An open that [does not fit](../../../docs/limits.md) is refused as overloaded.
- What clients have not read may now take an eighth of a gateway's heap in all, as some hundred sessions that read nothing could run a small server out of memory. Beyond that, the identity that holds the most loses its stalled connections.
- Half-sent messages now count against their limit from 4 KB, as thousands of small ones could run a server out of memory. By default a server with under 1.25 GB now takes one client for each 64 KB of its heap (`limits.connections`).
- Many denied attempts under one id could freeze a group.
- Many wide turns can no longer stall a group. Beyond an identity's ration of the leader's time, they are granted at once and protect nothing.
- An identity that may write one share and read another can no longer keep the other's writers out with a turn that waits. Such a turn now lets go of some of its keys after 3 s, or after up to 8 s while others still write them.
- A token that may only write a share can no longer keep its deletion out.
- A client that resolves a forged id can no longer move cluster time forward.

## `status` and `/ready`

- `/ready` ignored a group that was moving, so a rollout that trusted it could destroy that group. A store that starts is now ready only once it has heard from the directory's leader.
- `/ready` missed a replica that was behind because of its network.
- A server whose disk hung answered no admin command, and `status` said that it was down.
- `status` no longer says that a group is electing a leader if it has lost its majority during a move. It names the servers to start, and `force-rejoin`.
- `status` names a store that has started empty and does not run its replicas yet.

## Overload, hot objects and slow links

- A flood of adds to one counter no longer stalls its group.
- After an outage, calls are refused as overloaded only while their share's queues are really slow.
- After an overload of hot keys or of a gateway, callers that try again at once keep the refusals going for 13 s at most, and usually for under 7 s. It could be 26 s.
- A sudden overload of a gateway no longer has calls refused as stale for its first seconds.
- A gateway that is short of processor time has all its processes hold back alike, and leaves no view minutes behind.
- Commits that wait for a lost group no longer keep others from the healthy groups, and a large commit goes up a slow link only once.
- On an object whose queue outlasts the deadline, a program that connects anew for each try is now served by lot, and nobody starves if a round takes over five minutes.
- Writers of a hot object who have been served no longer pass those who still wait by taking a shortcut.
- Like writers of a hot object are served evenly when they are all short of processor time.
- A transaction that reads a busy object which it may only read, and writes another, no longer starves when their queues take over 3 s.
- A process finds a server that it can reach within seconds, where it took minutes if its gateways were cut from the stores. The client's protocol has a new message for that.
- After a pause or a queue on its link, a process could wait many seconds for one dial that was lost.
- An open no longer outlasts its deadline by minutes on a link that breaks, or is full. The time of a download that gets no further now counts.
- A download that is interrupted goes on from where it was, in both clients, so a share opens and catches up on a link that breaks more often than it takes to arrive. The client's protocol has new messages for that.
- A long list of shares or a large admin reply no longer costs a process on a slow link its session. The client's protocol has a new message for that.

## Objects and their types

- An old program's edit of a nested list or set no longer gives one element's unknown fields or digits to another. In Java, dropping an element with unknown fields throws if the edit writes a built one of its type, also in another list, map or field. A guard on any nested record, or on a Java `float` or `BigDecimal`, reads its key.
- An old Java program no longer drops nested fields, enum constants or Kotlin choices that it does not know. A `put` or `update` of a built nested record now reads its key, and an edit that might strip an element of a nested list or set throws.
- A Java `put` or `append` of an enum's `UNKNOWN` alone throws once it may stand for a newer constant. In TypeScript, an object or array that is assigned inside a record that was read is now an edit.
- A Java process that has met several unknown constants of an enum may not `put` its `UNKNOWN` alone, even over one of them.
- In Java, a `put` of an enum's `UNKNOWN` itself over a constant that the process lacks throws, where it used to write nothing.
- A Java guard on a number holds if another program has just stored that number in another form, such as 5.00 for 5, unless the view lags by over a second. A false one is reported about 0.1 s later than before.
- A guard holds for a null, a default or a zero in whichever form it is stored. TypeScript stores a negative zero as zero, and its live queries notice that a share is closed. An edit in Java that could lose an unknown enum constant is refused, also in nested maps and records, behind a constructor's default, and for plain Kotlin objects. So is one that can only be a swap of such constants, or no change at all.
- Java refuses text with half a surrogate pair, and reads far months and decimals that fit a narrower field. An edit or a move keeps the scale of such a decimal.
- A move or an edit keeps a null that Kotlin has stored, and a number that Java reads rounded. In Java it also keeps the values of a nested map whose keys it reads as equal, and writes a changed element of a nested set whose `equals` goes by an id.
- An empty `Optional` of a list, set or map is stored as a null, so that a program with a nullable field reads it as null, and not as empty.

## The Java client and Spring

- A Java connection that meets an unexpected error, such as a full heap, now closes itself and ends its calls. It could go on with a hole in its copy, or hang.
- A Java body that throws is now checked, and runs again if it had read stale data. `NOTHING_CHANGED` is given only on current reads. Both can now end as refused.
- In Java too, an `open` of a share that is open already now waits until its copy is current, and so fails while the cluster is out of reach.
- In Java, an open after one that timed out is current, `create` after a `ShareDeletedException` gives a live share, and a commit on a share that is then deleted is not left unknown.
- A Java call after a long pause or wait gets a fresh id, so `Transaction.id()` may differ between runs. It is not refused for an outage that ended during the pause.
- In Java, a body may open and close a share, a failed open leaves a process its last shares, and `resolve` throws when it is interrupted.
- A Java process survives reading many objects with large unknown fields, one address that leads to another cluster, a request that is too large, an overloaded executor, and a lost group beside very many shares.
- Java: the listener of a live query that throws, as at a doubt, is given null. It used to keep its last result, so a screen could show a container twice.
- A Java live query runs again when a doubt on its reads begins or ends, and keeps no old copies in memory.
- A Java live query runs again when an unavailable share that it asked for is closed or deleted.
- Java watchers are given all of a share that is opened again, and a change that their executor had rejected.
- Spring's health is down when the copy is over 10 s old, in every state, and no longer when one share is lost.
- With metrics or tracing, the future of `transactAsync` fails with what the body threw, as it does without them, and no longer with a `CompletionException` around that.
- The client's gauges go over to a new connection that is measured with the same registry and tags. They stayed on the closed one.

## The TypeScript client and the console

- TypeScript: a watcher no longer hears of a closed share just after another's deletion. In both clients, a failed open of several shares leaves a process its last ones.
- TypeScript: a live query has no result while it needs an object in doubt. It used to keep its last one, so a page could show a container twice. The listener of `liveQuery` is given `undefined` then, unless a third argument takes that news.
- TypeScript: live queries no longer keep old copies in memory, and run again when a share that they lacked is opened. A watcher gets all objects of a share that is opened again.
- The console draws a slot in doubt as that and keeps the rest of its map live. It keeps a confirmed move at its target until its own copy has it.
- The console names the areas that it does not show also while it is cut off, and `useShare` of a share that the page has open no longer fails while that share is unavailable.
- TypeScript: an `async` body is rejected also where `Promise` has been replaced, as by zone.js. It used to commit its first half.
- TypeScript: text with half a surrogate pair now throws a `TypeError`, in values and in names. It used to be changed in silence.
- TypeScript: `put` and `update` keep nested fields that they do not name, also in a race, and so read the key if the value has a nested object that you built. Rebuilding an array's element without one of its fields now throws.
- A TypeScript guard on a nested record or list holds also if Java has stored a null in it.
- TypeScript: a `Decimal` turns into a number under `+`, and throws in any arithmetic if it does not fit one. It used to be joined as text.
- TypeScript: a label of over 64 characters throws, as in Java. It used to be cut in silence.
- TypeScript: an error inside the client closes the connection, and an `onDurable` listener that throws is logged. Both used to end a Node process.
- TypeScript: `connect` keeps its deadline if the token function hangs, one address that leads to another cluster no longer closes the connection, and a commit at the limit of items is refused as `tooLarge`.
- TypeScript: what a body throws, and `nothingChanged`, are believed only once the reads are known to be current. Otherwise the body runs again, or the call is refused.
- TypeScript: every `open` and `create` gives a current copy of a live share. A second one now waits for the cluster, and so fails while that is out of reach.
- TypeScript: a call after a long pause or wait gets a new id, waits for a share that was lost before the pause, and resolves its id if its share has been deleted. `tx.id` may differ between runs.
- TypeScript: a call that is under way when its group fails for a few seconds gets its outcome once the group is back. It waited for its deadline, and ended as unknown.
- TypeScript: a loop of refused transactions no longer hangs its process, a page that renders slowly no longer falls behind, and a failed open no longer takes the last shares out of the view.
- TypeScript: a turn keeps its place when it meets a doubt, quick calls do not wait behind a slow one, and a long transaction on an unavailable share is refused at once.
- A long transaction in TypeScript keeps its session and its turn through a body of over 10 s. In both clients, a turn that a doubt holds back no longer waits for the beat.
- In TypeScript, a body that runs for over 10 s no longer costs the process its session. The client's protocol has a new message for that.
- In Node, the TypeScript client goes to the cluster's other gateways if the given ones fail, as Java does. `shortcuts: 'toGivenGateways'` keeps it to the given ones.
- The TypeScript client no longer takes a busy share's frames for a sign that its gateway hears it.
- In TypeScript too, a call that names more than a gateway takes is refused at once, as `tooLarge`.

## Mended: lost or misreported commits

- A client could store a value that passed for a record of a server's log, and so make servers drop confirmed commits at their next start.
- A confirmed commit could be lost if a replica lost its disk while the messages of two elections were held up.
- A group could go back to the log of a server that had been down since before the group moved, if both of that server's former peers had got empty disks, even though only one of them still voted. A group in which most replicas have empty disks now waits for `hawser force-rejoin`.
- A group in which most replicas had found damaged files went on without the damaged part. It now [stays stopped](../../../docs/operations.md#when-most-replicas-are-damaged) and says so, until an operator accepts the loss.
- The commit of an id that another process had made could be forgotten after an hour. It is now kept for a day.
- A transaction that was sent several times and refused each time ended as unknown. It now ends as refused.
- Nothing that a listener throws can change a transaction's outcome or end a Node process. It is logged, even if the application has no logger.

## Better under load and faults

- **A group that is down** no longer stops a process's other shares. Its own [come back by themselves](../../../docs/guide.md#while-a-part-of-the-cluster-is-down), and `Snapshot.unavailableShares()` names them meanwhile. Spring's health check stays up.
- **[Slow networks](../../../docs/guide.md#slow-links) work,** in both clients. A long download or upload is no longer taken for a dead connection, and outcomes do not wait behind it. A process that cannot keep up advances in larger steps.
  Opening a busy share downloads about what it holds, where it used to add the last ten seconds of commits.
- **A huge commit** on a busy machine no longer causes an election, and is no longer sent to each gateway several times.
- **A full heap** no longer kills servers. Commits that would add data are refused as `CLUSTER_FULL`, while reads and deletes go on.
- **Large transactions** no longer run servers out of memory, and hold up other writers for less time. What does not fit is refused as overloaded. A commit whose guards and updates would have to examine over 128 MB of objects is refused as too large.
- **Overload** is handled by one rule in both clients and in gateways: a transaction is refused if it is predicted to miss its deadline. While a process's view stands still, its transactions that read and write wait in the process, and after 6.5 s are refused as `STALE_VIEW`. In the first seconds after a share was unavailable, transactions that would pile up on its busy objects are refused as `OVERLOADED`, so that service is normal sooner.
- **On a hot object,** slow and distant writers of like speed together take at most a third of the time. A transaction on more than 512 keys no longer holds off the writers of the keys in between, and a queue for turns across two groups no longer stalls for 300 ms.
  The TypeScript client now asks for its turn without losing first, and opens a [second connection](../../../docs/typescript.md#hot-objects) to the leader's server, as Java does.
- **Processes with the same shares meet at the same gateway,** if they are given all the gateways' addresses, so each gateway holds only a part of the data. A process avoids stores while other gateways are up, and returns to its own gateway after an outage.
  The TypeScript client now prepares its next gateway before it leaves one. Neither client leaves a gateway over a share that the next cannot reach either.
- **A hot object no longer slows down when another group does,** and its leader's server no longer holds a copy of every share. In return, views that include a share of the hot group are up to 30 ms older.
- **While only the stores are down,** a process that was given several gateways keeps its session, and is `DEGRADED` and not `DISCONNECTED`. It used to dial one server after another until the outage ended.
- **Stores make less garbage,** above all while they write a checkpoint, and keep about half as many objects in the heap.
- **A slow server** gives the lead of its groups to other servers.
- **The Raft library,** MicroRaft, now runs elections, commits and changes of members itself, through its public interfaces. A replica that has lost a part of its log is always rebuilt from another's saved state.

## Other fixes

- After an outage of several seconds, an open could wait up to 7 s more. It now goes on within a second.
- An object that cannot be read gives an error that names its key. It no longer breaks an index (see `Index.unreadable`) or blocks a queue (see `SharedQueue.discard`).
- The wrong type of key, a null key, a record that would merge with an unrelated one, and a change to a list that was read each give an error of their own.
- Watchers hear nothing of a share after it is closed, and nothing at all after `Hawser.close()`.
- A gateway that has just restarted no longer rejects `resolve` of an honest id as coming from another cluster, while it has yet to hear the time.
- While no gateway serves a process, its refusals say how each one failed, and not only the last that was tried. The Java library logs the start and the end of such an outage.
- In TypeScript, `Instant`, `Duration`, `Decimal` and `Uuid` turn into their usual text in strings and in JSON, and a map's keys can be a union of strings.
- `Snapshot.age()` counts the time that the machine slept.
- Error messages no longer quote "connection reset by peer" or "broken pipe", which Spring MVC takes for a web client that has gone away. A routine move to another gateway is no longer logged as a failure.
- In TypeScript a record can be put over a plain value, and can have a field named `''`.
- `hawser drain -1` and other commands with a negative number are refused, where they used to halt servers.
- Half-sent requests no longer hold up `/health`.
- A server no longer caches the IP addresses of host names, so a peer that comes back with a new address is found at once, and not after 30 s.
- The demo's console counts "conflicts" beside a hot object, where it said "lost".
