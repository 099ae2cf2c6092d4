# Bugs

One page for each bug that was found in or after commit 022522e1: who found it, how it showed, its cause, its fix with what that cost, and its test. The ids are those of the reviews that reported them.
A bug that is open has a test that is expected to fail and names its page, and a line among the [known issues](../../README.md#known-issues). `index.py` writes both that list and this one.

| Bug | Reports | Harm | State |
|---|---|---|---|
| [An old Java program's edit of a nested list gives one element's unknown fields to another](a-built-element-takes-the-fields-of-another.md) | none | lost data | fixed |
| [A checkpoint cuts the log although the history's sync has failed](a-checkpoint-passes-a-failed-sync-of-the-history.md) | the simulation | lost data | fixed |
| [A clone turns typed values into records](a-clone-changes-types.md) | none | lost data | fixed |
| [One commit makes every later backup impossible to restore](a-commit-that-spoils-backups.md) | X4 S3 | lost data | fixed |
| [A constructor that rebuilds a nested record strips its unknown fields](a-constructor-changes-a-nested-identity.md) | none | lost data | fixed |
| [A consumer skips new commits after all volumes were rolled back](a-consumer-skips-commits-after-a-rollback.md) | a review | lost data | fixed |
| [A deposed leader takes a share for lost, and ends its move](a-deposed-leader-takes-a-share-for-lost.md) | none | lost data | fixed |
| [A recovery drops a confirmed commit from a share that it calls sound](a-dropped-commit-leaves-its-share-open.md) | a review, and a story | lost data | fixed |
| [History that a failed sync left only in the cache counts as saved](a-failed-sync-leaves-history-in-the-cache.md) | the simulation | lost data | fixed |
| [Servers on each other's data folders destroy every copy](a-folder-does-not-say-whose-it-is.md) | R1 | lost data | fixed |
| [A force empties a share that had just moved, and deletes the copy that survived](a-force-empties-a-share-that-had-moved.md) | V1 | lost data | fixed |
| [A force of the directory is forgotten if all its replicas restart](a-force-is-forgotten-in-a-restart.md) | none | lost data | fixed |
| [A force lets voters with old logs pass over a newcomer that has all the data](a-force-passes-over-a-newcomer.md) | none | lost data | fixed |
| [A force passes over a sound replica that is still reading its checkpoint](a-force-passes-over-a-starting-replica.md) | R9 | lost data | fixed |
| [A force passes over a running replica that has all the data](a-force-passes-over-the-best-log.md) | none | lost data | fixed |
| [A force lets former voters lead beside the replicas to which their group has moved](a-force-revives-the-voters-of-an-unsettled-move.md) | none | lost data | fixed |
| [A forced directory forgets a drain, and `status` advises emptying the only copies](a-forced-directory-forgets-a-drain.md) | none | lost data | fixed |
| [A forced directory forgets a move, and the share goes back to an old copy](a-forced-directory-forgets-a-move.md) | none | lost data | fixed |
| [A forced old replica takes its group back from the server that it was drained to](a-forced-old-replica-beats-a-recalled-one.md) | none | lost data | fixed |
| [A hung disk raises the term until the group counts as forced](a-hung-disk-passes-for-a-force.md) | none | lost data | fixed |
| [A job is taken unseen, in TypeScript](a-job-is-taken-unseen-in-typescript.md) | none | lost data | fixed |
| [A Kotlin object loses the fields that a newer program has given it](a-kotlin-object-loses-new-fields.md) | none | lost data | fixed |
| [Late news that a move was called off brings back a copy that a forced source has sealed](a-late-calling-off-revives-a-sealed-copy.md) | none | lost data | fixed |
| [A log that has lost its end passes as whole](a-log-that-has-lost-its-end.md) | R7 | lost data | fixed |
| [A share with a long name makes its backup impossible to restore](a-long-name-spoils-the-restore.md) | none | lost data | fixed |
| [A missing checkpoint makes a server destroy the sound log after it](a-missing-checkpoint-destroys-the-log.md) | R8 | lost data | fixed |
| [`hawser delete` deletes other shares if the name starts with an @](a-name-with-an-at-deletes-other-shares.md) | none | lost data | fixed |
| [A paused restore writes old objects into the live cluster](a-paused-restore-writes-into-the-live-cluster.md) | S2 | lost data | fixed |
| [A proxy changes what a put means](a-proxy-changes-what-a-put-means.md) | none | lost data | fixed |
| [A put erases a confirmed nested field, in TypeScript](a-put-erases-a-nested-field-in-typescript.md) | K3 | lost data | fixed |
| [Without a shape, TypeScript can lose the fields of a rebuilt object whose place another takes](a-rebuilt-box-gives-way-in-typescript.md) | none | lost data | fixed |
| [A rebuilt element or an updated nested field loses unknown fields, in TypeScript](a-rebuilt-element-loses-fields-in-typescript.md) | K26 | lost data | fixed |
| [A rebuilt element takes the digits of its neighbour's double](a-rebuilt-element-takes-other-digits.md) | none | lost data | fixed |
| [A recovery drops the history](a-recovery-drops-the-history.md) | a review | lost data | fixed |
| [A recovery can leave out history that another sealed log has](a-recovery-replays-only-the-best-log.md) | a review | lost data | fixed |
| [A frozen server wakes beside its stand-in, and both sides of a split confirm commits](a-replaced-run-wakes-and-counts.md) | K1 P1 | lost data | fixed |
| [A restart believes a flush whose fsync had failed](a-restart-believes-a-failed-fsync.md) | R2 | lost data | fixed |
| [After a force, a share is deleted in the group that it has left, while the new one gives it to a creator](a-share-is-deleted-in-the-group-that-it-has-left.md) | none | lost data | fixed |
| [A sole voter answers from an old disk](a-sole-voter-answers-from-an-old-disk.md) | P10 | lost data | fixed |
| [Another program's move or edit turns a Kotlin field's null into its default](a-stored-null-turns-into-a-default.md) | none | lost data | fixed |
| [After a force, a target confirms commits on a share that has yet to arrive, and then halts](a-target-serves-a-share-before-it-arrives.md) | none | lost data | fixed |
| [An old Java program rewrites a decimal of 5.00 as 5](a-widened-number-loses-its-scale.md) | none | lost data | fixed |
| [An added group confirms commits, and then starts again from empty disks](an-added-group-starts-again-from-empty-disks.md) | none | lost data | fixed |
| [An async body commits its first half where `Promise` has been replaced](an-async-body-commits-its-first-half.md) | T3 | lost data | fixed |
| [An old Java program's edit drops or replaces the wrong unknown part](an-edit-loses-an-unknown-constant.md) | none | lost data | fixed |
| [An element that is rebuilt in another list of its record loses its unknown fields](an-element-is-rebuilt-in-another-list.md) | none | lost data | fixed |
| [An old Java program's change to an element of a nested set is dropped, if the element's `equals` goes by its id](an-element-with-its-own-equals-is-not-written.md) | none | lost data | fixed |
| [An error in a frame leaves the copies half changed, in TypeScript](an-error-in-a-frame-in-typescript.md) | C2 | lost data | fixed |
| [An import drops rows of a table as titles](an-import-drops-rows-as-titles.md) | the eighth check | lost data | fixed |
| [An old file of a recovery takes a cluster back](an-old-recovery-file-takes-a-cluster-back.md) | a trial on real processes | lost data | fixed |
| [An order to force strikes after an election, and lets a replaced run count](an-order-strikes-after-an-election.md) | none | lost data | fixed |
| [An enum constant that an old program does not know is lost when it is copied alone](an-unknown-constant-copied-alone.md) | none | lost data | fixed |
| [A record that is removed unread loses a field that it has just gained](an-unread-original-gains-a-field.md) | none | lost data | fixed |
| [Gateways and processes go on with a history that their group has lost](copies-go-on-with-a-lost-history.md) | V2 V3 V4 C9 | lost data | fixed |
| [A deposed leader ends a move, and a server that still votes is removed](deposed-leader-ends-a-move.md) | H3 | lost data | fixed |
| [An error at the end of a frame leaves a hole in the copy](error-in-a-frame-leaves-a-hole.md) | C2 | lost data | fixed |
| [A `YearMonth` after the year 9999 is stored, and can never be read](far-month-cannot-be-read.md) | C18 | lost data | fixed |
| [Old or empty disks of former voters revive a group as it once was](former-voters-revive-a-group.md) | R3 P2 K24 | lost data | fixed |
| [Four gaps in TypeScript's checks of values](four-gaps-in-typescripts-checks.md) | none | lost data | fixed |
| [Half a surrogate pair is changed in silence, in TypeScript](half-a-surrogate-pair-in-typescript.md) | T13 | lost data | fixed |
| [Half a surrogate pair is changed in silence, and merges names](half-a-surrogate-pair.md) | C11 T13 | lost data | fixed |
| [An old Java program gives one value to all the keys of a nested map that it reads as equal](keys-that-are-read-as-one-share-a-value.md) | none | lost data | fixed |
| [Kotlin's `Unknown` object is written back empty](kotlin-unknown-is-written-back-empty.md) | C4 | lost data | fixed |
| [An order takes effect after it was refused, or a second time](late-orders.md) | K2, P4, P5, S10 | lost data | fixed |
| [Moving a record turns an unknown enum constant into its default](moved-record-loses-an-unknown-constant.md) | C5 | lost data | fixed |
| [A deposed leader says no to an adopter without its log](no-to-an-adopter-without-the-log.md) | S1 | lost data | fixed |
| [Old copies that are put back under a stopped group start it without a warning](old-copies-start-a-stopped-group.md) | K25 | lost data | fixed |
| [A group on old disks vouches for a share that a deletion then strikes](old-disks-vouch-for-a-share-that-is-being-deleted.md) | none | lost data | fixed |
| [With one replica, a group that has just moved goes back to its old server's log](one-of-two-voters-loses-its-disk.md) | none | lost data | fixed |
| [A burst of patches to a large object costs every consumer commits](patches-of-a-large-object-cost-the-feed-commits.md) | a trial on real processes | lost data | fixed |
| [Plain Java calls destroy data in silence](plain-java-calls-destroy-data.md) | none | lost data | fixed |
| [An old program's put erases a confirmed nested field](put-erases-a-nested-field.md) | K3 | lost data | fixed |
| [`/ready` ignores a group that is moving](ready-ignores-a-moving-group.md) | H1 | lost data | fixed |
| [Rebuilding an element of a nested list or set, or updating a nested field, drops unknown fields](rebuilt-element-loses-its-fields.md) | K26 | lost data | fixed |
| [Removing a sole replica's server can lose history](removing-a-sole-replica-loses-history.md) | the simulation | lost data | fixed |
| [A repeated delete deletes a new share of the same name](repeated-delete-hits-a-new-share.md) | K27 | lost data | fixed |
| [After a rightful force, `status` advises giving up what the group has confirmed since](status-advises-giving-up-a-rightful-force.md) | none | lost data | fixed |
| [The last copy of commits that a group went on without is destroyed in silence](the-last-copy-of-lost-commits-is-destroyed.md) | R4 | lost data | fixed |
| [Two histories of the directory mix, and one share's name opens another share](two-histories-of-the-directory-mix.md) | R5 K4 | lost data | fixed |
| [A blind write with the wrong type of key was confirmed, and nobody saw it](a-blind-write-takes-any-type-of-key.md) | a review | wrong answer | fixed |
| [A call reports the commit of another process with the same id as its own](a-call-takes-its-rivals-commit.md) | none | wrong answer | fixed |
| [A counter wraps around](a-counter-wraps-around.md) | C17 | wrong answer | fixed |
| [A console that is cut off shows unavailable areas as empty](a-cut-off-console-shows-empty-areas.md) | none | wrong answer | fixed |
| [A failed bound is reported as a failed guard](a-failed-bound-passes-for-a-failed-guard.md) | P7 | wrong answer | fixed |
| [A feed that lives through a recovery gives positions that are then refused](a-feed-keeps-the-old-cluster-after-a-recovery.md) | a trial on real processes | wrong answer | fixed |
| [A restore that has finished is told to make a new cluster](a-finished-restore-is-told-to-make-a-new-cluster.md) | none | wrong answer | fixed |
| [A forced directory forgets a fence](a-forced-directory-forgets-a-fence.md) | none | wrong answer | fixed |
| [A forced group uses a term of its lost history again](a-forced-group-uses-a-lost-term-again.md) | none | wrong answer | fixed |
| [A guard fails on the very value that was read](a-guard-fails-on-the-value-that-was-read.md) | none | wrong answer | fixed |
| [A false guard passes if a constructor works its field out from others](a-guard-on-a-derived-field.md) | none | wrong answer | fixed |
| [A true guard fails if another program has just stored the same value in another form](a-guard-trips-over-a-new-scale.md) | none | wrong answer | fixed |
| [A Java live query keeps its last result while it has none](a-java-live-query-keeps-a-stale-result.md) | none | wrong answer | fixed |
| [A Java live query misses doubts, and keeps old copies alive](a-java-live-query-misses-doubts.md) | none | wrong answer | fixed |
| [A Java live query goes on showing a share as unavailable after it is closed or deleted](a-java-live-query-waits-for-a-share-that-is-gone.md) | none | wrong answer | fixed |
| [A key with a line break forges lines in `hawser watch` and `hawser get`](a-key-forges-lines-in-watch-and-get.md) | none | wrong answer | fixed |
| [A live query stays wrong after the share that it lacked is opened](a-live-query-misses-an-open.md) | T9 | wrong answer | fixed |
| [A consumer is told of a loss that the stores were about to mend](a-loss-is-reported-that-the-stores-could-mend.md) | the simulation | wrong answer | fixed |
| [A consumer that a recovery has lost starts anew, after the gap](a-lost-consumer-starts-anew.md) | none | wrong answer | open |
| [A share that has moved serves on when its former group is stopped](a-moved-share-outlives-its-stopped-group.md) | a review | wrong answer | fixed |
| [A negative zero from TypeScript makes an object unreadable for Java](a-negative-zero-in-typescript.md) | none | wrong answer | fixed |
| [A new consumer started too late, on the word of a store that had just started](a-new-consumer-trusts-a-store-that-has-just-started.md) | seed 1007 | wrong answer | fixed |
| [A new group refuses honest ids as used](a-new-group-refuses-honest-ids.md) | K13 P8 | wrong answer | fixed |
| [A React page shows one container in two slots while an object is in doubt](a-page-shows-a-container-twice.md) | T1 | wrong answer | fixed |
| [A recovery understates the loss of volumes that were rolled back](a-recovery-understates-a-rollback.md) | a trial on real processes | wrong answer | fixed |
| [A renamed field is returned under its stored name](a-renamed-field-is-returned-under-its-stored-name.md) | the eighth check | wrong answer | fixed |
| [With an authority's earlier and renewed certificates in one file, servers say at random that theirs has expired](a-renewed-authority-counts-as-expired.md) | none | wrong answer | fixed |
| [A restore to a time of day goes by the clock of the backup's machine](a-restore-goes-by-the-backups-clock.md) | a review | wrong answer | fixed |
| [A second open gives a stale copy, in Java](a-second-open-is-stale-in-java.md) | none | wrong answer | fixed |
| [A second open returns a stale copy, in TypeScript](a-second-open-is-stale-in-typescript.md) | T11 | wrong answer | fixed |
| [A gateway that had not heard of a new group called a feed's position lost](a-stale-gateway-calls-a-position-lost.md) | seed 50002784 | wrong answer | fixed |
| [A body that throws or waits is believed on a stale copy, in TypeScript](a-stale-no-in-typescript.md) | C6 | wrong answer | fixed |
| [A stale read is reported as a failed guard](a-stale-read-passes-for-a-failed-guard.md) | C1 P3 | wrong answer | fixed |
| [A TypeScript guard fails on a nested value in which a null is stored](a-typescript-guard-trips-over-a-stored-null.md) | none | wrong answer | fixed |
| [A TypeScript live query keeps its last result when its share is closed](a-typescript-live-query-outlives-its-share.md) | none | wrong answer | fixed |
| [A watcher misses objects of a share that is opened again, in TypeScript](a-watcher-and-a-reopened-share-in-typescript.md) | T10 | wrong answer | fixed |
| [A watcher's own copy has one container in two slots while a commit is in doubt](a-watcher-keeps-a-container-twice.md) | none | wrong answer | fixed |
| [A Java watcher is told that a commit added a key which it changed](a-watcher-takes-a-closing-share-for-new.md) | none | wrong answer | fixed |
| [A secured cluster denies an application its own id from before a restore](access-denied-for-an-id-from-before-a-restore.md) | none | wrong answer | fixed |
| [Adds that each fit a counter are aborted if their sum is beyond a long](adds-with-a-large-sum-are-aborted.md) | none | wrong answer | fixed |
| [A call gets an id that has already expired, in TypeScript](an-expired-id-in-typescript.md) | B1 | wrong answer | fixed |
| [After a leap of time in a split, a new commit resolves as expired, or as another cluster's](an-id-from-a-side-that-has-leapt.md) | none | wrong answer | fixed |
| [An id is born in the cluster's future, and cannot be used or resolved](an-id-is-born-in-the-future.md) | none | wrong answer | fixed |
| [An open takes the answer to an earlier one, in TypeScript](an-open-after-a-timeout-in-typescript.md) | S9 | wrong answer | fixed |
| [An accepted `move` is dropped if an earlier move of that share has just ended](an-order-to-move-is-dropped.md) | none | wrong answer | fixed |
| [A long outage uses up the time in which its unknowns could be resolved](an-outage-uses-up-the-retention.md) | B3 | wrong answer | fixed |
| [After the upgrade, no update matches a record that 0.2.0 had put over a plain value](an-upgraded-record-takes-no-update.md) | none | wrong answer | fixed |
| [Cluster time goes back after a blackout](cluster-time-goes-back-after-a-blackout.md) | B2 | wrong answer | fixed |
| [`create` returns a share that is known to be deleted, in TypeScript](create-gives-a-dead-share-in-typescript.md) | K11 | wrong answer | fixed |
| [`create` returns a share that the process knows to be deleted](create-gives-a-deleted-share.md) | K11 | wrong answer | fixed |
| [A force strikes a healthy group if one path is broken](force-strikes-a-led-group.md) | B4 | wrong answer | fixed |
| [The client's gauges stay on a closed connection](gauges-stay-on-a-closed-connection.md) | none | wrong answer | fixed |
| [`hawser get` exits with 0 after a full disk has cut its output short](get-hides-a-full-disk.md) | none | wrong answer | fixed |
| [Live queries misjudged a share that is open in part](live-queries-misjudge-ranges.md) | the check of the promises | wrong answer | fixed |
| [A command takes an old status for the end of its change](old-status-ends-a-wait.md) | B5 | wrong answer | fixed |
| [One doubt freezes or empties the map of the console](one-doubt-freezes-the-console.md) | T2 | wrong answer | fixed |
| [An open after one that timed out lacks a confirmed commit](open-takes-an-earlier-answer.md) | S9 | wrong answer | fixed |
| [After going back to an older backup, resolving an id of the replaced cluster throws](resolving-after-going-back-two-restores.md) | none | wrong answer | fixed |
| [A cluster that awaits its restore says that a commit wrote nothing](resolving-before-the-restore.md) | S7 | wrong answer | fixed |
| [After a restore, resolve throws for the ids that were pending](resolving-late-ids-after-a-restore.md) | V7 | wrong answer | fixed |
| [Spring's health is up while the copy stands still, and down when one share is lost](spring-health-misjudges-the-view.md) | V5 V6 | wrong answer | fixed |
| [`status` and `/ready` see nothing when every group has lost a replica](status-misses-a-lost-replica.md) | H6 | wrong answer | fixed |
| [`status` says for ever that a group is electing, when it has no majority](status-says-that-a-stopped-group-is-electing.md) | none | wrong answer | fixed |
| [The console calls a move visible, and draws it in its old slot](the-console-undoes-a-confirmed-move.md) | T4 | wrong answer | fixed |
| [The wire format took a refusal for final, though an earlier copy may have committed](the-wire-format-misleads-about-a-refusal.md) | none | wrong answer | fixed |
| [A body that throws or waits is believed on a stale copy](throw-is-believed-on-a-stale-copy.md) | C6 | wrong answer | fixed |
| [Cluster time stands still while a side is down](time-stands-still-while-a-side-is-down.md) | none | wrong answer | fixed |
| [Views show a later commit without an earlier one that had returned](views-against-real-time.md) | K10 P6 | wrong answer | fixed |
| [`hawser watch` drops changes for good if one changed object is in doubt](watch-drops-changes-in-doubt.md) | none | wrong answer | fixed |
| [A watcher misses the objects of a share that is opened again](watcher-misses-a-reopened-share.md) | C15 T10 | wrong answer | fixed |
| [A stranger halts a server with a certificate inside a token](a-certificate-in-a-token-halts-a-server.md) | X2 | security | fixed |
| [Without a locale, `revoke --subject jörg` succeeds and revokes nobody](a-command-without-a-locale-garbles-names.md) | none | security | fixed |
| [A gateway that is cut off together with a data group serves a revoked token](a-cut-off-gateway-serves-a-revoked-token.md) | K15 | security | partly fixed |
| [A page of another site can create consumers on an unsecured gateway](a-foreign-page-creates-consumers.md) | none | security | fixed |
| [A client that breaks the rules for ids can spoil a commit of its own identity](a-forged-attempt-under-an-honest-id.md) | K41 | security | fixed |
| [A huge token in a renewal ends a server](a-huge-token-fills-the-heap.md) | X9 | security | fixed |
| [A reader keeps writers out by turns that prolong each other](a-reader-staggers-its-turns.md) | none | security | fixed |
| [A token without rights learns the name of every share](a-refusal-names-the-share.md) | X17 | security | fixed |
| [A replaced token key in PEM stays valid](a-replaced-key-in-pem-stays-valid.md) | X18 | security | fixed |
| [Resolving a forged id can move cluster time forward](a-resolve-fences-a-birth-in-the-future.md) | none | security | fixed |
| [A restarted gateway serves a subject that was revoked while it was down](a-restarted-gateway-serves-a-revoked-token.md) | none | security | fixed |
| [A client without TLS sends its token in the clear](a-token-is-sent-in-the-clear.md) | X20 | security | fixed |
| [A reader's turn that waits in its own share keeps the writers of another out](a-waiting-reader-keeps-writers-out.md) | none | security | fixed |
| [An empty first packet lets a stranger end a server, or lock everybody out](an-empty-first-packet-passes-for-a-hello.md) | X1 X3 | security | fixed |
| [A gateway without clients never reads the key set, and later accepts a withdrawn key](an-idle-gateway-misses-a-withdrawn-key.md) | none | security | fixed |
| [After the time of day steps ahead, an open session goes on with an expired token](an-open-session-outlives-its-token-after-a-clock-step.md) | none | security | fixed |
| [Empty reopens freeze a gateway's thread](empty-reopens-freeze-a-gateway.md) | X14 | security | fixed |
| [Half-sent messages make the large commits of others fail](half-sent-messages-fail-the-commits-of-others.md) | X16 K38 | security | fixed |
| [Many denials of one id freeze a group](many-denials-of-one-id.md) | X6 S5 | security | fixed |
| [A writer's choice of names makes backups fail](names-that-make-backups-fail.md) | X19 | security | fixed |
| [One key that cannot be parsed makes a gateway ignore the whole key set](one-unusable-key-freezes-the-key-set.md) | none | security | fixed |
| [The read right is enough to keep all writers out](readers-keep-writers-out.md) | X12 | security | fixed |
| [Renewals without rights hold up every hello](renewals-hold-up-hellos.md) | none | security | fixed |
| [A megabyte of requests for turns freezes a leader](requests-for-turns-freeze-a-leader.md) | X13 K39 | security | fixed |
| [A token without rights stalls every group with resolves](resolves-in-no-order-stall-every-group.md) | X5 | security | fixed |
| [Two identities can share the short owner of ids from 0.3.0](two-identities-share-a-short-owner.md) | K37 | security | open |
| [Connections that were closed to make room keep their half-sent messages for a while](a-closed-connection-keeps-half-a-message.md) | none | crash | fixed |
| [A packet in whose middle a session rests is in no account](a-resting-packet-is-in-no-account.md) | none | crash | fixed |
| [A store takes a force from its own replica, though its other groups do not fit](a-store-takes-a-force-from-its-own-replica.md) | none | crash | fixed |
| [A session keeps its last ticketed order in no account](a-ticketed-order-is-kept-for-ever.md) | none | crash | fixed |
| [An `onDurable` listener that throws ends the Node process](an-ondurable-listener-ends-node.md) | T7 | crash | fixed |
| [Each process that opens a share gets its own copy of the share's tail](each-opener-copies-the-tail.md) | none | crash | fixed |
| [Every start leaves 16 MB on the disk](every-start-leaves-a-segment.md) | R10 | crash | fixed |
| [Large commits run a small or full heap out of memory](large-commits-overrun-a-small-heap.md) | none | crash | fixed |
| [Ledgers are not counted or bounded, and kill every store](ledgers-are-not-counted.md) | K5 L4 X7 | crash | fixed |
| [Steady writes over many shares run a gateway out of memory](many-tails-fill-a-gateway.md) | none | crash | fixed |
| [Slow subscribers each pin an old copy, and kill the server](old-copies-pile-up.md) | L1 X11 | crash | fixed |
| [One address that leads to another cluster closes the connection for good](one-foreign-address-closes-the-connection.md) | C13 | crash | fixed |
| [One address that leads to another cluster closes the connection, in TypeScript](one-foreign-address-closes-typescript.md) | C13 | crash | fixed |
| [The open shares of many sessions are in no account](open-shares-of-many-sessions-fill-a-heap.md) | none | crash | fixed |
| [Opens are never refused, and can fill a gateway](opens-fill-a-gateway.md) | K28 | crash | fixed |
| [Remembered deletes overrun a heap that is called full](remembered-deletes-overrun-a-full-heap.md) | X8 K29 | crash | fixed |
| [Logs and feed tails have no limit for the server, and one `grow` kills all stores](replicas-of-many-groups-fill-the-heap.md) | L9 H2 | crash | fixed |
| [Gateways on slow links each pin an old copy in a share's leader](slow-gateways-pin-old-copies-in-a-leader.md) | none | crash | fixed |
| [The small buffers of many sessions are in no account](small-buffers-of-many-sessions.md) | none | crash | fixed |
| [A gateway that is short of processor time grows its tails until it dies](tails-outgrow-a-busy-gateway.md) | L5 | crash | fixed |
| [The bench reads only the first page of shares](the-bench-reads-one-page-of-shares.md) | none | crash | fixed |
| [The directory is in no account of the heap](the-directory-is-not-counted.md) | none | crash | fixed |
| [The log that a leader keeps for a fetching follower is not counted](the-log-for-a-fetching-follower-is-not-counted.md) | none | crash | fixed |
| [An empty server takes two clusters' servers for twins](two-clusters-servers-pass-for-twins.md) | none | crash | fixed |
| [Reading records with unknown fields fills the client's heap](unknown-fields-fill-the-heap.md) | C7 L3 | crash | fixed |
| [Replies that are never read end a server](unread-replies-fill-the-heap.md) | X10 | crash | fixed |
| [A badly connected gateway confirms no write, or stops the views at the others](a-far-gateway-hangs-and-stops-views.md) | none | hang | fixed |
| [A force cannot start a group that has moved away from its founders](a-force-cannot-start-a-group-that-left-its-founders.md) | R11 | hang | fixed |
| [A force cannot start a group whose only log is a newcomer's](a-force-cannot-start-from-a-newcomer.md) | none | hang | fixed |
| [A force whose order misses a replica leaves its group stopped](a-force-that-misses-a-replica.md) | none | hang | fixed |
| [A deletion that a forced directory has lost is never finished](a-forced-directory-forgets-a-deletion.md) | none | hang | fixed |
| [A gateway waits for ever for a share in a group that has lost all trace of it](a-gateway-waits-for-a-group-that-lost-a-share.md) | none | hang | fixed |
| [A backup of many shares cannot survive the loss of its session](a-large-backup-cannot-reconnect.md) | none | hang | fixed |
| [A large commit sets off elections](a-large-commit-sets-off-elections.md) | none | hang | fixed |
| [A large share with deletes never finishes its move](a-large-share-never-finishes-its-move.md) | K14 S8 | hang | fixed |
| [A founder that comes late to its group counts as a lost disk](a-late-founder-counts-as-a-lost-disk.md) | found while checking the fixes for K6 and R3 | hang | fixed |
| [A leader restarts itself for ever if the library's snapshot falls inside a long command](a-leader-restarts-itself-for-ever.md) | R13 | hang | fixed |
| [A leader whose large messages do not get through keeps its place](a-leader-that-cannot-replicate-keeps-its-place.md) | none | hang | fixed |
| [A learner that is added again in the same term never catches up](a-learner-that-is-added-again-never-catches-up.md) | R12 | hang | fixed |
| [One cut and one crash during a move stop a group for ever](a-learner-with-the-best-log-stops-elections.md) | R6 | hang | fixed |
| [A loop of transactions hangs its process once a share is set aside](a-loop-of-refusals-hangs-node.md) | T6 | hang | fixed |
| [A store that has caught up is blamed again for the disk that it lost](a-lost-disk-is-counted-twice.md) | none | hang | fixed |
| [A share's move fills the heaps, and waits for ever](a-move-fills-the-heap.md) | K7 S4 | hang | fixed |
| [One packet of probes freezes a gateway's thread](a-packet-of-probes-freezes-a-gateway.md) | X15 | hang | fixed |
| [A server's pause stalls the move of a share](a-pause-stalls-a-move.md) | seed 1000700118 | hang | fixed |
| [A replica fetches checkpoints for ever](a-replica-fetches-checkpoints-for-ever.md) | K16 | hang | fixed |
| [A restart beside a cut path stops a group, and the status gives no warning](a-restart-beside-a-cut-path.md) | none | hang | fixed |
| [A share that has left for a group which a forced directory has lost is stuck](a-share-that-left-for-a-lost-group-is-stuck.md) | none | hang | fixed |
| [While the provider of keys is silent, one client with an unknown key locks everybody out](a-silent-key-provider-locks-out-good-tokens.md) | none | hang | fixed |
| [A group that was added amid faults stays stopped, with all its replicas up](an-added-group-stays-stopped.md) | none | hang | fixed |
| [A TypeScript call waits out its deadline after a short outage of its group](an-attempt-is-not-repeated-in-typescript.md) | none | hang | fixed |
| [An old round trip makes a process wait long for a dial that is lost](an-old-round-trip-holds-up-a-dial.md) | none | hang | fixed |
| [Attempts for a lost group shut everybody out of the healthy groups](attempts-for-a-lost-group-fill-a-lane.md) | K8 | hang | fixed |
| [A body that opens and closes a share runs for ever](body-that-opens-a-share-runs-for-ever.md) | C8 | hang | fixed |
| [On busy gateways half the views fall a minute behind](busy-gateways-leave-views-behind.md) | L6 K30 | hang | fixed |
| [Calls that wait for the executor have no deadline, and an overload then commits nothing](calls-wait-for-the-executor-without-a-deadline.md) | L2 | hang | fixed |
| [`connect` waits for ever on its token function](connect-waits-for-ever-for-a-token.md) | T14 | hang | fixed |
| [`drain` and `remove` fill a heap](drain-fills-a-heap.md) | H4 | hang | fixed |
| [A server that starts while the source of its keys is down admits nobody](fetched-keys-do-not-outlast-a-restart.md) | K42 | hang | fixed |
| [A heap that is full for a moment kills the connection's thread, and every call hangs](full-heap-kills-the-clients-thread.md) | C3 | hang | fixed |
| [A server whose disk hangs answers no admin command](hung-disk-silences-admin.md) | H5 | hang | fixed |
| [A request of the largest size ends every session that repeats it](largest-request-ends-every-session.md) | C14 T12 | hang | fixed |
| [A long list of shares costs a slow process its session](long-reply-taken-for-silence.md) | K19 | hang | fixed |
| [One dead store stops a new group for ever](new-group-never-starts.md) | K6, H7 | hang | fixed |
| [An open on a link that breaks never succeeds, and outlasts its deadline](open-on-a-link-that-breaks.md) | K17 | hang | fixed |
| [A watcher whose executor rejects it once is not told](rejected-watcher-is-not-told.md) | C12 | hang | fixed |
| [Repeats swamp a narrow link between servers](repeats-swamp-a-narrow-link-between-servers.md) | none | hang | fixed |
| [The guide's `settle` spins on an interrupted thread](settle-spins-after-an-interrupt.md) | C19 | hang | fixed |
| [A process waits for minutes beside a store that it can reach](slow-search-for-a-reachable-server.md) | K9 P9 | hang | fixed |
| [After a force, the directory's floor stays too high](the-floor-stays-too-high-after-a-force.md) | K46 | hang | fixed |
| [A backup makes the cluster refuse commits](a-backup-fills-the-cluster.md) | S6 | broken promise | fixed |
| [A body that opens a share fails if other code closes that share meanwhile](a-body-loses-the-share-that-it-opened.md) | none | broken promise | fixed |
| [A commit of the largest size ends every session, in TypeScript](a-commit-of-the-largest-size-in-typescript.md) | T12 | broken promise | fixed |
| [A commit that is far too large for a small heap ends its connection instead of being refused](a-commit-too-large-to-arrive.md) | none | broken promise | fixed |
| [A failed open takes all shares from a process that can reach none, in TypeScript](a-failed-open-takes-all-shares-in-typescript.md) | C10 | broken promise | fixed |
| [Writers on a far server hold still the views that have its group beside another](a-far-side-holds-views-still.md) | none | broken promise | fixed |
| [A flood of adds to one counter, in commits over two groups, costs a group its leader](a-flood-of-adds-stalls-a-group.md) | none | broken promise | fixed |
| [An overfull cluster refuses resolves while the outcomes expire](a-full-cluster-lets-outcomes-expire-unasked.md) | none | broken promise | fixed |
| [A valid `jwks-url` with `@`, `%` or `:` in its path is refused](a-jwks-url-with-an-at-sign-is-refused.md) | none | broken promise | fixed |
| [Each live query pins an old copy of every open share](a-live-query-pins-old-copies.md) | T8 | broken promise | fixed |
| [A long label is cut in silence, in TypeScript](a-long-label-is-cut-in-typescript.md) | none | broken promise | fixed |
| [While one group is down, outcomes fill the heaps and the healthy groups refuse writes](a-long-outage-fills-the-heaps.md) | none | broken promise | fixed |
| [A long transaction on an unavailable share gives a false reason](a-long-transaction-on-a-lost-share.md) | T15 | broken promise | fixed |
| [A move fails the writers of a busy share](a-move-fails-the-writers-of-a-busy-share.md) | K15 | broken promise | fixed |
| [A move to another gateway threw away an answer that was on its way](a-move-throws-an-answer-away.md) | none | broken promise | partly fixed |
| [New shares are placed in a group that is down](a-new-share-goes-to-a-lost-group.md) | none | broken promise | fixed |
| [A transaction that waits in two long queues, and may only read in one, can starve](a-reader-in-two-long-queues.md) | none | broken promise | fixed |
| [A recovery that loses commits names only some of the torn ones](a-recovery-names-only-some-torn-commits.md) | two trials on real processes | broken promise | partly fixed |
| [A group of three stops if one server is down and a second restarts](a-restart-beside-a-lost-server.md) | none | broken promise | fixed |
| [A restore's own copies fill its gateway](a-restore-fills-its-gateway.md) | none | broken promise | fixed |
| [A restore puts all large shares into one group](a-restore-lumps-the-large-shares.md) | none | broken promise | partly fixed |
| [A restore sends more at once than servers with little memory take](a-restore-overruns-small-servers.md) | none | broken promise | fixed |
| [A second panel on an unavailable share takes the page down](a-second-panel-on-an-unavailable-share.md) | none | broken promise | fixed |
| [`status` says that all is well while a full disk leaves one second of history](a-shortened-history-goes-unreported.md) | a trial on real processes | broken promise | fixed |
| [A slow leader keeps its groups while the other stores are busier](a-slow-leader-stays-beside-busy-servers.md) | none | broken promise | fixed |
| [A page that renders slowly falls behind, and its commits starve](a-slow-page-falls-behind.md) | T5 | broken promise | fixed |
| [A sole server stays unready after its clock has leapt](a-sole-server-stays-unready.md) | seed 51004812 | broken promise | open |
| [At the onset of a crushing overload, views go stale and calls are refused for it](a-sudden-overload-makes-views-stale.md) | L6 | broken promise | fixed |
| [A vote goes to the gateway that the process has left](a-vote-goes-to-the-gateway-that-was-left.md) | none | broken promise | fixed |
| [A TypeScript watcher hears of a closed share, just after another was deleted](a-watcher-hears-of-a-closed-share.md) | none | broken promise | fixed |
| [A number that is widened to a decimal is joined as text, in TypeScript](a-widened-number-in-typescript.md) | C16 | broken promise | fixed |
| [Abandoned copies fill a leader's table](abandoned-copies-fill-a-leaders-table.md) | seed 1051002349 | broken promise | open |
| [An unheard commit in a share that is aside expires too early](acknowledging-past-a-share-that-is-aside.md) | K44 | broken promise | fixed |
| [A commit under another process's id is refused while any group is down](adoption-needs-every-group.md) | none | broken promise | a limit |
| [A server with an empty folder joins another cluster](an-empty-server-joins-another-cluster.md) | none | broken promise | fixed |
| [A failed open of several shares takes the last shares from a process](an-open-of-several-takes-all-shares.md) | none | broken promise | fixed |
| [Some calls go on failing after an outage at full load](calls-fail-on-after-an-outage.md) | none | broken promise | open |
| [`create` of a share that exists fails while the directory has no leader](create-needs-the-directory.md) | none | broken promise | fixed |
| [Ten deletions a second prevent every backup](deletions-prevent-backups.md) | K20 | broken promise | fixed |
| [One failed open takes all shares from a process that can reach none](failed-open-takes-all-shares.md) | C10 | broken promise | fixed |
| [With very many shares, one lost group stops the whole process](full-hello-and-a-lost-group.md) | C20 | broken promise | fixed |
| [The balancer adds groups after `balance off` has returned](groups-are-added-after-balance-off.md) | none | broken promise | fixed |
| [A call gets an id that has already expired, and never resolves](id-is-born-expired.md) | B1 | broken promise | fixed |
| [A large commit is sent again while it is still going up](large-commit-is-sent-again.md) | K18 | broken promise | fixed |
| [On starved cores, like writers of a hot object are served unevenly](like-writers-count-as-slow.md) | none | broken promise | fixed |
| [Metrics and tracing wrap what an asynchronous body threw](metrics-and-tracing-wrap-what-a-body-threw.md) | none | broken promise | fixed |
| [A writer with a new connection starves on a busy object](new-connection-starves.md) | L8 K31 | broken promise | fixed |
| [A backup with old duplicates cannot be restored into several groups](old-duplicates-stop-a-restore.md) | the eighth check | broken promise | fixed |
| [Ranks older than five minutes are cut, which starves some writers](old-ranks-are-cut.md) | K33 | broken promise | fixed |
| [The TypeScript client tries only the gateways that it was given](only-given-gateways-in-typescript.md) | K43 | broken promise | fixed |
| [The Java client dials only the first address of a host name](only-the-first-address-of-a-name-is-dialled.md) | none | broken promise | no bug |
| [After a slow spell, processes are refused for minutes for their origins](origins-run-out.md) | L7 | broken promise | fixed |
| [Planned changes fail transactions on busy cores](planned-changes-on-busy-cores.md) | K36 | broken promise | fixed |
| [`/ready` misses a replica that is behind because of its network](ready-misses-a-late-replica.md) | K45 | broken promise | fixed |
| [Refusals go on after an outage or an overload has ended](refusals-outlast-their-cause.md) | K34 | broken promise | partly fixed |
| [A process that wakes is refused on old news, in TypeScript](refused-on-old-news-in-typescript.md) | K21 | broken promise | fixed |
| [The release calls itself 0.2.0, and the table of formats is wrong](release-has-the-old-number.md) | S11 | broken promise | fixed |
| [Repeats swamp a narrow path that goes through a third server](repeats-swamp-a-relayed-path.md) | none | broken promise | fixed |
| [`resolve` says unknown while the directory is down](resolve-needs-the-directory.md) | none | broken promise | partly fixed |
| [Writers who have been served pass those who still wait](served-writers-pass-those-who-wait.md) | none | broken promise | fixed |
| [A shortcut is left alone for seconds after an election](shortcuts-rest-after-an-election.md) | none | broken promise | fixed |
| [Slow and distant writers run out of time](slow-writers-run-out-of-time.md) | K32 | broken promise | no bug |
| [`status` names no problem while an emptied server has yet to start its replicas](status-misses-replicas-that-have-not-started.md) | none | broken promise | fixed |
| ["Pull the cable" does not always cut the console off](the-consoles-cable-misses-the-session.md) | none | broken promise | fixed |
| [The steps of the upgrade fail for a cluster whose machines have changed](the-upgrade-forgets-how-a-cluster-grew.md) | none | broken promise | fixed |
| [A waiting turn is passed too often, for want of a frame](turn-waits-for-a-frame.md) | K22 K23 | broken promise | fixed |
| [Turns lose their place, and a long body its session, in TypeScript](turns-and-gateways-in-typescript.md) | K43 | broken promise | fixed |
| [Moves double a long turn, and those who wait behind it do not follow the share](turns-do-not-follow-a-move.md) | none | broken promise | fixed |
| [Without a shape, TypeScript refuses some programs of one version](typescript-without-a-shape-refuses-one-version.md) | none | broken promise | a limit |
| [A call ends as unknown with most of its deadline left, in TypeScript](unknown-before-the-deadline-in-typescript.md) | K12 | broken promise | fixed |
| [A call ends as unknown with most of its deadline left](unknown-before-the-deadline.md) | K12 | broken promise | fixed |
| [The steps for adding a server do not wait for it to join](waiting-for-a-server-that-has-not-joined.md) | none | broken promise | fixed |
| [After widening to `BigDecimal`, old programs read nothing](widened-number-cannot-be-read.md) | C16 | broken promise | fixed |
| [A process that wakes is refused on old news](woken-process-is-refused-on-old-news.md) | K21 | broken promise | fixed |
