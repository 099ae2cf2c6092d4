# Journal

The journal says why Hawser is as it is, and what else was tried. [docs/design.md](../docs/design.md) says how things are now. Figures are from the code of their day, often on a busy machine, and each page says which.

| Folder | What it holds |
|---|---|
| [decisions](#decisions) | One page for each design decision, by [module](../docs/modules.md): the problem, the options with their numbers, and what went wrong |
| [runs](#runs) | Measurements, trials and checks, by release. A page that spans several releases is under the first |
| [bugs](bugs/README.md) | One page for each bug, open or fixed |
| [changed-tests](changed-tests) | Which tests were changed, and whether they are as strict |
| [traps](traps) | Mistakes to plant, which the simulation must catch |

A decision begins by saying whether it is current, partly replaced or replaced, and by what. When you replace one, change that line and its row here. A page's programs, patches and data lie beside it, mostly in a folder of its name.

## Decisions

### kernel

Objects, keys, formats and versions.

| Page | The question | Status |
|---|---|---|
| [types](decisions/kernel/types.md) | How are sealed interfaces, Kotlin classes and keys of several parts stored? | current |
| [object-versions](decisions/kernel/object-versions.md) | How can a form say "only if unchanged", when copies keep no versions? | current |
| [changed-records](decisions/kernel/changed-records.md) | How are a reordered key, a renamed field and an invalid update caught without a schema? | current |
| [generated-codecs](decisions/kernel/generated-codecs.md) | Where is a message described, and how does it gain a field? | current |
| [objects](decisions/kernel/objects.md) | How do plain records become objects that old and new programs share? | partly replaced |
| [versions](decisions/kernel/versions.md) | How do we know that a format has changed? | partly replaced |
| [cache-misses](decisions/kernel/cache-misses.md) | How are trees made fast when they do not fit the cache? | replaced |

### client

The Java client, and the rules that TypeScript shares.

| Page | The question | Status |
|---|---|---|
| [lending-the-loop](decisions/client/lending-the-loop.md) | How can a call change threads less often, if its code may block? Where does a driver's time go? | current |
| [a-burst-only-waits](decisions/client/a-burst-only-waits.md) | Can one rule let every burst through and keep an overload's queue short of its deadline? Is the window a limit? | current |
| [small-calls](decisions/client/small-calls.md) | Which small calls did work for the whole, and what do they do now? | current |
| [tables](decisions/client/tables.md) | How does a sorted table with totals agree with any snapshot, at a logarithm for each change? | current |
| [refusing-by-the-queue](decisions/client/refusing-by-the-queue.md) | Why did a failover fail calls that had time left, and where does an overload lose its capacity? | partly replaced |
| [cost-of-a-call](decisions/client/cost-of-a-call.md) | What does a call cost the client's loop and the lane, and what could it? | current |
| [admission](decisions/client/admission.md) | Can one limit and one rule replace five classes for overload? | partly replaced |
| [recovering-from-overload](decisions/client/recovering-from-overload.md) | Why did some overloads outlast their cause? | partly replaced |
| [useless-turns](decisions/client/useless-turns.md) | Why were four clients slower than one? | current |
| [order-of-writes](decisions/client/order-of-writes.md) | How do one connection's overlapping writes of an entry end as the last, with no condition on time, and without one round trip for each? | current |
| [what-a-queued-turn-costs](decisions/client/what-a-queued-turn-costs.md) | Why does a queue of turns outlast its cause, what does a turn cost calm and queued, and what comes next? | replaced |
| [cutting-a-growing-queue](decisions/client/cutting-a-growing-queue.md) | How is an overload told from a burst, and when does a window widen again? | current |
| [napping-loops](decisions/client/napping-loops.md) | How can a loop that many connections share wake less often, and not hold up a turn? | current |
| [a-starved-client](decisions/client/a-starved-client.md) | Why did a client that was short of time fall further behind? | current |
| [marks-in-arrays](decisions/client/marks-in-arrays.md) | Did `moves` become slower after 0.6.0? | current |
| [deleting-in-the-client](decisions/client/deleting-in-the-client.md) | What was deleted from the client's transactions, and who owns a call's state? | current |
| [cheap-deliveries](decisions/client/cheap-deliveries.md) | What does a delivery cost the Java client, and what else does a client pay for? | current |
| [client-views](decisions/client/client-views.md) | Which structure lets a process apply frames and keep old snapshots cheaply? Should values leave the heap? | current |
| [lost-group](decisions/client/lost-group.md) | How does a view move on without a share whose group is down, and take it back? | current |
| [true-answers](decisions/client/true-answers.md) | How is an effect ordered after its cause, and what is a call told when it runs out of time? | current |
| [judging-guards](decisions/client/judging-guards.md) | Who can say whether a guard is true, if the servers know no types? | current |
| [blind-writes](decisions/client/blind-writes.md) | Who checks a write that has read nothing? | current |
| [two-rules-for-unknown-fields](decisions/client/two-rules-for-unknown-fields.md) | Why is the delete refused, and how does a leader guard fields that it has no types for? | current |
| [shortcut](decisions/client/shortcut.md) | How can a turn skip its gateway, and the process still have one view? | current |
| [entries-by-shortcut](decisions/client/entries-by-shortcut.md) | Which way do the other keys of a hot share take, and when does a loser need no ticket? | replaced |
| [a-second-try](decisions/client/a-second-try.md) | What does a loser do before it queues, and which way does its turn then take? | current |
| [everyday](decisions/client/everyday.md) | What do other products' users trip over? | current |
| [beside-applications](decisions/client/beside-applications.md) | How does the client live with an application's Netty, Micrometer and Spring? | current |
| [timing-each-call](decisions/client/timing-each-call.md) | Does any call grow faster than its job? | current |
| [one-log-moves](decisions/client/one-log-moves.md) | What limits the rate of `moves`? | current |
| [overload](decisions/client/overload.md) | Where should work wait when there is too much of it, and who is refused? | partly replaced |
| [conflicts-within-a-process](decisions/client/conflicts-within-a-process.md) | What if a transaction's rivals are in its own process? | partly replaced |
| [calls-that-destroy](decisions/client/calls-that-destroy.md) | Which plain calls destroyed data in silence, and what do they do now? | partly replaced |
| [one-log-client](decisions/client/one-log-client.md) | Where does the Java client spend its time on a move? | partly replaced |
| [slow-spells](decisions/client/slow-spells.md) | How is a cluster that is slow for a moment told from one that is overloaded? | replaced |
| [steady-overload](decisions/client/steady-overload.md) | Why did the rate swing by half in an overload? | replaced |
| [never-guessing](decisions/client/never-guessing.md) | How do unknown fields survive without a guess at where a record came from? | replaced |
| [unknown-fields](decisions/client/unknown-fields.md) | Where do the fields go that a program does not know, and is a put an edit or a replacement? | replaced |

### typescript

The TypeScript client.

| Page | The question | Status |
|---|---|---|
| [typescript-shortcuts](decisions/typescript/typescript-shortcuts.md) | Where may a browser's shortcut go, and what else differs from Java's? | current |
| [pending-view](decisions/typescript/pending-view.md) | How does a page know that an optimistic commit has arrived? | current |
| [shapes-and-two-rules-in-typescript](decisions/typescript/shapes-and-two-rules-in-typescript.md) | Why does TypeScript need a shape to write a record, and how does a spread stay the record that was read? | current |
| [typescript-client](decisions/typescript/typescript-client.md) | What changes when the client runs in a browser? | partly replaced |
| [unknown-fields-in-typescript](decisions/typescript/unknown-fields-in-typescript.md) | How does a client without types keep fields that it does not know? | replaced |
| [what-a-missing-field-means-in-typescript](decisions/typescript/what-a-missing-field-means-in-typescript.md) | What does a missing field mean, and what may another entry lend to a value? | current |

### replication

Raft, the log and replicas that come back.

| Page | The question | Status |
|---|---|---|
| [giving-raft-back](decisions/replication/giving-raft-back.md) | Can a library run our consensus through its public interfaces, and which one? | current |
| [counting-followers](decisions/replication/counting-followers.md) | How can a follower know of a commit before its leader, and how is a new leader spared the feeds? | current |
| [write-ahead-log](decisions/replication/write-ahead-log.md) | How do all of a server's groups share one fast fsync? | current |
| [votes-and-witnesses](decisions/replication/votes-and-witnesses.md) | Which disks may vote, and who may say that a group has lost commits? | current |
| [planned-restarts](decisions/replication/planned-restarts.md) | How can a server restart beside a lost one? | current |
| [busy-replicas](decisions/replication/busy-replicas.md) | Why did a large commit cost a leader its place on busy cores, and how is a busy replica told from a dead one? | current |
| [deleting-the-force](decisions/replication/deleting-the-force.md) | What went with `force-rejoin`, and what had to stay? | current |
| [raft-library](decisions/replication/raft-library.md) | Which Raft library, and what must be mended around it? | partly replaced |
| [forged-records](decisions/replication/forged-records.md) | How is the log kept from taking stored bytes for its own records, and a group from going on after it has lost some? | partly replaced |
| [rejoining](decisions/replication/rejoining.md) | When may a replica with an old or empty disk vote again? | partly replaced |

### cluster

The directory, groups, shares and what servers know of each other.

| Page | The question | Status |
|---|---|---|
| [chronicle](decisions/cluster/chronicle.md) | How does a restored moment get just its indexes and empty shares? | current |
| [placement](decisions/cluster/placement.md) | Should neighbouring shares be in one group? | current |
| [one-log-merging](decisions/cluster/one-log-merging.md) | How do groups become one while they serve? | current |
| [silence](decisions/cluster/silence.md) | Can one table and one timeline replace seven judges of silence? | current |
| [order-without-clocks](decisions/cluster/order-without-clocks.md) | How are commits in different groups ordered if no clock is trusted? | current |
| [leaders-rounds](decisions/cluster/leaders-rounds.md) | Who runs the time rounds, so that more ports need only more machines, and what limits a hundred? | current |
| [every-time-has-a-round](decisions/cluster/every-time-has-a-round.md) | How do deletions, leases and watches keep the order of real time, and should spares keep time? | current |
| [counted-pages](decisions/cluster/counted-pages.md) | How does the count of memory follow the real pages? | current |
| [rolling-upgrades](decisions/cluster/rolling-upgrades.md) | How does a cluster change its version while it serves? | current |
| [leaving-old-versions](decisions/cluster/leaving-old-versions.md) | How does a server tell a cluster that has not switched from one that was stopped on old folders? | current |
| [directory](decisions/cluster/directory.md) | Who knows where groups and shares are, and how do replicas move? | partly replaced |
| [who-watches-whom](decisions/cluster/who-watches-whom.md) | How do many gateways avoid a heartbeat for each pair? | current |
| [colocation](decisions/cluster/colocation.md) | How do the shares of one port stay in one group? | current |
| [directory-changes](decisions/cluster/directory-changes.md) | How does a change to the directory avoid the cost of all shares? | current |
| [moving-shares](decisions/cluster/moving-shares.md) | How does a share change its group under load, and why does an attempt name its groups? | partly replaced |
| [deleting-shares](decisions/cluster/deleting-shares.md) | How can a share end and its name be used again, with nothing kept for each one that has gone? | partly replaced |
| [groups](decisions/cluster/groups.md) | One group, or several? | replaced |

### store

Deciding, commits across groups, turns and the history.

| Page | The question | Status |
|---|---|---|
| [safety-core](decisions/store/safety-core.md) | Which rules keep the promises, and how are they kept apart from tuning? | current |
| [one-log](decisions/store/one-log.md) | Why should one log carry a whole port, and what must change before it can? | current |
| [one-log-effects](decisions/store/one-log-effects.md) | How can a leader decide ahead of replication, and let nothing uncommitted out? | current |
| [one-log-deciding](decisions/store/one-log-deciding.md) | How can a leader decide without the objects? | current |
| [a-busy-leaders-loop](decisions/store/a-busy-leaders-loop.md) | Why does the log's round take several times its floor, and what can leave the leader's thread? | current |
| [slack-for-the-leader](decisions/store/slack-for-the-leader.md) | How can the leader's thread do less for each commit, also in a backlog? | current |
| [one-log-intake](decisions/store/one-log-intake.md) | What does an attempt's way to the leader cost, also in an overload? | partly replaced |
| [one-log-leader](decisions/store/one-log-leader.md) | What does a leader spend beside deciding and applying? | current |
| [one-log-feeds](decisions/store/one-log-feeds.md) | How can followers feed the gateways, and keep the leader quiet? | partly replaced |
| [one-log-outcomes](decisions/store/one-log-outcomes.md) | When may an outcome be forgotten? | current |
| [one-log-computed-updates](decisions/store/one-log-computed-updates.md) | What may a leader compute? | current |
| [one-log-turns](decisions/store/one-log-turns.md) | What do turns cost on one log? | current |
| [three-hops](decisions/store/three-hops.md) | How can a hot key change hands in three hops, and no body see what is not durable? | current |
| [a-turn-that-has-waited](decisions/store/a-turn-that-has-waited.md) | Which costs of a turn grew with its queue, and what ended each? | current |
| [stalled-holders](decisions/store/stalled-holders.md) | What may a holder that stalls cost a queue, and should several run at once? | current |
| [the-leaders-packets](decisions/store/the-leaders-packets.md) | Would fewer packets at the leader, or priorities, shorten a handoff? | current |
| [what-a-store-waits-for](decisions/store/what-a-store-waits-for.md) | Which long tasks and waits does a group's thread have? | current |
| [late-holders](decisions/store/late-holders.md) | When is a holder raced, and how does a new leader set its leases? | current |
| [a-stall-buys-no-lease](decisions/store/a-stall-buys-no-lease.md) | Where does a handoff go on real machines, and why did one driver's stall cost a third of them? | current |
| [hopeful-turns](decisions/client/hopeful-turns.md) | Whose is the handoff's tail, why do races remove little of it, and what does a backlog cost? | partly replaced |
| [a-turn-and-other-groups](decisions/store/a-turn-and-other-groups.md) | Can a holder run without the groups that its body does not read? | current |
| [adopting-ids](decisions/store/adopting-ids.md) | What if two processes run different work under one id? | current |
| [range-reads](decisions/store/range-reads.md) | How is a range validated without looking at what is in it? | current |
| [closed-times](decisions/store/closed-times.md) | Who must wait for an undecided commit? | current |
| [pledges](decisions/store/pledges.md) | How can a leader close time without logging it? | current |
| [passing-turns](decisions/store/passing-turns.md) | Why would a backlog on neighbouring keys not drain? | current |
| [slow-holders](decisions/store/slow-holders.md) | How long may one turn keep others waiting, and how is a hot key shared with slow and distant writers? | current |
| [handoff](decisions/store/handoff.md) | How does a hot object change hands without waiting for other groups? | current |
| [one-group-handoff](decisions/store/one-group-handoff.md) | What does a handoff take with one group? | current |
| [large-commits](decisions/store/large-commits.md) | Why does a commit of 5 MB hold up other writers? | current |
| [hostile-clients](decisions/store/hostile-clients.md) | What keeps one client, or one command, from stopping servers? | current |
| [lookups](decisions/store/lookups.md) | How is data used without opening it, and indexed? | current |
| [leases](decisions/store/leases.md) | How is a lease kept without commits, and who counts its silence? | current |
| [history](decisions/store/history.md) | How is every commit kept and fed to consumers? | current |
| [packed-history](decisions/store/packed-history.md) | How few bytes can the history and the checkpoints write? | current |
| [parallel-restart](decisions/store/parallel-restart.md) | Where does the time of a restart go, and that of the objects' thread? | current |
| [quiet-background](decisions/store/quiet-background.md) | How do a store's objects, checkpoints and copies stay out of the leader's way? | current |
| [feed-without-skips](decisions/store/feed-without-skips.md) | What gives way when commits make more history than the disk or the heap can take? | current |
| [where-the-history-is-whole](decisions/store/where-the-history-is-whole.md) | Who says which history the stores have between them? | current |
| [deleting-on-the-servers](decisions/store/deleting-on-the-servers.md) | Which mechanisms did not pay, and what did deleting them cost? | current |
| [leaders-term](decisions/store/leaders-term.md) | How does all of a leader's work end with its term, and how does the simulation reach full batches and large answers? | current |
| [numbers-by-value](decisions/store/numbers-by-value.md) | When are two numbers one value in an index, and why need servers not switch together? | current |
| [commit-protocol](decisions/store/commit-protocol.md) | How do several groups commit as one, with no coordinator to lose? | partly replaced |
| [one-log-store](decisions/store/one-log-store.md) | How are objects kept, so that a commit is cheap? | partly replaced |
| [stalled-links](decisions/store/stalled-links.md) | Why did one slow connection stall every view? | partly replaced |
| [turns](decisions/store/turns.md) | What happens to a transaction that loses, and how fast can one object change hands? | partly replaced |
| [kept-places](decisions/store/kept-places.md) | Who is served when a round of the queue outlasts the deadline? | partly replaced |
| [hot-handoff](decisions/store/hot-handoff.md) | How fast can one object pass from writer to writer across machines? | partly replaced |
| [lone-commit](decisions/store/lone-commit.md) | Where does the time of a single commit go? | partly replaced |
| [leaders-writes](decisions/store/leaders-writes.md) | What kept a leader's thread busy, and where did the packets go? | partly replaced |
| [cost-of-a-commit](decisions/store/cost-of-a-commit.md) | Where do a commit's microseconds go, and which of them could be saved? | partly replaced |
| [store-cost](decisions/store/store-cost.md) | Where does a store spend its time and memory on a commit, and how much of that could be saved? | partly replaced |
| [racing-turns](decisions/store/racing-turns.md) | Why does a slower machine cost the hot header seconds, and what can a leader do about a late holder? | replaced |
| [polling](decisions/store/polling.md) | Where does a handoff's time go on one machine, and when may a thread spin? | replaced |
| [waves](decisions/store/waves.md) | Where do a busy commit's milliseconds go, and why do cheaper replicas not shorten them? | replaced |
| [confined-shares](decisions/store/confined-shares.md) | How is one share kept from filling the heaps, by default? | current |

### gateway

Frames, sessions and choosing a gateway.

| Page | The question | Status |
|---|---|---|
| [filtered-feeds](decisions/gateway/filtered-feeds.md) | How is a gateway fed only the shares that it holds? | current |
| [slow-links](decisions/gateway/slow-links.md) | How does a process on 256 kbit/s open a share, keep advancing, and hear its verdicts? | current |
| [ranges](decisions/gateway/ranges.md) | How is a range of a share opened? | current |
| [commit-path](decisions/gateway/commit-path.md) | Should a commit go through its gateway, or straight to the leaders? | current |
| [one-log-lane](decisions/gateway/one-log-lane.md) | What does a gateway spend on an attempt? | current |
| [bridges](decisions/gateway/bridges.md) | How does a view go on while its new gateway copies the shares? | current |
| [fast-copies](decisions/gateway/fast-copies.md) | How fast does a busy replica give out copies? | current |
| [copies](decisions/gateway/copies.md) | Does a gateway need whole copies, and how far is it from its roofline? | current |
| [what-a-lane-pays-for](decisions/gateway/what-a-lane-pays-for.md) | What do frames and wake-ups cost on real machines, and do gateways cause the stalls? | current |
| [one-log-thin-gateways](decisions/gateway/one-log-thin-gateways.md) | Where does a gateway's time go? | partly replaced |
| [piles-of-unknowns](decisions/gateway/piles-of-unknowns.md) | Why did 600 unknown outcomes take 18 s to resolve? | current |
| [gateway-affinity](decisions/gateway/gateway-affinity.md) | Which gateway should serve a process? | current |
| [fewer-packets](decisions/gateway/fewer-packets.md) | How long may a crowd's beat be, and how often must a busy lane wake? | current |
| [slow-gateways](decisions/gateway/slow-gateways.md) | When do processes leave a gateway that still answers, and how behind a balancer? | current |
| [frames](decisions/gateway/frames.md) | How does a gateway feed thousands of views in bounded memory? | partly replaced |
| [cut-off-gateways](decisions/gateway/cut-off-gateways.md) | How does a gateway tell a lost group from being cut off itself? | partly replaced |
| [even-gateways](decisions/gateway/even-gateways.md) | How do processes get back to a gateway that was restarted? | replaced |

### host

The network, HTTP, security, placement, recovery and the JVM.

| Page | The question | Status |
|---|---|---|
| [transport](decisions/host/transport.md) | Which thread serves a socket, and what does TLS cost? | current |
| [one-log-transport](decisions/host/one-log-transport.md) | What do a message, a batch and a thread hop cost? | current |
| [http](decisions/host/http.md) | How is HTTP served without a third client? | current |
| [http-for-live-copies](decisions/host/http-for-live-copies.md) | How does HTTP get live copies, queues, leases and large plans, in bounded memory? | current |
| [http-resends](decisions/host/http-resends.md) | How does HTTP give true answers to resends, listings and moves? | current |
| [pythons-verdicts](decisions/host/pythons-verdicts.md) | What does Python take for the cluster's word? | current |
| [turns-over-http](decisions/host/turns-over-http.md) | How does a writer over HTTP get its turn on a hot key? | current |
| [all-is-well](decisions/host/all-is-well.md) | When may `status` and the probes say that a restart is safe? | current |
| [browsers-and-tls](decisions/host/browsers-and-tls.md) | Why could Chromium not connect to a secured cluster? | current |
| [revoking](decisions/host/revoking.md) | How are tokens and keys withdrawn? | current |
| [revoking-without-the-directory](decisions/host/revoking-without-the-directory.md) | How does a revocation work with the directory down, with opaque subjects, and after a restore? | current |
| [twins](decisions/host/twins.md) | How is a second server with one id told from a restart? | current |
| [seeing-a-slow-server](decisions/host/seeing-a-slow-server.md) | How do probes, `status` and alerts notice a server that answers but does not keep up? | current |
| [slow-leaders](decisions/host/slow-leaders.md) | What is done about a server that is up, but slow? | current |
| [best-leader](decisions/host/best-leader.md) | Which store should lead? | partly replaced |
| [shadow-leaders](decisions/host/shadow-leaders.md) | How does a follower keep a leader's code compiled? | current |
| [quickest-host](decisions/host/quickest-host.md) | How does the lead find the machine that is quickest and least withheld? | current |
| [what-a-change-of-leader-costs](decisions/host/what-a-change-of-leader-costs.md) | Why is a successor slow in its first seconds? | current |
| [stalling-leaders](decisions/host/stalling-leaders.md) | How is a starved leader told from a busy one? | current |
| [new-leaders](decisions/host/new-leaders.md) | Why does a change of leader cost seconds, and when is it worth that? | partly replaced |
| [handing-over](decisions/host/handing-over.md) | Why did a planned restart stall commits for as long as a crash? | current |
| [returning-servers](decisions/host/returning-servers.md) | Why did a server's return cost more than its loss? | current |
| [failover](decisions/host/failover.md) | How short can the stall be when a server dies or restarts? | current |
| [recovery](decisions/host/recovery.md) | How soon is a full-size cluster normal after all stores restart or a group is lost, and what took the time? | current |
| [one-log-splitting](decisions/host/one-log-splitting.md) | When and where does a group split? | current |
| [offline-recovery](decisions/host/offline-recovery.md) | How is a new cluster founded from the folders that survive? | current |
| [history-through-recoveries](decisions/host/history-through-recoveries.md) | What becomes of the history in a recovery or a rollback? | current |
| [collector](decisions/host/collector.md) | Which collector, and why does a cold start fall behind? | current |
| [compiler](decisions/host/compiler.md) | Why is a server slow for seconds at anything new? | current |
| [owners-of-ids](decisions/host/owners-of-ids.md) | How are two identities kept from fencing each other's ids? | partly replaced |
| [balancing](decisions/host/balancing.md) | How are shares, leaders and replicas spread by their load, without ever going round in circles? | replaced |

### cli

Backups, restores and imports.

| Page | The question | Status |
|---|---|---|
| [top-quotas-and-archives](decisions/cli/top-quotas-and-archives.md) | How is a greedy client found and held back, and a share archived, at no cost to the leader? | current |
| [last-backup](decisions/cli/last-backup.md) | How does a backup before a move leave nothing behind? | current |
| [closed-shares](decisions/cli/closed-shares.md) | How does no application see half of an import or a restore, and why does a second run revive nothing? | current |
| [import-plans](decisions/cli/import-plans.md) | How are the dumps of databases told from spreadsheets, and how does a user correct a wrong reading? | current |
| [imports-beside-writers](decisions/cli/imports-beside-writers.md) | How does an import run beside writers, and read a file in only one way? | current |
| [closed-shares-in-backups](decisions/cli/closed-shares-in-backups.md) | How does a backup know which shares are closed, without trusting their notes? | current |
| [backup](decisions/cli/backup.md) | How is one cut taken across all groups under load? | partly replaced |
| [backups-and-imports](decisions/cli/backups-and-imports.md) | How are continuous backups, the past and imports built on the history? | partly replaced |
| [bulk-copies](decisions/cli/bulk-copies.md) | Which objects must an import or a restore write together, and which leave out? | partly replaced |

### deploy

Containers and Helm.

| Page | The question | Status |
|---|---|---|
| [containers](decisions/deploy/containers.md) | Who creates a cluster of containers, and why did a restarted one take 30 s? | current |
| [helm-upgrades](decisions/deploy/helm-upgrades.md) | How do restarts and drains count against one budget, so that none stops a server that the cluster needs? | current |

### verify

The checks and benchmarks.

| Page | The question | Status |
|---|---|---|
| [simulation](decisions/verify/simulation.md) | What did the simulation find, and can it fail? | current |
| [one-log-traps](decisions/verify/one-log-traps.md) | Is each mistake that the one log invites caught? | current |
| [models](decisions/verify/models.md) | What does trying every order of events find, that random faults do not? | current |
| [torture](decisions/verify/torture.md) | What did faults against real processes find? | current |
| [audit](decisions/verify/audit.md) | How can the promises be checked without knowing the implementation? | current |
| [judging-the-promises](decisions/verify/judging-the-promises.md) | Where does each promise come from, and how does a record show it broken? | current |
| [rig](decisions/verify/rig.md) | What do torture and audit share, and what stays apart? | current |
| [saved-folders](decisions/verify/saved-folders.md) | How does every build show that it opens what earlier ones stored? | current |
| [measuring-visibility](decisions/verify/measuring-visibility.md) | How is "confirmed and visible" measured without disturbing it? | current |
| [instruments](decisions/verify/instruments.md) | How are a handoff, its floor and the stages of a commit timed on machines whose clocks do not agree? | current |
| [crowd](decisions/verify/crowd.md) | How can the port run on a thousand machines, of which some go missing, and which JVMs suit one core? | current |
| [peers](decisions/verify/peers.md) | How fast are PostgreSQL and Valkey when an expert sets them up, and why did we think that we were ahead? | current |
| [roofline](decisions/verify/roofline/README.md) | What do a commit and its fan-out cost in a prototype that does nothing else? | current |
| [the-drivers-loops](decisions/verify/the-drivers-loops.md) | Why did the p99 of `schedule` rise in 0.6.0? | current |

### build

The build, and the code as a whole.

| Page | The question | Status |
|---|---|---|
| [one-queue-of-tests](decisions/build/one-queue-of-tests.md) | How does CI go from twenty minutes to eight, with no test dropped? | current |
| [tunables](decisions/build/tunables.md) | How do hundreds of constants become 60 tunables, and what did drawing them at random find? | current |
| [tidying](decisions/build/tidying.md) | Why did the code grow, how much of it was dead, and why do the codecs stay written out? | partly replaced |
| [a-quicker-build](decisions/build/a-quicker-build.md) | Why did the build take half an hour? | replaced |

## Runs

### 0.7.0

| Page | The question |
|---|---|
| [first-trials](runs/0.7.0/first-trials.md) | What did the testers of 0.6.0 and of the first fixes find, and which leads are left? |
| [real-machines](runs/0.7.0/real-machines.md) | Where does the time go on 43 machines, before and after the work on the storm? |
| [second-trials](runs/0.7.0/second-trials.md) | What held in the trials of the next fixes and of the work on speed, and which leads are left? |
| [faults-at-full-size](runs/0.7.0/faults-at-full-size.md) | What do power cuts, partitions and slow disks cost the full port on five replicas, and what does it do on fair hosts? |
| [third-trials](runs/0.7.0/third-trials.md) | What did the testers at the limits find, what held, and which leads are left? |

### 0.6.0

| Page | The question |
|---|---|
| [unknown-fields-across-interfaces](runs/0.6.0/unknown-fields-across-interfaces.md) | Do the three interfaces agree on unknown fields, also under faults, and what did the rules break? |
| [trying-closed-shares](runs/0.6.0/trying-closed-shares.md) | What did a second pair of eyes find in closed shares, imports and consumers, and what held? |
| [trying-unknown-fields-in-java](runs/0.6.0/trying-unknown-fields-in-java.md) | Which of the gaps that the two rules left in Java are true limits? |
| [checking-the-promises-11](runs/0.6.0/checking-the-promises-11.md) | Does 0.6.0 keep them at 10,000 commits a second, and through its upgrade? |
| [trying-the-last-changes](runs/0.6.0/trying-the-last-changes.md) | What did a fresh reader break in the last changes before the release? |
| [checking-the-promises-12](runs/0.6.0/checking-the-promises-12.md) | Does it keep them with a hot key, the new rule for overload and the followers' count? |
| [checking-the-promises-13](runs/0.6.0/checking-the-promises-13.md) | Does it keep them with five time keepers, and with checkpoints that overwrite old files? |
| [checking-the-promises-14](runs/0.6.0/checking-the-promises-14.md) | Does it keep the promises of tables, Python, quotas, archives and backups too, and through its upgrade? |
| [cost-of-the-fixes](runs/0.6.0/cost-of-the-fixes.md) | What do the fixes and the generated codecs cost in speed? |
| [trying-what-is-stored](runs/0.6.0/trying-what-is-stored.md) | Do the packed history, the files of the directory and colocations survive damage, upgrades and restores? |
| [trying-calls-turns-and-gateways](runs/0.6.0/trying-calls-turns-and-gateways.md) | Do the lent loop, the new turns and the gateways keep their promises through faults and an upgrade? |
| [trying-http-and-tokens](runs/0.6.0/trying-http-and-tokens.md) | What did a stranger find in HTTP's ids and listings, in revocations and in the chart? |
| [trying-archives-quotas-and-python](runs/0.6.0/trying-archives-quotas-and-python.md) | What did a second reader find in archives, quotas, `changes --from`, HTTP's new writes and Python, and what held? |
| [trying-what-counts-as-committed](runs/0.6.0/trying-what-counts-as-committed.md) | Does any request miss a commit that a follower has confirmed, and what did a second reader find in turns and shadows? |
| [against-0.5.0](runs/0.6.0/against-0.5.0.md) | What has 0.6.0 gained on one machine, against 0.5.0 and the first version, and which thread limits each missed goal? |
| [an-hour](runs/0.6.0/an-hour.md) | Do the heaps or the latency grow in an hour of `peak`? |
| [real-machines](runs/0.6.0/real-machines.md) | Where does the time go when the whole port runs on 46 machines? |
| [new-user-trial](runs/0.6.0/new-user-trial.md) | Do the guide, the packages and the drills work on a fresh clone, and what left the manual? |

### 0.5.0

| Page | The question |
|---|---|
| [cost-of-the-fixes-0.5.0](runs/0.5.0/cost-of-the-fixes-0.5.0.md) | What do the fixes after 0.4.0 cost in speed? |
| [limits-of-the-promises](runs/0.5.0/limits-of-the-promises.md) | Which limits in the manual are bugs, and which old code must stay? |
| [checking-the-promises-10](runs/0.5.0/checking-the-promises-10.md) | Does the system keep the promises after the fixes for 0.5.0, with Java, TypeScript and HTTP on the same shares? |

### 0.4.0

| Page | The question |
|---|---|
| [performance-0.4.0](runs/0.4.0/performance-0.4.0.md) | How fast was version 0.4.0, beside earlier releases, under faults and on 500 machines? |
| [one-log-many-machines](runs/0.4.0/one-log-many-machines.md) | Does one group carry the port on many machines? |
| [one-log-ten-ports](runs/0.4.0/one-log-ten-ports.md) | What would limit ten ports? |
| [trying-the-protocols](runs/0.4.0/trying-the-protocols.md) | What did a stranger find in recovery, witnesses, the set of stores and the log of effects? |
| [trying-the-clients](runs/0.4.0/trying-the-clients.md) | What did a stranger find in the clients' new rules on unknown fields, guards and plain calls? |
| [trying-the-feed](runs/0.4.0/trying-the-feed.md) | Can a stranger make the feed miss a commit? |
| [stories-on-their-limits](runs/0.4.0/stories-on-their-limits.md) | Which stories fail with other random draws, and what weakness does each show? |
| [checking-the-promises-6](runs/0.4.0/checking-the-promises-6.md) | Does 0.4.0 keep the promises, with its recovery, its set of stores, its witnesses and its log of effects? |
| [checking-the-promises-7](runs/0.4.0/checking-the-promises-7.md) | Do the promises hold with one log? |
| [checking-the-promises-8](runs/0.4.0/checking-the-promises-8.md) | Does the system keep the promises with history, indexes, leases and HTTP? |
| [checking-the-promises-9](runs/0.4.0/checking-the-promises-9.md) | Does the release keep the promises, with ranges, rolling upgrades, imports, browsers and Spring? |
| [sweep-0.4.0](runs/0.4.0/sweep-0.4.0.md) | What did the last seeds before 0.4.0 find, and what do they cost? |

### 0.3.0

| Page | The question |
|---|---|
| [counts](runs/0.3.0/counts.md) | Is 0.3.0 smaller than 0.2.0? |
| [twelve-groups](runs/0.3.0/twelve-groups.md) | How fast were twelve groups on many machines? |
| [growth](runs/0.3.0/growth.md) | What work grows with the whole cluster, and what became of the runs at four times the port? |
| [growth/figures](runs/0.3.0/growth/figures.md) | What did growth cost with twelve groups? |
| [new-user-trial](runs/0.3.0/new-user-trial.md) | What happens when a stranger writes a service and a page from the documents alone? |
| [small-heaps](runs/0.3.0/small-heaps.md) | Does the live heap of the smallest servers level off under steady load, with slow subscribers and a lost group? |
| [verifying-0.3.0](runs/0.3.0/verifying-0.3.0.md) | What did the audit find in release 0.3.0, and where was its judge wrong? |
| [mended-in-0.3.0](runs/0.3.0/mended-in-0.3.0.md) | What did release 0.3.0 mend? |
| [cost-of-the-fixes](runs/0.3.0/cost-of-the-fixes.md) | Did mending the bugs of 022522e1 make Hawser slower? |
| [changed-tests](runs/0.3.0/changed-tests.md) | Which fault tests and judges changed with the fixes, and are they as strict? Those since 0.3.0 have [a page for each subject](changed-tests). |
| [checking-the-promises](runs/0.3.0/checking-the-promises.md) | Which of the 65 promises does the running system keep, after the fixes for the first audit? |
| [checking-the-promises-again](runs/0.3.0/checking-the-promises-again.md) | Which promises does the system keep after the second set of fixes, and what did those break? |
| [checking-the-promises-a-third-time](runs/0.3.0/checking-the-promises-a-third-time.md) | Which promises does the system keep before and amid the third set of fixes? |
| [checking-the-promises-4](runs/0.3.0/checking-the-promises-4.md) | Which promises does the system keep before and amid the last set of fixes? |
| [checking-the-promises-5](runs/0.3.0/checking-the-promises-5.md) | Which promises does the system keep near the end of the fixes, also through faults that last for minutes? |
| [last-seeds](runs/0.3.0/last-seeds.md) | Do new seeds still find bugs after all the fixes? |

### 0.2.0

| Page | The question |
|---|---|
| [performance-0.2.0](runs/0.2.0/performance-0.2.0.md) | How fast was version 0.2.0? |
| [verifying-0.2.0](runs/0.2.0/verifying-0.2.0.md) | How was release 0.2.0 checked? |
| [cost-of-tls](runs/0.2.0/cost-of-tls.md) | What does TLS cost a whole cluster under the port's load? |
| [review](runs/0.2.0/review.md) | What did reading find that the simulation did not? |
| [operator-drill](runs/0.2.0/operator-drill.md) | What happens when a stranger follows the operations guide under load? |

### 0.1.0

| Page | The question |
|---|---|
| [baseline](runs/0.1.0/baseline.md) | How fast was the first whole version, and those that followed? |
