# Journal

One entry for each design decision: the problem, the options with their numbers, and what went wrong. [docs/design.md](../docs/design.md) says how
things are now. Figures are from the code of their day, often on a busy machine, and each entry says which. [Bugs](bugs/README.md) have a page each, in a folder of their own.

| Entry | The question |
|---|---|
| **Committing** | |
| [commit-protocol](commit-protocol.md) | How do several groups commit as one, with no coordinator to lose? |
| [blind-writes](blind-writes.md) | Who checks a write that has read nothing? |
| [safety-core](safety-core.md) | Which rules keep the promises, and how are they kept apart from tuning? |
| [deleting-on-the-servers](deleting-on-the-servers.md) | Which mechanisms did not pay, and what did deleting them cost? |
| [tunables](tunables.md) | How do hundreds of constants become 60 tunables, and what did drawing them at random find? |
| [counts](counts.md) | Is 0.3.0 smaller than 0.2.0? |
| [adopting-ids](adopting-ids.md) | What if two processes run different work under one id? |
| [owners-of-ids](owners-of-ids.md) | How are two identities kept from fencing each other's ids? |
| [order-without-clocks](order-without-clocks.md) | How are commits in different groups ordered if no clock is trusted? |
| [range-reads](range-reads.md) | How is a range validated without looking at what is in it? |
| [conflicts-within-a-process](conflicts-within-a-process.md) | What if a transaction's rivals are in its own process? |
| [overload](overload.md) | Where should work wait when there is too much of it, and who is refused? |
| [recovering-from-overload](recovering-from-overload.md) | Why did some overloads outlast their cause? |
| [steady-overload](steady-overload.md) | Why did the rate swing by half in an overload? |
| **Views** | |
| [frames](frames.md) | How does a gateway feed thousands of views in bounded memory? |
| [filtered-feeds](filtered-feeds.md) | How is a gateway fed only the shares that it holds? |
| [closed-times](closed-times.md) | Who must wait for an undecided commit? |
| [pledges](pledges.md) | How can a leader close time without logging it? |
| [leaders-term](leaders-term.md) | How does all of a leader's work end with its term, and how does the simulation reach full batches and large answers? |
| [client-views](client-views.md) | Which structure lets a process apply frames and keep old snapshots cheaply? Should values leave the heap? |
| [cost-of-a-commit](cost-of-a-commit.md) | Where do a commit's microseconds go, and which of them could be saved? |
| [waves](waves.md) | Where do a busy commit's milliseconds go, and why do cheaper replicas not shorten them? |
| [cache-misses](cache-misses.md) | How are trees made fast when they do not fit the cache? |
| [objects](objects.md) | How do plain records become objects that old and new programs share? |
| [types](types.md) | How are sealed interfaces, Kotlin classes and keys of several parts stored? |
| [unknown-fields](unknown-fields.md) | Where do the fields go that a program does not know, and is a put an edit or a replacement? |
| [turns](turns.md) | What happens to a transaction that loses, and how fast can one object change hands? |
| [passing-turns](passing-turns.md) | Why would a backlog on neighbouring keys not drain? |
| [kept-places](kept-places.md) | Who is served when a round of the queue outlasts the deadline? |
| [never-guessing](never-guessing.md) | How do unknown fields survive without a guess at where a record came from? |
| [two-rules-for-unknown-fields](two-rules-for-unknown-fields.md) | Why is the delete refused, and how does a leader guard fields that it has no types for? |
| [changed-records](changed-records.md) | How are a reordered key, a renamed field and an invalid update caught without a schema? |
| [unknown-fields-in-typescript](unknown-fields-in-typescript.md) | How does a client without types keep fields that it does not know? |
| [shapes-and-two-rules-in-typescript](shapes-and-two-rules-in-typescript.md) | Why does TypeScript need a shape to write a record, and how does a spread stay the record that was read? |
| [unknown-fields-across-interfaces](unknown-fields-across-interfaces.md) | Do the three interfaces agree on unknown fields, also under faults, and what did the rules break? |
| [trying-unknown-fields-in-java](trying-unknown-fields-in-java.md) | Which of the gaps that the two rules left in Java are true limits? |
| [judging-guards](judging-guards.md) | Who can say whether a guard is true, if the servers know no types? |
| [calls-that-destroy](calls-that-destroy.md) | Which plain calls destroyed data in silence, and what do they do now? |
| [typescript-client](typescript-client.md) | What changes when the client runs in a browser? |
| [lookups](lookups.md) | How is data used without opening it, and indexed? |
| [numbers-by-value](numbers-by-value.md) | When are two numbers one value in an index, and why need servers not switch together? |
| [leases](leases.md) | How is a lease kept without commits, and who counts its silence? |
| [ranges](ranges.md) | How is a range of a share opened? |
| [timing-each-call](timing-each-call.md) | Does any call grow faster than its job? |
| [http](http.md) | How is HTTP served without a third client? |
| [True answers over HTTP](http-resends.md) | Every commit has an id, which is resolved before an answer says that nothing was written. A listing has one moment, and a removal needs names or a copy. |
| [everyday](everyday.md) | What do other products' users trip over? |
| **Replicating** | |
| [raft-library](raft-library.md) | Which Raft library, and what must be mended around it? |
| [giving-raft-back](giving-raft-back.md) | Can a library run our consensus through its public interfaces, and which one? |
| [write-ahead-log](write-ahead-log.md) | How do all of a server's groups share one fast fsync? |
| [rejoining](rejoining.md) | When may a replica with an old or empty disk vote again? |
| [votes-and-witnesses](votes-and-witnesses.md) | Which disks may vote, and who may say that a group has lost commits? |
| [deleting-the-force](deleting-the-force.md) | What went with `force-rejoin`, and what had to stay? |
| [generated-codecs](generated-codecs.md) | Where is a message described, and how does it gain a field? |
| [leaving-old-versions](leaving-old-versions.md) | How does a server tell a cluster that has not switched from one that was stopped on old folders? |
| [tidying](tidying.md) | Why did the code grow, how much of it was dead, and why do the codecs stay written out? |
| [returning-servers](returning-servers.md) | Why did a server's return cost more than its loss? |
| [slow-spells](slow-spells.md) | How is a cluster that is slow for a moment told from one that is overloaded? |
| [piles-of-unknowns](piles-of-unknowns.md) | Why did 600 unknown outcomes take 18 s to resolve? |
| [handing-over](handing-over.md) | Why did a planned restart stall commits for as long as a crash? |
| [gateway-affinity](gateway-affinity.md) | Which gateway should serve a process? |
| [even-gateways](even-gateways.md) | How do processes get back to a gateway that was restarted? |
| [twins](twins.md) | How is a second server with one id told from a restart? |
| [polling](polling.md) | Where does a handoff's time go on one machine, and when may a thread spin? |
| [lone-commit](lone-commit.md) | Where does the time of a single commit go? |
| [transport](transport.md) | Which thread serves a socket, and what does TLS cost? |
| [browsers-and-tls](browsers-and-tls.md) | Why could Chromium not connect to a secured cluster? |
| [cost-of-tls](cost-of-tls.md) | What does TLS cost a whole cluster under the port's load? |
| [hot-handoff](hot-handoff.md) | How fast can one object pass from writer to writer across machines? |
| [racing-turns](racing-turns.md) | Why does a slower machine cost the hot header seconds, and what can a leader do about a late holder? |
| [shortcut](shortcut.md) | How can a turn skip its gateway, and the process still have one view? |
| [typescript-shortcuts](typescript-shortcuts.md) | Where may a browser's shortcut go, and what else differs from Java's? |
| [handoff](handoff.md) | How does a hot object change hands without waiting for other groups? |
| [commit-path](commit-path.md) | Should a commit go through its gateway, or straight to the leaders? |
| [slow-leaders](slow-leaders.md) | What is done about a server that is up, but slow? |
| [stalled-links](stalled-links.md) | Why did one slow connection stall every view? |
| **Speed on one machine** | |
| [baseline](baseline.md) | How fast was the first whole version, and those that followed? |
| [performance-0.2.0](performance-0.2.0.md) | How fast was version 0.2.0? |
| [performance-0.4.0](performance-0.4.0.md) | How fast was version 0.4.0, beside earlier releases, under faults and on 500 machines? |
| [peers](peers.md) | How fast are PostgreSQL and Valkey when an expert sets them up, and why did we think that we were ahead? |
| [roofline](roofline/README.md) | What do a commit and its fan-out cost in a prototype that does nothing else? |
| [one-log](one-log/README.md) | Why should one log carry a whole port, and what must change before it can? |
| [one-log/effects](one-log/effects.md) | How can a leader decide ahead of replication, and let nothing uncommitted out? |
| [one-log/outcomes](one-log/outcomes.md) | When may an outcome be forgotten? |
| [one-log/feeds](one-log/feeds.md) | How can followers feed the gateways, and keep the leader quiet? |
| [one-log/lane](one-log/lane.md) | What does a gateway spend on an attempt? |
| [one-log/store](one-log/store.md) | How are objects kept, so that a commit is cheap? |
| [one-log/leader](one-log/leader.md) | What does a leader spend beside deciding and applying? |
| [one-log/transport](one-log/transport.md) | What do a message, a batch and a thread hop cost? |
| [one-log/thin-gateways](one-log/thin-gateways.md) | Where does a gateway's time go? |
| [one-log/merging](one-log/merging.md) | How do groups become one while they serve? |
| [one-log/deciding](one-log/deciding.md) | How can a leader decide without the objects? |
| [one-log/intake](one-log/intake.md) | What does an attempt's way to the leader cost, also in an overload? |
| [one-log/turns](one-log/turns.md) | What do turns cost on one log? |
| [one-log/computed-updates](one-log/computed-updates.md) | What may a leader compute? |
| [one-log/splitting](one-log/splitting.md) | When and where does a group split? |
| [one-log/ten-ports](one-log/ten-ports.md) | What would limit ten ports? |
| [one-log/many-machines](one-log/many-machines.md) | Does one group carry the port on many machines? |
| [twelve-groups](twelve-groups.md) | How fast were twelve groups there? |
| [useless-turns](useless-turns.md) | Why were four clients slower than one? |
| [one-group-handoff](one-group-handoff.md) | What does a handoff take with one group? |
| [history](history.md) | How is every commit kept and fed to consumers? |
| [feed-without-skips](feed-without-skips.md) | What gives way when commits make more history than the disk or the heap can take? |
| [trying-the-feed](trying-the-feed.md) | Can a stranger make the feed miss a commit? |
| [checking-the-promises-7](checking-the-promises-7.md) | Do the promises hold with one log? |
| [one-log/client](one-log/client.md) | Where does the Java client spend its time on a move? |
| [groups](groups.md) | One group, or several? |
| [placement](placement.md) | Should neighbouring shares be in one group? |
| [leaders-writes](leaders-writes.md) | What kept a leader's thread busy, and where did the packets go? |
| [collector](collector.md) | Which collector, and why does a cold start fall behind? |
| [compiler](compiler.md) | Why is a server slow for seconds at anything new? |
| [object-versions](object-versions.md) | How can a form say "only if unchanged", when copies keep no versions? |
| [beside-applications](beside-applications.md) | How does the client live with an application's Netty, Micrometer and Spring? |
| [cost-of-the-fixes](cost-of-the-fixes.md) | Did mending the bugs of 022522e1 make Hawser slower? |
| **Operating** | |
| [directory](directory.md) | Who knows where groups and shares are, and how do replicas move? |
| [versions](versions.md) | How do we know that a format has changed? |
| [backup](backup.md) | How is one cut taken across all groups under load? |
| [chronicle](chronicle.md) | How does a restored moment get just its indexes and empty shares? |
| [last-backup](last-backup.md) | How does a backup before a move leave nothing behind? |
| [offline-recovery](offline-recovery.md) | How is a new cluster founded from the folders that survive? |
| [saved-folders](saved-folders.md) | How does every build show that it opens what earlier ones stored? |
| [operator-drill](operator-drill.md) | What happens when a stranger follows the operations guide under load? |
| [new-user-trial](new-user-trial.md) | What happens when a stranger writes a service and a page from the documents alone? |
| [containers](containers.md) | Who creates a cluster of containers, and why did a restarted one take 30 s? |
| [best-leader](best-leader.md) | Which store should lead? |
| [new-leaders](new-leaders.md) | Why does a change of leader cost seconds, and when is it worth that? |
| [planned-restarts](planned-restarts.md) | How can a server restart beside a lost one? |
| [rolling-upgrades](rolling-upgrades.md) | How does a cluster change its version while it serves? |
| [helm-upgrades](helm-upgrades.md) | How does `helm upgrade` repair a cluster that is down, and spare one that serves? |
| [revoking](revoking.md) | How are tokens and keys withdrawn? |
| [revoking-without-the-directory](revoking-without-the-directory.md) | How does a revocation work with the directory down, with opaque subjects, and after a restore? |
| [backups-and-imports](backups-and-imports.md) | How are continuous backups, the past and imports built on the history? |
| [where-the-history-is-whole](where-the-history-is-whole.md) | Who says which history the stores have between them? |
| [closed-shares](closed-shares.md) | How does no application see half of an import or a restore, and why does a second run revive nothing? |
| [trying-closed-shares](trying-closed-shares.md) | What did a second pair of eyes find in closed shares, imports and consumers, and what held? |
| [import-plans](import-plans.md) | How are the dumps of databases told from spreadsheets, and how does a user correct a wrong reading? |
| [bulk-copies](bulk-copies.md) | Which objects must an import or a restore write together, and which leave out? |
| [history-through-recoveries](history-through-recoveries.md) | What becomes of the history in a recovery or a rollback? |
| **Checking** | |
| [simulation](simulation.md) | What did the simulation find, and can it fail? |
| [a-quicker-build](a-quicker-build.md) | Why did the build take half an hour? |
| [one-queue-of-tests](one-queue-of-tests.md) | How does CI go from twenty minutes to six, with no test dropped? |
| [one-log-traps](one-log-traps.md) | Is each mistake that the one log invites caught? |
| [cost-of-the-fixes-0.5.0](cost-of-the-fixes-0.5.0.md) | What do the fixes after 0.4.0 cost in speed? |
| [sweep-0.4.0](sweep-0.4.0.md) | What did the last seeds before 0.4.0 find, and what do they cost? |
| [models](models.md) | What does trying every order of events find, that random faults do not? |
| [rig](rig.md) | What do torture and audit share, and what stays apart? |
| [review](review.md) | What did reading find that the simulation did not? |
| [changed-tests](changed-tests.md) | Which fault tests and judges changed with the fixes, and are they as strict? Those since 0.3.0 have [a page for each subject](changed-tests). |
| [trying-the-protocols](trying-the-protocols.md) | What did a stranger find in recovery, witnesses, the set of stores and the log of effects? |
| [trying-http-and-tokens](trying-http-and-tokens.md) | What did a stranger find in HTTP's ids and listings, in revocations and in the chart? |
| [trying-the-clients](trying-the-clients.md) | What did a stranger find in the clients' new rules on unknown fields, guards and plain calls? |
| [stories-on-their-limits](stories-on-their-limits.md) | Which stories fail with other random draws, and what weakness does each show? |
| [torture](torture.md) | What did faults against real processes find? |
| [audit](audit.md) | How can the promises be checked without knowing the implementation? |
| [judging-the-promises](judging-the-promises.md) | Where does each promise come from, and how does a record show it broken? |
| [verifying-0.2.0](verifying-0.2.0.md) | How was release 0.2.0 checked? |
| [verifying-0.3.0](verifying-0.3.0.md) | What did the audit find in release 0.3.0, and where was its judge wrong? |
| [mended-in-0.3.0](mended-in-0.3.0.md) | What did release 0.3.0 mend? |
| [checking-the-promises](checking-the-promises.md) | Which of the 65 promises does the running system keep, after the fixes for the first audit? |
| [checking-the-promises-again](checking-the-promises-again.md) | Which of them does it keep after the second set of fixes, and what did those break? |
| [checking-the-promises-a-third-time](checking-the-promises-a-third-time.md) | Which of them does it keep before and amid the third set of fixes? |
| [checking-the-promises-4](checking-the-promises-4.md) | Which of them does it keep before and amid the last set of fixes? |
| [limits-of-the-promises](limits-of-the-promises.md) | Which limits in the manual are bugs, and which old code must stay? |
| [last-seeds](last-seeds.md) | Do new seeds still find bugs after all the fixes? |
| [checking-the-promises-5](checking-the-promises-5.md) | Which of them does it keep near the end of the fixes, also through faults that last for minutes? |
| [checking-the-promises-6](checking-the-promises-6.md) | Does 0.4.0 keep them, with its recovery, its set of stores, its witnesses and its log of effects? |
| [checking-the-promises-8](checking-the-promises-8.md) | Does it keep them with history, indexes, leases and HTTP? |
| [checking-the-promises-9](checking-the-promises-9.md) | Does the release keep them, with ranges, rolling upgrades, imports, browsers and Spring? |
| [checking-the-promises-10](checking-the-promises-10.md) | Does it keep them after the fixes for 0.5.0, with Java, TypeScript and HTTP on the same shares? |
| [checking-the-promises-11](checking-the-promises-11.md) | Does 0.6.0 keep them at 10,000 commits a second, and through its upgrade? |
| [cut-off-gateways](cut-off-gateways.md) | How does a gateway tell a lost group from being cut off itself? |
| [measuring-visibility](measuring-visibility.md) | How is "confirmed and visible" measured without disturbing it? |
| [instruments](instruments.md) | How are a handoff, its floor and the stages of a commit timed on machines whose clocks do not agree? |
| [pending-view](pending-view.md) | How does a page know that an optimistic commit has arrived? |
| [crowd](crowd.md) | How can the port run on a thousand machines, of which some go missing, and which JVMs suit one core? |
| [forged-records](forged-records.md) | How is the log kept from taking stored bytes for its own records, and a group from going on after it has lost some? |
| [true-answers](true-answers.md) | How is an effect ordered after its cause, and what is a call told when it runs out of time? |
| [hostile-clients](hostile-clients.md) | What keeps one client, or one command, from stopping servers? |
| [seeing-a-slow-server](seeing-a-slow-server.md) | How do probes, `status` and alerts notice a server that answers but does not keep up? |
| [large-commits](large-commits.md) | Why does a commit of 5 MB hold up other writers? |
| [deleting-in-the-client](deleting-in-the-client.md) | What was deleted from the client's transactions, and who owns a call's state? |
| [admission](admission.md) | Can one limit and one rule replace five classes for overload? |
| [slow-links](slow-links.md) | How does a process on 256 kbit/s open a share, keep advancing, and hear its verdicts? |
| [silence](silence.md) | Can one table and one timeline replace seven judges of silence? |
| [slow-holders](slow-holders.md) | How long may one turn keep others waiting, and how is a hot key shared with slow and distant writers? |
| [lost-group](lost-group.md) | How does a view move on without a share whose group is down, and take it back? |
| [recovery](recovery.md) | How soon is a full-size cluster normal after all stores restart or a group is lost, and what took the time? |
| [deleting-shares](deleting-shares.md) | How can a share end and its name be used again, with nothing kept for each one that has gone? |
| [moving-shares](moving-shares.md) | How does a share change its group under load, and why does an attempt name its groups? |
| [busy-replicas](busy-replicas.md) | Why did a large commit cost a leader its place on busy cores, and how is a busy replica told from a dead one? |
| [balancing](balancing.md) | How are shares, leaders and replicas spread by their load, without ever going round in circles? |
| [growth](growth.md) | What work grows with the whole cluster, and what became of the runs at four times the port? |
| [store-cost](store-cost.md) | Where does a store spend its time and memory on a commit, and how much of that could be saved? |
| [small-heaps](small-heaps.md) | Does the live heap of the smallest servers level off under steady load, with slow subscribers and a lost group? |
| [order-of-writes](order-of-writes.md) | How do one connection's overlapping writes of an entry end as the last, without one round trip for each? |
