# Bugs

One page for each bug that was found in or after commit 022522e1: who found it, how it showed, its cause, its fix with what that cost, and its test. The ids are those of the reviews that reported them.
A bug that is open has a test that is expected to fail and names its page, and a line among the [known issues](../../README.md#known-issues). `index.py` writes that list, and this one.

| Bug | Reports | Harm | State |
|---|---|---|---|
| [A backlog whose last call fails can end out of order](a-backlog-whose-last-call-fails-ends-out-of-order.md) | a review | lost data | fixed |
| [A continuous backup that is catching up erases its folder's quotas and colocations](a-backup-that-catches-up-forgets-quotas-and-colocations.md) | issue 78 | lost data | fixed |
| [A blind TypeScript write undid a change of a field's type that it had not seen yet](a-blind-typescript-write-races-a-change-of-type.md) | 51 | lost data | fixed |
| [A blocking call that had ended as unknown committed over the thread's next](a-blocking-call-that-ends-unknown-commits-over-the-next.md) | a tester | lost data | fixed |
| [An old Java program's edit of a nested list gives one element's unknown fields to another](a-built-element-takes-the-fields-of-another.md) | none | lost data | fixed |
| [A checkpoint cuts the log although the history's sync has failed](a-checkpoint-passes-a-failed-sync-of-the-history.md) | the simulation | lost data | fixed |
| [A fetched checkpoint replaces the last log that has some commits](a-checkpoint-replaces-an-unrecorded-log.md) | K1 | lost data | fixed |
| [A clone turns typed values into records](a-clone-changes-types.md) | none | lost data | fixed |
| [One commit makes every later backup impossible to restore](a-commit-that-spoils-backups.md) | X4 S3 | lost data | fixed |
| [A computed update wrote a renamed field under its Java name](a-computed-update-writes-a-renamed-field-under-its-java-name.md) | none | lost data | fixed |
| [A constructor that rebuilds a nested record strips its unknown fields](a-constructor-changes-a-nested-identity.md) | none | lost data | fixed |
| [A consumer skips new commits after all volumes were rolled back](a-consumer-skips-commits-after-a-rollback.md) | a review | lost data | fixed |
| [A continuous backup acknowledges commits that it has not synced](a-continuous-backup-acknowledges-before-it-syncs.md) | none | lost data | fixed |
| [A delete did not end a lease that its own transaction had acquired](a-delete-keeps-a-lease-that-its-transaction-acquired.md) | none | lost data | fixed |
| [A deposed leader takes a share for lost, and ends its move](a-deposed-leader-takes-a-share-for-lost.md) | none | lost data | fixed |
| [A doubt on a map's only entry turned off TypeScript's check of types](a-doubt-turns-off-typescripts-check-of-types.md) | a tester | lost data | fixed |
| [A recovery drops a confirmed commit from a share that it calls sound](a-dropped-commit-leaves-its-share-open.md) | a review, and a story | lost data | fixed |
| [History that a failed sync left only in the cache counts as saved](a-failed-sync-leaves-history-in-the-cache.md) | the simulation | lost data | fixed |
| [A flat union shape with an `'any'` field still drops a member's new field](a-flat-union-shape-with-any-still-drops-a-members-new-field.md) | none | lost data | fixed |
| [One flipped bit cuts a continuous backup short](a-flipped-bit-shortens-a-continuous-backup.md) | none | lost data | fixed |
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
| [After a merge and a growth, a store that is down leaves with the merged group's history](a-former-holder-that-is-down-leaves-with-the-history.md) | a review | lost data | fixed |
| [A nearly full disk gives up history that a consumer has not read](a-full-disk-drops-unread-history.md) | K13 | lost data | fixed |
| [A hung disk raises the term until the group counts as forced](a-hung-disk-passes-for-a-force.md) | none | lost data | fixed |
| [A Java program removed a record of a type that it lacks without a word](a-java-delete-drops-an-unknown-choice.md) | 61 | lost data | fixed |
| [A job is taken unseen, in TypeScript](a-job-is-taken-unseen-in-typescript.md) | none | lost data | fixed |
| [A copy by JSON into an empty collection turns an instant into text](a-json-copy-into-an-empty-collection-changes-types.md) | none | lost data | fixed |
| [A Kotlin object loses the fields that a newer program has given it](a-kotlin-object-loses-new-fields.md) | none | lost data | fixed |
| [After a recovery or a restore, a lapse can delete shares that had been opened](a-lapse-deletes-shares-that-an-earlier-cluster-had-opened.md) | none | lost data | fixed |
| [The last of overlapping writes was dropped if it put back the old value](a-last-write-of-the-old-value-is-dropped.md) | a tester | lost data | fixed |
| [Late news that a move was called off brings back a copy that a forced source has sealed](a-late-calling-off-revives-a-sealed-copy.md) | none | lost data | fixed |
| [A delete that has given up strikes a share that HTTP has since created](a-late-delete-strikes-a-share-that-http-created.md) | none | lost data | fixed |
| [A log that has lost its end passes as whole](a-log-that-has-lost-its-end.md) | R7 | lost data | fixed |
| [A share with a long name makes its backup impossible to restore](a-long-name-spoils-the-restore.md) | none | lost data | fixed |
| [After a recovery with a loss, full stores drop history that a consumer has not read](a-lossy-recovery-drops-unread-history-on-a-full-disk.md) | a-lossy-recovery-drops-unread-history-on-a-full-disk | lost data | fixed |
| [A recovery with a loss keeps only one store's history](a-lossy-recovery-keeps-only-one-stores-history.md) | a review | lost data | fixed |
| [A missing checkpoint makes a server destroy the sound log after it](a-missing-checkpoint-destroys-the-log.md) | R8 | lost data | fixed |
| [A record that is moved in two transactions loses its unknown fields](a-move-in-two-transactions-loses-unknown-fields.md) | K7 | lost data | fixed |
| [A live holder loses its lease if the directory goes down while its share moves](a-move-without-the-directory-ends-a-lease.md) | none | lost data | fixed |
| [`hawser delete` deletes other shares if the name starts with an @](a-name-with-an-at-deletes-other-shares.md) | none | lost data | fixed |
| [A continuous backup whose new token lacks the admin right drops all consumers](a-narrowed-token-empties-a-backups-consumers.md) | a-narrowed-token-empties-a-backups-consumers, an-operators-session-outlives-its-admin-right | lost data | fixed |
| [A paused `discard` gave up the next run of the file, after its commit](a-paused-give-up-abandons-the-next-run.md) | none | lost data | fixed |
| [A paused restore writes old objects into the live cluster](a-paused-restore-writes-into-the-live-cluster.md) | S2 | lost data | fixed |
| [A paused store makes full disks drop unread history](a-paused-store-makes-full-disks-drop-unread-history.md) | none | lost data | fixed |
| [A Java map of plain values removed a record that it had not seen](a-plain-value-replaces-an-unseen-record.md) | 61 | lost data | fixed |
| [A proxy changes what a put means](a-proxy-changes-what-a-put-means.md) | none | lost data | fixed |
| [A put erases a confirmed nested field, in TypeScript](a-put-erases-a-nested-field-in-typescript.md) | K3 | lost data | fixed |
| [A put of the value that a leased entry has is deleted with the lease](a-put-of-the-same-value-is-deleted-with-the-lease.md) | a tester | lost data | fixed |
| [A blind write of a `float` rounded a large whole `double` that it had not seen yet](a-racing-float-rounds-a-large-whole-double.md) | none | lost data | fixed |
| [Without a shape, TypeScript can lose the fields of a rebuilt object whose place another takes](a-rebuilt-box-gives-way-in-typescript.md) | none | lost data | fixed |
| [A rebuilt element or an updated nested field loses unknown fields, in TypeScript](a-rebuilt-element-loses-fields-in-typescript.md) | K26 | lost data | fixed |
| [A rebuilt element takes the digits of its neighbour's double](a-rebuilt-element-takes-other-digits.md) | none | lost data | fixed |
| [A recovery drops the history](a-recovery-drops-the-history.md) | a review | lost data | fixed |
| [After a recovery, `remove` does not wait for the history](a-recovery-during-a-remove-loses-history.md) | none | lost data | fixed |
| [A recovery leaves history behind, and says that nothing is lost](a-recovery-leaves-history-behind-in-silence.md) | a review | lost data | fixed |
| [`recover install` leaves out unread history, and relies on a store that keeps none](a-recovery-relies-on-a-store-that-keeps-no-history.md) | a-recovery-relies-on-a-store-that-keeps-no-history | lost data | fixed |
| [A recovery can leave out history that another sealed log has](a-recovery-replays-only-the-best-log.md) | a review | lost data | fixed |
| [After a merge, `remove` does not wait for the retired group's history](a-remove-after-a-merge-does-not-wait-for-history.md) | none | lost data | fixed |
| [After a recovery, `remove` does not wait for a sole former holder](a-remove-after-a-recovery-does-not-wait-for-a-sole-holder.md) | a tester | lost data | fixed |
| [A reordered key deleted the wrong entry if it raced a map's first write](a-reordered-key-deletes-a-maps-first-entry.md) | none | lost data | fixed |
| [A repeated `delete(name)` destroys a later share of that name](a-repeated-delete-destroys-a-later-share.md) | a review of the documents' caveats | lost data | fixed |
| [A frozen server wakes beside its stand-in, and both sides of a split confirm commits](a-replaced-run-wakes-and-counts.md) | K1 P1 | lost data | fixed |
| [A call that skipped its write in a rerun left earlier writes unordered](a-rerun-that-skips-its-write-unorders-earlier-ones.md) | a tester | lost data | fixed |
| [A restart believes a flush whose fsync had failed](a-restart-believes-a-failed-fsync.md) | R2 | lost data | fixed |
| [A resumed continuous backup builds on a tail that is not durable](a-resumed-backup-builds-on-an-unsynced-tail.md) | issue 78 | lost data | fixed |
| [A rollback without a witness goes unnoticed](a-rollback-without-a-witness.md) | K8 | lost data | open |
| [On full disks, a second open gets a new consumer before its start is settled](a-second-open-gets-a-consumer-before-its-start-is-settled.md) | a review | lost data | fixed |
| [A field that an update set and also returned was overtaken](a-set-that-its-update-also-returns-or-uses-is-overtaken.md) | a tester | lost data | fixed |
| [After a force, a share is deleted in the group that it has left, while the new one gives it to a creator](a-share-is-deleted-in-the-group-that-it-has-left.md) | none | lost data | fixed |
| [`restore --shares` drops pairs of a map whose keys are dead references](a-share-restore-merges-dead-references.md) | none | lost data | fixed |
| [A slow call committed over a later write](a-slow-call-commits-over-a-later-one.md) | K3 | lost data | fixed |
| [A sole voter answers from an old disk](a-sole-voter-answers-from-an-old-disk.md) | P10 | lost data | fixed |
| [A stalled restore drops a unique index of the open cluster](a-stalled-restore-drops-a-live-unique-index.md) | none | lost data | fixed |
| [Another program's move or edit turns a Kotlin field's null into its default](a-stored-null-turns-into-a-default.md) | none | lost data | fixed |
| [A table of text without a header loses its first row](a-table-without-a-header-loses-its-first-row.md) | none | lost data | fixed |
| [After a force, a target confirms commits on a share that has yet to arrive, and then halts](a-target-serves-a-share-before-it-arrives.md) | none | lost data | fixed |
| [A timeout on an asynchronous stage fired though the transaction had committed](a-timeout-on-an-async-stage-drops-a-commit.md) | a tester | lost data | fixed |
| [A copy that TypeScript builds field by field can lack the unknown fields of an original that stays](a-typescript-copy-lacks-unknown-fields.md) | K6 | lost data | fixed |
| [A TypeScript `put` to an unopened share changes the types of fields that it did not edit](a-typescript-put-to-an-unopened-share-changes-types.md) | 51 | lost data | fixed |
| [A TypeScript transaction that ran again trusted its first glimpse, and stored a float over a decimal](a-typescript-rerun-trusts-a-stale-glimpse.md) | a tester | lost data | fixed |
| [A TypeScript union hides a member's new field](a-typescript-union-hides-a-members-new-field.md) | none | lost data | fixed |
| [A TypeScript update changes a union's member that its program does not know](a-typescript-update-changes-a-union-member-that-it-does-not-know.md) | none | lost data | fixed |
| [In TypeScript, a last put of the old value was overtaken](a-typescript-write-of-the-old-value-is-overtaken.md) | a tester | lost data | fixed |
| [An old Java program rewrites a decimal of 5.00 as 5](a-widened-number-loses-its-scale.md) | none | lost data | fixed |
| [A write after a look at a lease's note was deleted with the lease](a-write-after-a-look-at-the-note-is-deleted-with-the-lease.md) | a tester | lost data | fixed |
| [A blind write to an unopened share lost the digits that a float lacks](a-write-to-an-unopened-share-loses-digits.md) | a tester | lost data | fixed |
| [A wrong date makes `--keep` delete every past moment](a-wrong-clock-prunes-a-continuous-backup.md) | none | lost data | fixed |
| [An added field whose default was UNKNOWN lost a newer program's constant](an-added-field-drops-an-unknown-constant.md) | none | lost data | fixed |
| [An added field whose default depended on the process was read as another value](an-added-field-whose-default-depends-on-the-process-is-read-as-another-value.md) | none | lost data | fixed |
| [An added group confirms commits, and then starts again from empty disks](an-added-group-starts-again-from-empty-disks.md) | none | lost data | fixed |
| [An async body commits its first half where `Promise` has been replaced](an-async-body-commits-its-first-half.md) | T3 | lost data | fixed |
| [An old Java program's edit drops or replaces the wrong unknown part](an-edit-loses-an-unknown-constant.md) | none | lost data | fixed |
| [An element that is rebuilt in another list of its record loses its unknown fields](an-element-is-rebuilt-in-another-list.md) | none | lost data | fixed |
| [An old Java program's change to an element of a nested set is dropped, if the element's `equals` goes by its id](an-element-with-its-own-equals-is-not-written.md) | none | lost data | fixed |
| [An error in a frame leaves the copies half changed, in TypeScript](an-error-in-a-frame-in-typescript.md) | C2 | lost data | fixed |
| [An HTTP commit drops a field that another of its entries also has](an-http-batch-drops-a-field-that-a-neighbour-has.md) | none | lost data | fixed |
| [A write over HTTP drops a stored null that its program does not know](an-http-put-drops-a-stored-null.md) | none | lost data | fixed |
| [A put over HTTP drops the fields that its program does not know](an-http-put-drops-unknown-fields.md) | none | lost data | fixed |
| [An HTTP put replaced a record of a sealed type that its program did not know](an-http-put-replaces-an-unknown-member.md) | none | lost data | fixed |
| [An HTTP update stored null in a field named `value`, `key` or `knows`](an-http-update-stores-null-for-a-field-named-value.md) | none | lost data | fixed |
| [An ill-formed locale is stored as an empty one](an-ill-formed-locale-is-stored-as-empty.md) | none | lost data | fixed |
| [An import beside a live writer puts one container in two slots, and loses another](an-import-beside-a-move-puts-a-container-in-two-slots.md) | none | lost data | fixed |
| [An import drops a cell of white space](an-import-drops-a-cell-of-white-space.md) | none | lost data | fixed |
| [An import drops rows of a table as titles](an-import-drops-rows-as-titles.md) | the eighth check | lost data | fixed |
| [An import misses a lease that is taken while it runs](an-import-misses-a-lease-that-is-taken-meanwhile.md) | none | lost data | fixed |
| [An imported value that equals a leased one is deleted with the lease](an-import-of-the-same-value-is-deleted-with-the-lease.md) | none | lost data | fixed |
| [`import --keep-existing` gets a value deleted whose key was leased at the export](an-import-that-keeps-existing-values-deletes-one.md) | none | lost data | fixed |
| [Without times of birth, an old copy of a data folder passes](an-old-copy-passes-without-times-of-birth.md) | a review of the documents' caveats | lost data | fixed |
| [An old file of a recovery takes a cluster back](an-old-recovery-file-takes-a-cluster-back.md) | a trial on real processes | lost data | fixed |
| [An order to force strikes after an election, and lets a replaced run count](an-order-strikes-after-an-election.md) | none | lost data | fixed |
| [A TypeScript update that set `$type` to `undefined` removed it](an-undefined-type-removes-a-records-type.md) | none | lost data | fixed |
| [A call that had ended as unknown committed over a later delete](an-unknown-call-commits-over-a-later-delete.md) | a tester | lost data | fixed |
| [A call that had ended as unknown committed over a later write](an-unknown-call-commits-over-a-later-one.md) | a review | lost data | fixed |
| [An enum constant that an old program does not know is lost when it is copied alone](an-unknown-constant-copied-alone.md) | none | lost data | fixed |
| [In an unopened share, a delete dropped unknown fields that its own transaction had moved there](an-unopened-share-forgets-a-record-that-an-update-moved.md) | none | lost data | fixed |
| [A record that is removed unread loses a field that it has just gained](an-unread-original-gains-a-field.md) | none | lost data | fixed |
| [An update changed an added field that it did not name](an-update-changes-an-added-field-that-it-does-not-name.md) | none | lost data | fixed |
| [A computed update that changed nothing dropped a decimal's scale](an-update-that-changes-nothing-drops-a-scale.md) | a tester | lost data | fixed |
| [An update that read its entry only in its rerun was overtaken](an-update-that-reads-in-its-rerun-is-overtaken.md) | a tester | lost data | fixed |
| [An upgraded continuous backup gives up the history that was kept for it](an-upgraded-backup-gives-up-its-unread-history.md) | an-upgraded-backup-gives-up-its-unread-history | lost data | fixed |
| [Another build can finish an interrupted `recover install`](another-build-finishes-an-interrupted-install.md) | issue 78 | lost data | fixed |
| [`hawser changes` skips what it wrote into a pipe whose reader died](changes-skips-what-a-pipe-took.md) | K14 | lost data | fixed |
| [Gateways and processes go on with a history that their group has lost](copies-go-on-with-a-lost-history.md) | V2 V3 V4 C9 | lost data | fixed |
| [A deposed leader ends a move, and a server that still votes is removed](deposed-leader-ends-a-move.md) | H3 | lost data | fixed |
| [Disks that fill in turn drop unread history](disks-that-fill-in-turn-drop-unread-history.md) | none | lost data | fixed |
| [An error at the end of a frame leaves a hole in the copy](error-in-a-frame-leaves-a-hole.md) | C2 | lost data | fixed |
| [A `YearMonth` after the year 9999 is stored, and can never be read](far-month-cannot-be-read.md) | C18 | lost data | fixed |
| [What TypeScript reads through a reference escapes the check of copies](follow-escapes-the-check-of-copies.md) | none | lost data | fixed |
| [Forked Python workers are told each other's outcomes](forked-python-workers-get-each-others-outcomes.md) | issue 77 | lost data | fixed |
| [Old or empty disks of former voters revive a group as it once was](former-voters-revive-a-group.md) | R3 P2 K24 | lost data | fixed |
| [Four gaps in TypeScript's checks of values](four-gaps-in-typescripts-checks.md) | none | lost data | fixed |
| [Full disks drop a new consumer's commits](full-disks-drop-a-new-consumers-commits.md) | full-disks-drop-a-new-consumers-commits | lost data | fixed |
| [Half a surrogate pair is changed in silence, in TypeScript](half-a-surrogate-pair-in-typescript.md) | T13 | lost data | fixed |
| [Half a surrogate pair is changed in silence, and merges names](half-a-surrogate-pair.md) | C11 T13 | lost data | fixed |
| [HTTP drops a pair of a map](http-drops-a-pair-of-a-map.md) | none | lost data | fixed |
| [An old Java program gives one value to all the keys of a nested map that it reads as equal](keys-that-are-read-as-one-share-a-value.md) | none | lost data | fixed |
| [Kotlin's `Unknown` object is written back empty](kotlin-unknown-is-written-back-empty.md) | C4 | lost data | fixed |
| [An order takes effect after it was refused, or a second time](late-orders.md) | K2, P4, P5, S10 | lost data | fixed |
| [Moving a record turns an unknown enum constant into its default](moved-record-loses-an-unknown-constant.md) | C5 | lost data | fixed |
| [A deposed leader says no to an adopter without its log](no-to-an-adopter-without-the-log.md) | S1 | lost data | fixed |
| [Old copies that are put back under a stopped group start it without a warning](old-copies-start-a-stopped-group.md) | K25 | lost data | fixed |
| [A group on old disks vouches for a share that a deletion then strikes](old-disks-vouch-for-a-share-that-is-being-deleted.md) | none | lost data | fixed |
| [One entry in a share's `$imports` makes every later backup impossible to restore](one-entry-in-imports-makes-every-backup-unrestorable.md) | issue 78 | lost data | fixed |
| [With one replica, a group that has just moved goes back to its old server's log](one-of-two-voters-loses-its-disk.md) | none | lost data | fixed |
| [Overlapping computed updates of one field committed in the other order](overlapping-computed-updates-of-one-field-swap.md) | a tester | lost data | fixed |
| [A moved record lost its unknown fields if `overwrite` filled its old key](overwrite-in-a-move-loses-unknown-fields.md) | a tester | lost data | fixed |
| [A burst of patches to a large object costs every consumer commits](patches-of-a-large-object-cost-the-feed-commits.md) | a trial on real processes | lost data | fixed |
| [Plain Java calls destroy data in silence](plain-java-calls-destroy-data.md) | none | lost data | fixed |
| [A move out of a queue lost unknown fields if `poll` came after the `put`](poll-after-put-loses-unknown-fields.md) | a tester | lost data | fixed |
| [An old program's put erases a confirmed nested field](put-erases-a-nested-field.md) | K3 | lost data | fixed |
| [An import drops the rows between two quotation marks of a TSV](quotes-in-a-tsv-swallow-rows.md) | none | lost data | fixed |
| [`/ready` ignores a group that is moving](ready-ignores-a-moving-group.md) | H1 | lost data | fixed |
| [Rebuilding an element of a nested list or set, or updating a nested field, drops unknown fields](rebuilt-element-loses-its-fields.md) | K26 | lost data | fixed |
| [`remove` ends before the new replica has the history](remove-waits-only-for-the-leaders-history.md) | none | lost data | fixed |
| [Removing a sole replica's server can lose history](removing-a-sole-replica-loses-history.md) | the simulation | lost data | fixed |
| [A planned `remove` loses a group's newest history if the other stores are full](removing-servers-loses-unread-history.md) | none | lost data | fixed |
| [A repeated delete deletes a new share of the same name](repeated-delete-hits-a-new-share.md) | K27 | lost data | fixed |
| [Shares with one hash code broke the order of writes](shares-with-one-hash-code-break-the-order-of-writes.md) | a tester | lost data | fixed |
| [After a rightful force, `status` advises giving up what the group has confirmed since](status-advises-giving-up-a-rightful-force.md) | none | lost data | fixed |
| [The end of a lease deletes another writer's value](the-end-of-a-lease-deletes-anothers-value.md) | K16 | lost data | fixed |
| [The last copy of commits that a group went on without is destroyed in silence](the-last-copy-of-lost-commits-is-destroyed.md) | R4 | lost data | fixed |
| [Two histories of the directory mix, and one share's name opens another share](two-histories-of-the-directory-mix.md) | R5 K4 | lost data | fixed |
| [A table of codes loses its first row, and MySQL's CSV keeps doubled backslashes](two-tables-that-were-still-misread.md) | none | lost data | fixed |
| [Typed letters were lost if each keystroke also added to a counter](typed-letters-are-lost-if-the-call-also-adds-to-a-counter.md) | a tester | lost data | fixed |
| [A field that saved each keystroke lost letters on a slow link](typed-letters-are-lost-on-a-slow-link.md) | a tester | lost data | fixed |
| [TypeScript drops the entry of a nested map whose key is a negative zero](typescript-drops-a-map-entry-under-negative-zero.md) | none | lost data | fixed |
| [In TypeScript, a moved record loses its unknown fields if `overwrite` fills its old key](typescript-overwrite-in-a-move-loses-unknown-fields.md) | 51 | lost data | fixed |
| [Witnesses miss rollbacks that they could know of](witnesses-miss-what-they-could-know.md) | K8 | lost data | fixed |
| [A backup from just after a closed share's creation restores it empty and open](a-backup-before-a-closed-shares-first-note.md) | none | wrong answer | fixed |
| [A backup has the indexes of a later moment](a-backup-has-the-indexes-of-a-later-moment.md) | none | wrong answer | fixed |
| [A time given to `seekAfter` is not checked against a rollback](a-bare-time-outlives-a-rollback.md) | K18 | wrong answer | fixed |
| [A base that is merged while a backup is read passes for a gap](a-base-that-is-merged-meanwhile-passes-for-a-gap.md) | a reading | wrong answer | fixed |
| [A blind write with the wrong type of key was confirmed, and nobody saw it](a-blind-write-takes-any-type-of-key.md) | a review | wrong answer | fixed |
| [An optimistic transaction's body reads another's pending write](a-body-reads-another-transactions-pending-write.md) | 51 | wrong answer | fixed |
| [A body read half of its own update](a-body-reads-half-of-its-own-update.md) | a tester | wrong answer | fixed |
| [A call reports the commit of another process with the same id as its own](a-call-takes-its-rivals-commit.md) | none | wrong answer | fixed |
| [A closed share aborts applications' commits as `DUPLICATE`](a-closed-share-aborts-commits-as-duplicates.md) | none | wrong answer | fixed |
| [A column of large or tiny floats was imported as text](a-column-of-large-floats-imports-as-text.md) | none | wrong answer | fixed |
| [A comma in one column shrinks the numbers of another](a-comma-in-one-column-shrinks-the-numbers-of-another.md) | none | wrong answer | fixed |
| [A commit across groups is dated after the outage that follows it](a-commit-across-groups-is-dated-after-an-outage.md) | none | wrong answer | fixed |
| [A TypeScript update stored a float in a decimal field that had no value](a-computed-update-gives-a-null-decimal-a-float.md) | none | wrong answer | fixed |
| [A consumer gets the parts of an import](a-consumer-gets-the-parts-of-an-import.md) | none | wrong answer | partly fixed |
| [A continuous backup that ran during a whole restore offers its half-filled moments](a-continuous-backup-restores-half-of-a-restore.md) | none | wrong answer | fixed |
| [A converter's constant carries another record's unknown fields](a-converters-constant-carries-unknown-fields.md) | none | wrong answer | fixed |
| [A file with one corrected row puts a moved container back](a-corrected-file-revives-entries.md) | none | wrong answer | fixed |
| [A counter wraps around](a-counter-wraps-around.md) | C17 | wrong answer | fixed |
| [A table gives one map the types of another](a-csv-gives-one-map-the-types-of-another.md) | none | wrong answer | fixed |
| [A table's key columns ignore the types of the map](a-csv-key-column-ignores-the-maps-types.md) | none | wrong answer | fixed |
| [A console that is cut off shows unavailable areas as empty](a-cut-off-console-shows-empty-areas.md) | none | wrong answer | fixed |
| [An import stores a database's null marks and escapes as text](a-database-dump-imports-as-wrong-text.md) | none | wrong answer | fixed |
| [An add after a delete could leave a counter beyond its bounds](a-deleted-counter-passes-its-bounds.md) | none | wrong answer | fixed |
| [A dropped unique index goes on aborting commits while another waits to be built](a-dropped-unique-index-still-aborts-commits.md) | none | wrong answer | fixed |
| [A failed bound is reported as a failed guard](a-failed-bound-passes-for-a-failed-guard.md) | P7 | wrong answer | fixed |
| [A gateway's fast clock makes a restore lack commits](a-fast-gateway-clock-makes-a-restore-lack-commits.md) | none | wrong answer | fixed |
| [A feed that lives through a recovery gives positions that are then refused](a-feed-keeps-the-old-cluster-after-a-recovery.md) | a trial on real processes | wrong answer | fixed |
| [A feed read a key whose components were reordered](a-feed-reads-a-reordered-key.md) | 61 | wrong answer | fixed |
| [A filtered list keeps showing an edit whose transaction was aborted](a-filtered-list-keeps-an-aborted-edit.md) | 51 | wrong answer | fixed |
| [A restore that has finished is told to make a new cluster](a-finished-restore-is-told-to-make-a-new-cluster.md) | none | wrong answer | fixed |
| [`changes --from` leaves out the commits of a share that was about to open at the base](a-folder-drops-a-reopened-shares-commits.md) | none | wrong answer | fixed |
| [`changes --from` gives the commits of a restore that was discarded](a-folder-gives-a-discarded-restore.md) | none | wrong answer | fixed |
| [A forced directory forgets a fence](a-forced-directory-forgets-a-fence.md) | none | wrong answer | fixed |
| [A forced group uses a term of its lost history again](a-forced-group-uses-a-lost-term-again.md) | none | wrong answer | fixed |
| [A fetch sees half of a commit after a change of leader](a-former-leader-tears-a-fetch.md) | none | wrong answer | fixed |
| [A watcher missed the last commits of a deleted share, and got no catch-up](a-frozen-watcher-missed-commits.md) | none | wrong answer | fixed |
| [A grown file, or an old export, brings back deleted entries](a-grown-file-revives-orders-that-were-all-done.md) | none | wrong answer | fixed |
| [A guard and a local index missed a converted value](a-guard-and-an-index-miss-a-converted-value.md) | none | wrong answer | fixed |
| [A guard fails on the very value that was read](a-guard-fails-on-the-value-that-was-read.md) | none | wrong answer | fixed |
| [A guard for null passed on an added field that held its default](a-guard-for-null-passes-on-an-added-default.md) | none | wrong answer | fixed |
| [A false guard passes if a constructor works its field out from others](a-guard-on-a-derived-field.md) | none | wrong answer | fixed |
| [A true guard fails if another program has just stored the same value in another form](a-guard-trips-over-a-new-scale.md) | none | wrong answer | fixed |
| [A header whose names end in digits is stored as an entry](a-header-with-a-digit-is-again-taken-for-a-row.md) | none | wrong answer | fixed |
| [A Java live query keeps its last result while it has none](a-java-live-query-keeps-a-stale-result.md) | none | wrong answer | fixed |
| [A Java live query misses doubts, and keeps old copies alive](a-java-live-query-misses-doubts.md) | none | wrong answer | fixed |
| [A Java live query goes on showing a share as unavailable after it is closed or deleted](a-java-live-query-waits-for-a-share-that-is-gone.md) | none | wrong answer | fixed |
| [A map object that had been used once never checked its type of key again](a-kept-map-skips-the-check-of-its-key-type.md) | a tester | wrong answer | fixed |
| [A key with a line break forges lines in `hawser watch` and `hawser get`](a-key-forges-lines-in-watch-and-get.md) | none | wrong answer | fixed |
| [A key's constructor made Java list an entry under another's key](a-keys-constructor-makes-java-list-entries-that-it-cannot-reach.md) | none | wrong answer | fixed |
| [Without `kotlin-reflect`, a Kotlin record lost its annotations and defaults](a-kotlin-record-without-reflect-ignores-its-annotations.md) | a tester | wrong answer | fixed |
| [A Python copy that lags looks fresh, and `transact` returns without its own commit](a-lagging-python-copy-looks-fresh.md) | issue 77 | wrong answer | fixed |
| [The lapse of an import kills the references that another has written](a-lapse-kills-another-imports-references-and-both-report-success.md) | none | wrong answer | fixed |
| [One late commit makes a restore accept a moment that the backup has not reached](a-late-commit-makes-a-restore-accept-an-unreached-moment.md) | none | wrong answer | fixed |
| [A late copy of an HTTP request removes a new consumer, or makes it skip commits](a-late-http-request-strikes-a-new-consumer.md) | issue 77 | wrong answer | fixed |
| [A lease could end, in the order of commits, before its holder's last confirmed commit](a-lease-ends-before-its-holders-last-commit.md) | none | wrong answer | fixed |
| [Leases, references and a watcher's changes skipped the check of the key's type](a-lease-or-ref-takes-the-wrong-type-of-key.md) | a tester | wrong answer | fixed |
| [A lease that ends during a restore never reaches the consumers](a-lease-that-ends-during-a-restore-never-reaches-consumers.md) | issue 78 | wrong answer | fixed |
| [A live query stays wrong after the share that it lacked is opened](a-live-query-misses-an-open.md) | T9 | wrong answer | fixed |
| [A local index missed a Kotlin data class](a-local-index-misses-a-kotlin-data-class.md) | none | wrong answer | fixed |
| [A Java local index on a `byte[]` found nothing](a-local-index-on-bytes-finds-nothing.md) | a tester | wrong answer | fixed |
| [A consumer is told of a loss that the stores were about to mend](a-loss-is-reported-that-the-stores-could-mend.md) | the simulation, K19 | wrong answer | fixed |
| [After a recovery with a loss, the feed skips a deleted share's commits](a-lossy-recovery-hides-a-deleted-shares-commits.md) | a-lossy-recovery-hides-a-deleted-shares-commits | wrong answer | fixed |
| [After a recovery that loses a move, a unique index lets duplicates in](a-lossy-recovery-splits-a-unique-index.md) | none | wrong answer | fixed |
| [A consumer that a recovery has lost starts anew, after the gap](a-lost-consumer-starts-anew.md) | K4 | wrong answer | fixed |
| [A lookup named the wrong slot if its key was reordered](a-match-reads-a-reordered-key.md) | none | wrong answer | fixed |
| [A `max` with a float changes a large integer, and a guard compares it inexactly](a-max-with-a-fraction-changes-a-large-integer.md) | none | wrong answer | fixed |
| [During a merge, a consumer is told of a loss that did not happen](a-merge-tells-a-consumer-of-a-loss.md) | none | wrong answer | fixed |
| [A misspelt or renamed field reads as missing in TypeScript](a-misspelt-typescript-field-reads-as-missing.md) | none | wrong answer | fixed |
| [After a clock has gone back, a time of day lacks commits](a-moment-lacks-commits-after-a-clock-went-back.md) | none | wrong answer | fixed |
| [A container that moves during the import of a corrected table is put back](a-move-during-a-corrected-import-is-undone-by-half.md) | none | wrong answer | fixed |
| [A share that has moved serves on when its former group is stopped](a-moved-share-outlives-its-stopped-group.md) | a review | wrong answer | fixed |
| [A negative zero from TypeScript makes an object unreadable for Java](a-negative-zero-in-typescript.md) | none | wrong answer | fixed |
| [A new consumer started too late, on the word of a store that had just started](a-new-consumer-trusts-a-store-that-has-just-started.md) | seed 1007 | wrong answer | fixed |
| [A new consumer starts after the hole of a store that hears no other](a-new-consumer-trusts-a-store-that-hears-nobody.md) | K2 | wrong answer | fixed |
| [A new group refuses honest ids as used](a-new-group-refuses-honest-ids.md) | K13 P8 | wrong answer | fixed |
| [The same value from HTTP and TypeScript passes a unique index if a part of it is null](a-null-from-http-passes-a-unique-index.md) | 51 | wrong answer | fixed |
| [A React page shows one container in two slots while an object is in doubt](a-page-shows-a-container-twice.md) | T1 | wrong answer | fixed |
| [A second pending append hides the first](a-pending-append-hides-the-one-before.md) | 51 | wrong answer | fixed |
| [An optimistic transaction shows twice](a-pending-transaction-shows-twice.md) | 51 | wrong answer | fixed |
| [`find` on an index that is not unique answers from a dropped index](a-plain-find-answers-from-a-dropped-index.md) | none | wrong answer | fixed |
| [A request that failed got the status 200 if it accepted events](a-post-that-fails-gets-200-if-it-accepts-events.md) | none | wrong answer | fixed |
| [A PostgreSQL dump without nulls is imported with changed texts](a-postgresql-dump-without-nulls-loses-quotation-marks.md) | none | wrong answer | fixed |
| [Another's entry gives a broken lease back to its former holder](a-put-revives-a-broken-lease.md) | none | wrong answer | fixed |
| [A Python snapshot that is sent to a worker process says that its keys are absent](a-python-snapshot-loses-keys-in-a-worker-process.md) | issue 77 | wrong answer | fixed |
| [An HTTP query that is not UTF-8 names another key](a-query-in-latin-1-names-another-key.md) | none | wrong answer | fixed |
| [A range was dropped under a new TypeScript watcher](a-range-is-dropped-under-a-new-watcher.md) | a tester | wrong answer | fixed |
| [A range with the wrong record as its key looked empty, and took writes](a-range-takes-the-wrong-type-of-key.md) | a tester | wrong answer | fixed |
| [A call that only read got a time below that of an earlier, confirmed commit](a-reader-gets-a-time-below-a-confirmed-commit.md) | the simulation | wrong answer | fixed |
| [A recovered cluster keeps an old version, and `history --until` hides its loss](a-recovered-cluster-keeps-an-old-version.md) | history-until-hides-a-loss-before-the-switch | wrong answer | fixed |
| [A recovery says that nothing is lost though no sealed folder has the history](a-recovery-says-that-nothing-is-lost-without-any-history.md) | none | wrong answer | fixed |
| [A recovery understates the loss of volumes that were rolled back](a-recovery-understates-a-rollback.md) | a trial on real processes | wrong answer | fixed |
| [A renamed field is returned under its stored name](a-renamed-field-is-returned-under-its-stored-name.md) | the eighth check | wrong answer | fixed |
| [A field that was renamed or misspelt was read as zero](a-renamed-field-reads-as-zero.md) | 61 | wrong answer | fixed |
| [A renamed text or nested field was read as null](a-renamed-text-field-reads-as-null.md) | none | wrong answer | fixed |
| [With an authority's earlier and renewed certificates in one file, servers say at random that theirs has expired](a-renewed-authority-counts-as-expired.md) | none | wrong answer | fixed |
| [A reordered key passes where there is no note](a-reordered-key-passes-where-no-note-is-left.md) | none | wrong answer | partly fixed |
| [A key whose components were reordered read another entry](a-reordered-key-reads-another-slot.md) | 61 | wrong answer | fixed |
| [An import that is run again brings back what has been deleted](a-repeated-import-revives-entries.md) | none | wrong answer | fixed |
| [A second, wider `restore --shares` leaves references dead or pointing at live shares](a-repeated-share-restore-leaves-references-wrong.md) | issue 78 | wrong answer | fixed |
| [Just after a restart, a duplicate passes a unique index if one of its shares was moved into the group](a-restart-lets-a-duplicate-pass-a-unique-index.md) | none | wrong answer | fixed |
| [After a restore of a moment at an import's end, `discard` deletes the rest of it](a-restore-amid-an-imports-end-opens-a-part.md) | none | wrong answer | fixed |
| [A restore leaves out an application's consumer that is named like a backup's](a-restore-drops-a-consumer-for-its-name.md) | a-restore-drops-a-consumer-named-like-a-backup | wrong answer | fixed |
| [A restore to a time of day goes by the clock of the backup's machine](a-restore-goes-by-the-backups-clock.md) | a review | wrong answer | fixed |
| [A restore serves the torn commits that a recovery had closed](a-restore-serves-the-torn-commits-that-a-recovery-closed.md) | none | wrong answer | fixed |
| [After a restore, a consumer that was behind starts anew with no error](a-restore-starts-a-consumer-anew.md) | a-backup-in-memory-has-no-consumers | wrong answer | fixed |
| [On a secured cluster, a restore takes every consumer from its owner](a-restore-takes-a-consumer-from-its-owner.md) | a-restore-takes-a-consumer-from-its-owner | wrong answer | fixed |
| [After a recovery with a loss, a continuous backup takes in torn commits](a-restored-moment-has-half-a-commit.md) | none | wrong answer | fixed |
| [A restored moment lacks its unique index or an empty share](a-restored-moment-lacks-its-unique-index.md) | K18 | wrong answer | fixed |
| [A resumed import in steps puts a moved container back](a-resumed-import-in-steps-puts-a-moved-container-back.md) | none | wrong answer | fixed |
| [After a lapse, a repeated import reports success with dead references to its own share](a-resumed-import-reports-success-with-dead-references-to-its-own-share.md) | none | wrong answer | fixed |
| [After an interrupted restore, a dead holder's lease never ends](a-resumed-restore-makes-a-lease-endless.md) | none | wrong answer | fixed |
| [A continuous backup misses a rollback between its base and its first log](a-rollback-before-the-first-log-goes-unnoticed.md) | none | wrong answer | fixed |
| [A second `onlyIf` on a field dropped the first](a-second-guard-on-a-field-drops-the-first.md) | a tester | wrong answer | fixed |
| [A second open gives a stale copy, in Java](a-second-open-is-stale-in-java.md) | none | wrong answer | fixed |
| [A second open returns a stale copy, in TypeScript](a-second-open-is-stale-in-typescript.md) | T11 | wrong answer | fixed |
| [`restore --shares` from a recovered copy lets new jobs overtake restored ones](a-share-from-a-recovered-cluster-breaks-its-queues-order.md) | none | wrong answer | fixed |
| [After `restore --shares` in two steps, a reference can lead into a later share](a-share-restore-in-two-steps-revives-a-reference.md) | none | wrong answer | fixed |
| [`restore --shares` into another cluster makes a dead reference lead to an unrelated object](a-share-restore-revives-a-dead-reference.md) | none | wrong answer | fixed |
| [The feed gave a share's deletion after its successor's first commit](a-shares-deletion-follows-its-successors-commit.md) | none | wrong answer | fixed |
| [A slice after an own move was not serializable](a-slice-after-an-own-move-is-not-serializable.md) | none | wrong answer | fixed |
| [A slow leader of another group, or a recovery, ends the refusal of an ambiguous moment](a-slow-leader-elsewhere-or-a-recovery-ends-a-moments-refusal.md) | a-slow-leader-elsewhere-or-a-recovery-ends-a-moments-refusal | wrong answer | fixed |
| [A snapshot of a recent moment could lack a new share's commit](a-snapshot-of-the-present-lacks-a-new-share.md) | none | wrong answer | fixed |
| [A TypeScript spread carried one member's stored forms to another](a-spread-carries-stored-forms-to-another-member.md) | none | wrong answer | fixed |
| [A spread moved an unknown field to another member of a union](a-spread-moves-an-unknown-field-to-another-member.md) | none | wrong answer | fixed |
| [A call whose first run was cut short was overtaken by later writes](a-stale-fetch-lets-a-write-overtake.md) | a tester | wrong answer | fixed |
| [A gateway that had not heard of a new group called a feed's position lost](a-stale-gateway-calls-a-position-lost.md) | seed 50002784 | wrong answer | fixed |
| [A body that throws or waits is believed on a stale copy, in TypeScript](a-stale-no-in-typescript.md) | C6 | wrong answer | fixed |
| [A stale read is reported as a failed guard](a-stale-read-passes-for-a-failed-guard.md) | C1 P3 | wrong answer | fixed |
| [`@StoredAs` on a parameter of a record's constructor is ignored](a-stored-name-on-a-parameter-is-ignored.md) | a tester | wrong answer | fixed |
| [A title that has the key's name is taken for the header](a-title-with-the-keys-name-is-taken-for-the-header.md) | none | wrong answer | fixed |
| [A TypeScript decimal differs from the same decimal of Java or HTTP](a-typescript-decimal-differs-from-its-equal.md) | 51 | wrong answer | fixed |
| [A TypeScript guard fails on a nested value in which a null is stored](a-typescript-guard-trips-over-a-stored-null.md) | none | wrong answer | fixed |
| [A local index in TypeScript misses a large whole number](a-typescript-index-misses-a-large-whole-number.md) | none | wrong answer | fixed |
| [A TypeScript index says "none" while it has left out an entry that it cannot read](a-typescript-index-says-none-beside-an-unreadable-entry.md) | none | wrong answer | fixed |
| [A TypeScript live query keeps its last result when its share is closed](a-typescript-live-query-outlives-its-share.md) | none | wrong answer | fixed |
| [A TypeScript number takes another entry's digits](a-typescript-number-takes-another-entrys-digits.md) | none | wrong answer | fixed |
| [A spread in TypeScript turns a decimal into a float](a-typescript-spread-turns-a-decimal-into-a-float.md) | none | wrong answer | fixed |
| [A TypeScript table sorts decimals as doubles](a-typescript-table-sorts-decimals-as-doubles.md) | none | wrong answer | fixed |
| [In TypeScript, a union's member took the stored types of another](a-typescript-union-member-takes-anothers-types.md) | none | wrong answer | fixed |
| [A TypeScript update stores a rounded decimal](a-typescript-update-stores-a-rounded-decimal.md) | none | wrong answer | fixed |
| [A TypeScript watcher misses the commits between two deletions](a-typescript-watcher-misses-commits-between-two-deletions.md) | none | wrong answer | fixed |
| [A unique index takes 5, the decimal 5 and 5.00 as three values](a-unique-index-takes-a-number-thrice.md) | none | wrong answer | fixed |
| [A watcher misses objects of a share that is opened again, in TypeScript](a-watcher-and-a-reopened-share-in-typescript.md) | T10 | wrong answer | fixed |
| [A watcher's own copy has one container in two slots while a commit is in doubt](a-watcher-keeps-a-container-twice.md) | none | wrong answer | fixed |
| [A watcher keeps the keys of a range that was dropped](a-watcher-keeps-the-keys-of-a-dropped-range.md) | none | wrong answer | fixed |
| [A busy watcher missed the last commits of the second share that was deleted](a-watcher-misses-commits-between-two-deletions.md) | a tester | wrong answer | fixed |
| [A busy watcher misses the commits between a catch-up and a deletion](a-watcher-misses-the-commits-after-a-catch-up.md) | none | wrong answer | fixed |
| [A watcher was told the wrong slots if its key was reordered](a-watcher-reads-a-reordered-key.md) | none | wrong answer | fixed |
| [A Java watcher is told that a commit added a key which it changed](a-watcher-takes-a-closing-share-for-new.md) | none | wrong answer | fixed |
| [A secured cluster denies an application its own id from before a restore](access-denied-for-an-id-from-before-a-restore.md) | none | wrong answer | fixed |
| [Adds that each fit a counter are aborted if their sum is beyond a long](adds-with-a-large-sum-are-aborted.md) | none | wrong answer | fixed |
| [An append during an import leaves a list with an element that it does not list](an-append-during-an-import-breaks-the-list.md) | none | wrong answer | fixed |
| [A live query that has read an empty range stops the others when it ends](an-empty-live-query-freezes-the-others.md) | none | wrong answer | fixed |
| [An entry that comes out of doubt has no `before()`](an-entry-out-of-doubt-has-no-before.md) | K17 | wrong answer | no bug |
| [A call gets an id that has already expired, in TypeScript](an-expired-id-in-typescript.md) | B1 | wrong answer | fixed |
| [An export marks a reference as deleted that was live at its moment](an-export-marks-a-live-reference-as-deleted.md) | none | wrong answer | fixed |
| [An HTTP `acquire` of a held lease commits, but ignores its `ttlMillis`](an-http-acquire-ignores-its-new-time-to-live.md) | issue 77 | wrong answer | fixed |
| [A guard over HTTP on a reference was always false](an-http-guard-on-a-reference-is-always-false.md) | none | wrong answer | fixed |
| [An HTTP lease that is taken again with the same digits is granted, and ends at once](an-http-lease-that-is-taken-again-ends-at-once.md) | issue 77 | wrong answer | fixed |
| [An HTTP page is of two moments if its first entry is in doubt](an-http-page-is-of-two-moments-beside-a-doubt.md) | a tester | wrong answer | fixed |
| [A commit that an HTTP library resends is told that nothing was written](an-http-resend-is-told-nothing-was-written.md) | a tester | wrong answer | fixed |
| [A watch that had just begun missed a new share's first commit for good](an-http-watch-misses-a-new-shares-first-commit.md) | none | wrong answer | fixed |
| [After a leap of time in a split, a new commit resolves as expired, or as another cluster's](an-id-from-a-side-that-has-leapt.md) | none | wrong answer | fixed |
| [An id is born in the cluster's future, and cannot be used or resolved](an-id-is-born-in-the-future.md) | none | wrong answer | fixed |
| [An import changes the last digit of a long number](an-import-changes-the-last-digit-of-a-long-number.md) | none | wrong answer | fixed |
| [An import doubled the backslashes of JSON that PostgreSQL's COPY wrote](an-import-doubles-the-backslashes-of-copied-json.md) | none | wrong answer | fixed |
| [An import doubles the jobs of a queue](an-import-doubles-the-jobs-of-a-queue.md) | none | wrong answer | fixed |
| [After an interrupted import, a queue hands out later jobs before earlier ones](an-import-fills-a-queue-out-of-order.md) | none | wrong answer | fixed |
| [An import that was killed just after its shares had opened revives one that was archived](an-import-killed-after-its-shares-opened-revives-an-archived-share.md) | none | wrong answer | fixed |
| [An import merges two queues that begin alike](an-import-merges-two-queues-that-begin-alike.md) | none | wrong answer | fixed |
| [A CSV import stores 24.500 kg as 24.5, and addresses, days and times as numbers](an-import-misreads-numbers-in-csv.md) | none | wrong answer | fixed |
| [An import adds its type of key to a map that an application has just filled with another](an-import-mixes-types-of-key.md) | none | wrong answer | fixed |
| [An import gives a lease back to a holder that was fenced](an-import-revives-an-ended-lease.md) | none | wrong answer | fixed |
| [An import splits a table at its commas, though it says `sep=;` or is a `.tsv`](an-import-splits-a-table-at-the-wrong-separator.md) | none | wrong answer | fixed |
| [An import with a key's columns in another order fills other slots](an-import-swaps-the-parts-of-a-key.md) | 61 | wrong answer | fixed |
| [An import stores a header as an entry, and so turns booleans and instants into text](an-import-takes-a-header-for-a-row.md) | none | wrong answer | fixed |
| [An import's shares open with unfinished notes, and a second run revives moved entries](an-imports-shares-open-with-unfinished-notes.md) | none | wrong answer | fixed |
| [An index misses an added field that is zero, false or empty](an-index-misses-an-added-field-at-zero.md) | none | wrong answer | open |
| [A local index said that a container was nowhere if it could not read it](an-index-overlooks-unreadable-objects.md) | 61 | wrong answer | fixed |
| [An interrupted import leaves a list with elements that do not exist](an-interrupted-import-corrupts-a-list.md) | none | wrong answer | fixed |
| [A client of 0.4.0 misreads a doubt over very many shares](an-old-client-misreads-a-wide-doubt.md) | none | wrong answer | fixed |
| [An open takes the answer to an earlier one, in TypeScript](an-open-after-a-timeout-in-typescript.md) | S9 | wrong answer | fixed |
| [An accepted `move` is dropped if an earlier move of that share has just ended](an-order-to-move-is-dropped.md) | none | wrong answer | fixed |
| [A long outage uses up the time in which its unknowns could be resolved](an-outage-uses-up-the-retention.md) | B3 | wrong answer | fixed |
| [An import that another has overtaken mixes two queues](an-overtaken-import-mixes-two-queues.md) | none | wrong answer | fixed |
| [An update changed a record's `$type`, and left its old fields](an-update-changes-a-records-type.md) | none | wrong answer | fixed |
| [An update of an object that was newer than the copy stored what the constructor rejects](an-update-of-a-newer-object-stores-what-the-constructor-rejects.md) | none | wrong answer | fixed |
| [An update stored what the record's constructor rejects](an-update-stores-what-nobody-can-read.md) | 61 | wrong answer | fixed |
| [After the upgrade, no update matches a record that 0.2.0 had put over a plain value](an-upgraded-record-takes-no-update.md) | none | wrong answer | fixed |
| [`changes --from` gives the parts of an unfinished import, and the cluster never takes them back](changes-from-a-folder-gives-a-discarded-import-that-is-never-taken-back.md) | none | wrong answer | fixed |
| [After a full disk, `hawser changes` glues a commit to half a line, and acknowledges it](changes-glues-a-commit-to-half-a-line.md) | none | wrong answer | fixed |
| [Cluster time goes back after a blackout](cluster-time-goes-back-after-a-blackout.md) | B2 | wrong answer | fixed |
| [JSON from COPY in the form of an export's lines keeps doubled backslashes](copied-json-in-the-form-of-lines-keeps-doubled-backslashes.md) | none | wrong answer | fixed |
| [`create` returns a share that is known to be deleted, in TypeScript](create-gives-a-dead-share-in-typescript.md) | K11 | wrong answer | fixed |
| [`create` returns a share that the process knows to be deleted](create-gives-a-deleted-share.md) | K11 | wrong answer | fixed |
| [A decimal mark turns a map's text into numbers](decimal-mark-turns-a-maps-text-into-numbers.md) | none | wrong answer | fixed |
| [`find` answers from a dropped index, so it misses entries and a duplicate commits](find-answers-from-a-dropped-index.md) | none | wrong answer | fixed |
| [`find` missed an entry whose indexed field has a sealed type](find-misses-a-value-of-a-sealed-type.md) | 51 | wrong answer | fixed |
| [A force strikes a healthy group if one path is broken](force-strikes-a-led-group.md) | B4 | wrong answer | fixed |
| [The client's gauges stay on a closed connection](gauges-stay-on-a-closed-connection.md) | none | wrong answer | fixed |
| [`hawser get` exits with 0 after a full disk has cut its output short](get-hides-a-full-disk.md) | none | wrong answer | fixed |
| [After a lossy recovery, `history` hides the changes before it](history-hides-what-survived-a-recovery.md) | none | wrong answer | fixed |
| [`history` finds nothing for a UUID key in capitals](history-misses-a-uuid-key-in-capitals.md) | 51 | wrong answer | fixed |
| [`history --until` says that nothing changed in the span that a recovery has lost](history-until-hides-a-recoverys-loss.md) | history-until-hides-a-recoverys-loss | wrong answer | fixed |
| [`GET /v1/entries` ignored `kind`](http-entries-ignores-the-kind.md) | a tester | wrong answer | fixed |
| [`GET /v1/find` misses entries by the reference that they were written with](http-find-misses-a-reference.md) | 51 | wrong answer | fixed |
| [The pages of an HTTP listing show a container twice](http-pages-show-a-container-twice.md) | a tester | wrong answer | fixed |
| [HTTP rounds a long fraction to a float in silence](http-rounds-a-long-fraction.md) | issue 78 | wrong answer | partly fixed |
| [Java listed a time key that it could not get](java-lists-a-time-key-that-it-cannot-get.md) | a tester | wrong answer | fixed |
| [Live queries misjudged a share that is open in part](live-queries-misjudge-ranges.md) | the check of the promises | wrong answer | fixed |
| [A command takes an old status for the end of its change](old-status-ends-a-wait.md) | B5 | wrong answer | fixed |
| [One doubt freezes or empties the map of the console](one-doubt-freezes-the-console.md) | T2 | wrong answer | fixed |
| [One commit with an early stamp changes every moment since that stamp](one-early-stamp-changes-every-moment-since.md) | one-early-stamp-changes-every-moment-since, a-clock-that-was-behind-gives-later-commits-with-no-refusal | wrong answer | fixed |
| [One escaped apostrophe turns off all escapes of a dump](one-escaped-apostrophe-turns-off-a-dumps-escapes.md) | none | wrong answer | fixed |
| [An open after one that timed out lacks a confirmed commit](open-takes-an-earlier-answer.md) | S9 | wrong answer | fixed |
| [Other groups serve on after a rollback has been noticed](other-groups-serve-on-after-a-rollback.md) | K9 | wrong answer | fixed |
| [Pending writes are taken back though they commit, so typed text is garbled](pending-writes-vanish-though-they-commit.md) | 51 | wrong answer | fixed |
| [A Python connection slips into a restored cluster, and its view goes backwards](python-goes-backwards-into-a-restored-cluster.md) | issue 77 | wrong answer | fixed |
| [Python slips into another cluster if its own was not named](python-slips-into-a-cluster-that-was-not-named.md) | none | wrong answer | fixed |
| [Python says "nothing was written" of a commit that was made, if a proxy sends its error page](python-takes-a-proxys-error-page-for-a-refusal.md) | issue 77 | wrong answer | fixed |
| [Python's `poll` is not a checked read](pythons-poll-is-not-a-checked-read.md) | issue 77 | wrong answer | fixed |
| [Python's snapshots show a part of an import](pythons-snapshot-shows-a-part-of-an-import.md) | issue 77 | wrong answer | fixed |
| [After going back to an older backup, resolving an id of the replaced cluster throws](resolving-after-going-back-two-restores.md) | none | wrong answer | fixed |
| [A cluster that awaits its restore says that a commit wrote nothing](resolving-before-the-restore.md) | S7 | wrong answer | fixed |
| [After a restore, resolve throws for the ids that were pending](resolving-late-ids-after-a-restore.md) | V7 | wrong answer | fixed |
| [`returning` gave a value that the record did not have after the update](returning-gives-a-default-from-before-the-update.md) | a tester | wrong answer | fixed |
| [Applications see shares while an import or a restore fills them](shares-are-shown-while-they-fill.md) | none | wrong answer | fixed |
| [Spring's health is up while the copy stands still, and down when one share is lost](spring-health-misjudges-the-view.md) | V5 V6 | wrong answer | fixed |
| [`status` names as hottest a key that nobody fights over](status-blames-a-key-that-has-one-writer.md) | none | wrong answer | fixed |
| [`status` and `/ready` see nothing when every group has lost a replica](status-misses-a-lost-replica.md) | H6 | wrong answer | fixed |
| [`status` says for ever that a group is electing, when it has no majority](status-says-that-a-stopped-group-is-electing.md) | none | wrong answer | fixed |
| [Clients of 0.5.0 keep a wrong answer until they are upgraded](the-code-of-0-5-0-keeps-three-wrong-answers.md) | issue 78 | wrong answer | open, without a test |
| [The console calls a move visible, and draws it in its old slot](the-console-undoes-a-confirmed-move.md) | T4 | wrong answer | fixed |
| [The example pages mix up the outcomes of their calls](the-example-pages-mix-up-outcomes.md) | a tester | wrong answer | fixed |
| [The HTTP feed gives two different keys the same text](the-http-feed-gives-two-keys-one-name.md) | none | wrong answer | fixed |
| [The PostgreSQL mirror begins an empty database amid the feed](the-mirror-begins-an-empty-database-amid-the-feed.md) | issue 78 | wrong answer | fixed |
| [The PostgreSQL mirror ignores a deleted yard](the-mirror-keeps-the-containers-of-a-deleted-yard.md) | none | wrong answer | fixed |
| [The PostgreSQL mirror keeps a deleted yard's container that had left its slot and come back](the-mirror-misses-a-container-that-came-back.md) | none | wrong answer | fixed |
| [After a restore, an earlier moment is shown as empty](the-past-before-a-restore-is-made-up.md) | none | wrong answer | fixed |
| [After a restore, the status counts the old cluster's age as history](the-status-counts-a-backups-age-as-history.md) | a review | wrong answer | fixed |
| [The wire format took a refusal for final, though an earlier copy may have committed](the-wire-format-misleads-about-a-refusal.md) | none | wrong answer | fixed |
| [Three of five time keepers on old disks put a commit below a confirmed one](three-old-disks-misorder-commits.md) | none | wrong answer | fixed |
| [A body that throws or waits is believed on a stale copy](throw-is-believed-on-a-stale-copy.md) | C6 | wrong answer | fixed |
| [Cluster time stands still while a side is down](time-stands-still-while-a-side-is-down.md) | none | wrong answer | fixed |
| [Two programs filled an empty map with different types of key](two-programs-give-a-map-two-types-of-key.md) | K5 | wrong answer | fixed |
| [Two tables give one field of a map two types](two-tables-give-one-field-two-types.md) | none | wrong answer | fixed |
| [TypeScript adds to a decimal in binary](typescript-adds-to-a-decimal-in-binary.md) | none | wrong answer | fixed |
| [TypeScript's guards and indexes miss an added field at its default](typescript-misses-an-added-field-at-its-default.md) | none | wrong answer | fixed |
| [TypeScript lends one entry's kind of number to another in the same transaction](typescript-mixes-up-the-numbers-of-one-transaction.md) | none | wrong answer | open |
| [TypeScript stored a float where the first entry had a decimal](typescript-stores-a-float-where-the-first-entry-has-a-decimal.md) | none | wrong answer | partly fixed |
| [Views show a later commit without an earlier one that had returned](views-against-real-time.md) | K10 P6 | wrong answer | fixed |
| [`hawser watch` drops changes for good if one changed object is in doubt](watch-drops-changes-in-doubt.md) | none | wrong answer | fixed |
| [A watcher misses the objects of a share that is opened again](watcher-misses-a-reopened-share.md) | C15 T10 | wrong answer | fixed |
| [A stranger halts a server with a certificate inside a token](a-certificate-in-a-token-halts-a-server.md) | X2 | security | fixed |
| [A clock that was set back spreads a withdrawn key to other gateways](a-clock-set-back-spreads-a-withdrawn-key-to-other-gateways.md) | none | security | fixed |
| [Without a locale, `revoke --subject jörg` succeeds and revokes nobody](a-command-without-a-locale-garbles-names.md) | none | security | fixed |
| [A gateway that is cut off together with a data group serves a revoked token](a-cut-off-gateway-serves-a-revoked-token.md) | K15 | security | partly fixed |
| [A page of another site can create consumers on an unsecured gateway](a-foreign-page-creates-consumers.md) | none | security | fixed |
| [A client that breaks the rules for ids can spoil a commit of its own identity](a-forged-attempt-under-an-honest-id.md) | K41 | security | fixed |
| [A further `revoke --all` lets revoked tokens in again](a-further-revoke-all-lets-revoked-tokens-in-again.md) | none | security | fixed |
| [A huge token in a renewal ends a server](a-huge-token-fills-the-heap.md) | X9 | security | fixed |
| [Bodies and callbacks saw the inheritable thread-locals of whoever had connected first](a-lent-thread-shows-its-starters-thread-locals.md) | none | security | fixed |
| [A gateway that is paused during a fetch brings a withdrawn key back](a-paused-fetch-revives-a-withdrawn-key.md) | none | security | fixed |
| [A reader keeps writers out by turns that prolong each other](a-reader-staggers-its-turns.md) | none | security | fixed |
| [A token without rights learns the name of every share](a-refusal-names-the-share.md) | X17 | security | fixed |
| [A replaced token key in PEM stays valid](a-replaced-key-in-pem-stays-valid.md) | X18 | security | fixed |
| [Resolving a forged id can move cluster time forward](a-resolve-fences-a-birth-in-the-future.md) | none | security | fixed |
| [A restarted gateway serves a subject that was revoked while it was down](a-restarted-gateway-serves-a-revoked-token.md) | none | security | fixed |
| [A restore forgets all revocations](a-restore-forgets-revocations.md) | K15 | security | fixed |
| [A restore serves tokens that were revoked after the backup](a-restore-serves-tokens-revoked-after-the-backup.md) | issue 61 | security | partly fixed |
| [A revocation after a lift by a fast clock is not held while the directory is down](a-revocation-after-a-fast-clocks-lift-is-not-held.md) | issue 78 | security | fixed |
| [During an upgrade, a revocation by email address exits with 0 while the user still commits](a-revocation-by-email-succeeds-while-old-gateways-serve-on.md) | issue 78 | security | fixed |
| [With full disks, `revoke` says that the gateways will record it, and a restart loses it](a-revocation-on-full-disks-is-said-to-hold-and-is-lost.md) | none | security | fixed |
| [After a rotation is rolled back, a gateway that was down accepts the withdrawn key](a-rolled-back-key-counts-at-a-gateway-that-was-down.md) | none | security | fixed |
| [The history shows a share's readers a deleted share of that name](a-shares-readers-see-an-earlier-share-of-its-name.md) | a review of the documents' caveats | security | fixed |
| [A token for several shares could fill the cluster](a-token-for-many-shares-fills-the-cluster.md) | none | security | fixed |
| [A token that may write the 256 oldest shares can fill the cluster](a-token-for-the-oldest-shares-fills-the-cluster.md) | none | security | fixed |
| [A client without TLS sends its token in the clear](a-token-is-sent-in-the-clear.md) | X20 | security | fixed |
| [A reader's turn that waits in its own share keeps the writers of another out](a-waiting-reader-keeps-writers-out.md) | none | security | fixed |
| [A withdrawn signing key counts again at a gateway that was down](a-withdrawn-key-counts-at-a-gateway-that-was-down.md) | issue 78 | security | fixed |
| [If the source of keys fails, a withdrawn key works for a day or more](a-withdrawn-key-works-for-a-day.md) | issue 61 | security | fixed |
| [By default, a writer of one share could fill the heaps](a-writer-of-one-share-can-fill-the-cluster.md) | none | security | fixed |
| [An empty first packet lets a stranger end a server, or lock everybody out](an-empty-first-packet-passes-for-a-hello.md) | X1 X3 | security | fixed |
| [A gateway without clients never reads the key set, and later accepts a withdrawn key](an-idle-gateway-misses-a-withdrawn-key.md) | none | security | fixed |
| [After the time of day steps ahead, an open session goes on with an expired token](an-open-session-outlives-its-token-after-a-clock-step.md) | none | security | fixed |
| [Another tenant's token is served](another-tenants-token-is-served.md) | issue 61 | security | fixed |
| [Empty reopens freeze a gateway's thread](empty-reopens-freeze-a-gateway.md) | X14 | security | fixed |
| [Half-sent messages make the large commits of others fail](half-sent-messages-fail-the-commits-of-others.md) | X16 K38 | security | fixed |
| [Many denials of one id freeze a group](many-denials-of-one-id.md) | X6 S5 | security | fixed |
| [A writer's choice of names makes backups fail](names-that-make-backups-fail.md) | X19 | security | fixed |
| [One key that cannot be parsed makes a gateway ignore the whole key set](one-unusable-key-freezes-the-key-set.md) | none | security | fixed |
| [The read right is enough to keep all writers out](readers-keep-writers-out.md) | X12 | security | fixed |
| [Renewals without rights hold up every hello](renewals-hold-up-hellos.md) | none | security | fixed |
| [A megabyte of requests for turns freezes a leader](requests-for-turns-freeze-a-leader.md) | X13 K39 | security | fixed |
| [A token without rights stalls every group with resolves](resolves-in-no-order-stall-every-group.md) | X5 | security | fixed |
| [Just after a split, `revoke` reports success, and the far side serves on](revoke-believes-a-deposed-leader.md) | none | security | fixed |
| [A token cannot be revoked while the directory is down, though it goes on committing](revoke-is-refused-while-the-token-commits.md) | issue 61 | security | fixed |
| [`revoke --subject ann` reports success, and ann goes on writing](revoking-a-user-name-revokes-nobody.md) | issue 61 | security | fixed |
| [Clusters that share a key take each other's tokens](trials-share-an-audience.md) | issue 61 | security | fixed |
| [Two identities can share the short owner of ids from 0.3.0](two-identities-share-a-short-owner.md) | K37 | security | fixed |
| [A burst of large fetches or finds crashes leaders](a-burst-of-lookups-crashes-the-leader.md) | none | crash | fixed |
| [Connections that were closed to make room keep their half-sent messages for a while](a-closed-connection-keeps-half-a-message.md) | none | crash | fixed |
| [One large commit crashes a gateway whose clients have opened ranges](a-commit-to-open-ranges-crashes-the-gateway.md) | none | crash | fixed |
| [A nearly full store fills its disk when it catches up](a-full-store-that-catches-up-stops-for-good.md) | a-full-store-that-catches-up-stops-for-good | crash | fixed |
| [A checkpoint that hangs lets the log fill the heap](a-hung-checkpoint-lets-the-log-fill-the-heap.md) | none | crash | fixed |
| [Reading a long list over HTTP crashes the gateway](a-long-list-over-http-crashes-the-gateway.md) | none | crash | fixed |
| [One NUL in a container's number stops the PostgreSQL mirror for good](a-nul-in-a-commit-stops-the-mirror-for-good.md) | none | crash | fixed |
| [A recovery fills the disks with history that was given up](a-recovery-fills-the-disks-with-history.md) | a-recovery-fills-the-disks-with-history | crash | fixed |
| [A replica that closes during the history's tick crashes its server](a-replica-that-closes-crashes-the-history.md) | none | crash | fixed |
| [A restart fills the disks with history that was given up](a-restart-fills-the-disks-with-history.md) | none | crash | fixed |
| [A packet in whose middle a session rests is in no account](a-resting-packet-is-in-no-account.md) | none | crash | fixed |
| [A follower with a slow disk runs out of memory](a-slow-disk-crashes-a-follower.md) | none | crash | fixed |
| [A store takes a force from its own replica, though its other groups do not fit](a-store-takes-a-force-from-its-own-replica.md) | none | crash | fixed |
| [A session keeps its last ticketed order in no account](a-ticketed-order-is-kept-for-ever.md) | none | crash | fixed |
| [All budgets at once exceed a small heap](all-budgets-at-once-exceed-a-small-heap.md) | none | crash | fixed |
| [An `onDurable` listener that throws ends the Node process](an-ondurable-listener-ends-node.md) | T7 | crash | fixed |
| [Each process that opens a share gets its own copy of the share's tail](each-opener-copies-the-tail.md) | none | crash | fixed |
| [Every start leaves 16 MB on the disk](every-start-leaves-a-segment.md) | R10 | crash | fixed |
| [Forty HTTP requests at once crash a server](forty-http-requests-crash-a-server.md) | none | crash | fixed |
| [Large commits run a small or full heap out of memory](large-commits-overrun-a-small-heap.md) | none | crash | fixed |
| [Large ranges of a crowd fill a small heap](large-ranges-of-a-crowd-fill-a-small-heap.md) | none | crash | fixed |
| [Ledgers are not counted or bounded, and kill every store](ledgers-are-not-counted.md) | K5 L4 X7 | crash | fixed |
| [Lookups beside a slow group crash the gateway](lookups-beside-a-slow-group-crash-the-gateway.md) | none | crash | fixed |
| [Many small open shares filled a gateway's heap](many-open-shares-run-a-gateway-out-of-memory.md) | none | crash | fixed |
| [Steady writes over many shares run a gateway out of memory](many-tails-fill-a-gateway.md) | none | crash | fixed |
| [Slow subscribers each pin an old copy, and kill the server](old-copies-pile-up.md) | L1 X11 | crash | fixed |
| [One commit in the HTTP feed crashes each gateway that serves it](one-commit-in-the-http-feed-crashes-each-gateway.md) | none | crash | fixed |
| [One address that leads to another cluster closes the connection for good](one-foreign-address-closes-the-connection.md) | C13 | crash | fixed |
| [One address that leads to another cluster closes the connection, in TypeScript](one-foreign-address-closes-typescript.md) | C13 | crash | fixed |
| [The open shares of many sessions are in no account](open-shares-of-many-sessions-fill-a-heap.md) | none | crash | fixed |
| [Opens are never refused, and can fill a gateway](opens-fill-a-gateway.md) | K28 | crash | fixed |
| [Many opens of a share with a large object crash the gateway](opens-of-a-large-object-crash-the-gateway.md) | none | crash | fixed |
| [A commit over many shares, in doubt, crashes the leaders of a healthy group](parking-a-wide-commit-kills-its-leaders.md) | none | crash | fixed |
| [Remembered deletes overrun a heap that is called full](remembered-deletes-overrun-a-full-heap.md) | X8 K29 | crash | fixed |
| [Logs and feed tails have no limit for the server, and one `grow` kills all stores](replicas-of-many-groups-fill-the-heap.md) | L9 H2 | crash | fixed |
| [Objects that had shrunk took twice what was counted](shrunken-objects-run-a-gateway-out-of-memory.md) | none | crash | fixed |
| [Gateways on slow links each pin an old copy in a share's leader](slow-gateways-pin-old-copies-in-a-leader.md) | none | crash | fixed |
| [The small buffers of many sessions are in no account](small-buffers-of-many-sessions.md) | none | crash | fixed |
| [Many small shares ran the stores out of memory](small-shares-run-the-stores-out-of-memory.md) | none | crash | fixed |
| [A gateway that is short of processor time grows its tails until it dies](tails-outgrow-a-busy-gateway.md) | L5 | crash | fixed |
| [The bench reads only the first page of shares](the-bench-reads-one-page-of-shares.md) | none | crash | fixed |
| [The cookbook's leader died in an outage](the-cookbooks-leader-dies-in-an-outage.md) | none | crash | fixed |
| [The directory is in no account of the heap](the-directory-is-not-counted.md) | none | crash | fixed |
| [The log that a leader keeps for a fetching follower is not counted](the-log-for-a-fetching-follower-is-not-counted.md) | none | crash | fixed |
| [The log that is kept for a fetching follower leaves no room for the next checkpoint](the-log-for-a-fetching-follower-leaves-no-room-for-a-checkpoint.md) | a test | crash | fixed |
| [An empty server takes two clusters' servers for twins](two-clusters-servers-pass-for-twins.md) | none | crash | fixed |
| [Reading records with unknown fields fills the client's heap](unknown-fields-fill-the-heap.md) | C7 L3 | crash | fixed |
| [Replies that are never read end a server](unread-replies-fill-the-heap.md) | X10 | crash | fixed |
| [A dead holder's lease does not end while busy transactions read its entry](a-busy-schedule-keeps-a-dead-holders-lease.md) | none | hang | fixed |
| [A chain over many shares froze a TypeScript process](a-chain-over-many-shares-freezes-typescript.md) | a tester | hang | fixed |
| [A checked exception in `fetchAsync` closed the connection](a-checked-exception-in-a-fetch-closes-the-connection.md) | a tester | hang | fixed |
| [A chunk of a copy counts as arrived before it has left, and commits stop on a narrow link](a-chunk-counts-as-arrived-before-it-leaves.md) | none | hang | fixed |
| [`status` never says that the cluster has settled while a stalling store rests](a-cluster-never-settles-while-a-store-rests.md) | none | hang | fixed |
| [A consumer loses its place in a long line](a-consumer-loses-its-place-in-a-long-line.md) | none | hang | fixed |
| [A burst of clients passes for a failed disk](a-crowd-of-clients-stops-the-replicas-for-good.md) | none | hang | fixed |
| [A crowd of consumers gets no page for minutes](a-crowd-of-consumers-gets-no-page.md) | none | hang | fixed |
| [A cut scatters processes over gateways that lack their shares](a-cut-scatters-processes.md) | K11 | hang | fixed |
| [A delete does nothing while its answers are cut off](a-delete-waits-for-its-answers.md) | K36 | hang | no bug |
| [A badly connected gateway confirms no write, or stops the views at the others](a-far-gateway-hangs-and-stops-views.md) | none | hang | fixed |
| [A force cannot start a group that has moved away from its founders](a-force-cannot-start-a-group-that-left-its-founders.md) | R11 | hang | fixed |
| [A force cannot start a group whose only log is a newcomer's](a-force-cannot-start-from-a-newcomer.md) | none | hang | fixed |
| [A force whose order misses a replica leaves its group stopped](a-force-that-misses-a-replica.md) | none | hang | fixed |
| [A deletion that a forced directory has lost is never finished](a-forced-directory-forgets-a-deletion.md) | none | hang | fixed |
| [A full batch drops a decided commit, and its shares stand still](a-full-batch-drops-a-decided-commit.md) | none | hang | fixed |
| [A move in a full cluster hangs, and its share cannot be deleted](a-full-cluster-cannot-delete-a-moving-share.md) | none | hang | fixed |
| [A gateway waits for ever for a share in a group that has lost all trace of it](a-gateway-waits-for-a-group-that-lost-a-share.md) | none | hang | fixed |
| [While the provider hangs, a token of an unknown key gets no answer](a-hanging-provider-leaves-unknown-keys-unanswered.md) | none | hang | fixed |
| [A request on a kept HTTP connection hangs when its token has ended](a-kept-connection-hangs-when-its-token-ends.md) | none | hang | fixed |
| [A backup of many shares cannot survive the loss of its session](a-large-backup-cannot-reconnect.md) | none | hang | fixed |
| [A large commit sets off elections](a-large-commit-sets-off-elections.md) | none | hang | fixed |
| [A large share with deletes never finishes its move](a-large-share-never-finishes-its-move.md) | K14 S8 | hang | fixed |
| [A founder that comes late to its group counts as a lost disk](a-late-founder-counts-as-a-lost-disk.md) | found while checking the fixes for K6 and R3 | hang | fixed |
| [A leader restarts itself for ever if the library's snapshot falls inside a long command](a-leader-restarts-itself-for-ever.md) | R13 | hang | fixed |
| [A leader whose large messages do not get through keeps its place](a-leader-that-cannot-replicate-keeps-its-place.md) | none | hang | fixed |
| [A leader whose link lost large packets kept the lead, and its group served nobody](a-leader-whose-link-loses-large-packets-stops-its-group.md) | none | hang | fixed |
| [A learner that is added again in the same term never catches up](a-learner-that-is-added-again-never-catches-up.md) | R12 | hang | fixed |
| [One cut and one crash during a move stop a group for ever](a-learner-with-the-best-log-stops-elections.md) | R6 | hang | fixed |
| [One remote scan with a limit of NaN stalls the whole connection](a-limit-of-nan-breaks-the-connection.md) | 51 | hang | fixed |
| [A way that gets longer leaves a view behind for good](a-longer-way-leaves-a-view-behind.md) | K11 | hang | fixed |
| [A loop of transactions hangs its process once a share is set aside](a-loop-of-refusals-hangs-node.md) | T6 | hang | fixed |
| [A store that has caught up is blamed again for the disk that it lost](a-lost-disk-is-counted-twice.md) | none | hang | fixed |
| [A share's move fills the heaps, and waits for ever](a-move-fills-the-heap.md) | K7 S4 | hang | fixed |
| [A new leader writes a checkpoint for a follower that lags by seconds](a-new-leader-writes-a-checkpoint-for-a-follower-that-lags.md) | a run on real machines | hang | fixed |
| [One packet of probes freezes a gateway's thread](a-packet-of-probes-freezes-a-gateway.md) | X15 | hang | fixed |
| [A server's pause stalls the move of a share](a-pause-stalls-a-move.md) | seed 1000700118 | hang | fixed |
| [In an unopened share, a Java body that drew a fresh key never committed](a-put-under-a-fresh-key-never-commits-unopened.md) | a tester | hang | fixed |
| [A reader of all shares changed gateways, and its view stood still for 37 s](a-reader-of-all-shares-stands-still.md) | none | hang | partly fixed |
| [A recovery during the provider's outage lets nobody in](a-recovery-loses-the-fetched-keys.md) | none | hang | fixed |
| [A replica fetches checkpoints for ever](a-replica-fetches-checkpoints-for-ever.md) | K16 | hang | fixed |
| [A restart beside a cut path stops a group, and the status gives no warning](a-restart-beside-a-cut-path.md) | none | hang | fixed |
| [A restore locks its own operator out](a-restore-locks-its-operator-out.md) | issue 78 | hang | fixed |
| [A share that has left for a group which a forced directory has lost is stuck](a-share-that-left-for-a-lost-group-is-stuck.md) | none | hang | fixed |
| [While the provider of keys is silent, one client with an unknown key locks everybody out](a-silent-key-provider-locks-out-good-tokens.md) | none | hang | fixed |
| [A stalled reader of the log hung a server, which stayed ready](a-stalled-log-reader-hangs-a-server-that-stays-ready.md) | none | hang | fixed |
| [A mirror whose machine vanishes blocks its successor](a-vanished-mirror-blocks-its-successor.md) | a tester | hang | fixed |
| [Abandoned copies fill a leader's table](abandoned-copies-fill-a-leaders-table.md) | K27, seed 1051002349 | hang | fixed |
| [One abandoned import stops feeds, lookups and exports for good](an-abandoned-import-stops-feeds-and-lookups.md) | none | hang | fixed |
| [A group that was added amid faults stays stopped, with all its replicas up](an-added-group-stays-stopped.md) | none | hang | fixed |
| [A TypeScript call waits out its deadline after a short outage of its group](an-attempt-is-not-repeated-in-typescript.md) | none | hang | fixed |
| [A null that HTTP appends makes TypeScript's `take` wait for ever](an-http-null-stops-a-queue.md) | 51 | hang | fixed |
| [An import beside others stalls for two minutes](an-import-beside-others-stalls-for-two-minutes.md) | none | hang | fixed |
| [An import that is killed at its commit leaves its new shares closed](an-import-killed-at-its-commit-leaves-its-shares-closed.md) | none | hang | fixed |
| [An import that is killed early during an upgrade leaves its shares closed](an-import-killed-early-amid-an-upgrade-stays-closed.md) | none | hang | open |
| [An old round trip makes a process wait long for a dial that is lost](an-old-round-trip-holds-up-a-dial.md) | none | hang | fixed |
| [Attempts for a lost group shut everybody out of the healthy groups](attempts-for-a-lost-group-fill-a-lane.md) | K8 | hang | fixed |
| [A body that opens and closes a share runs for ever](body-that-opens-a-share-runs-for-ever.md) | C8 | hang | fixed |
| [On busy gateways half the views fall a minute behind](busy-gateways-leave-views-behind.md) | L6 K30 | hang | fixed |
| [Some calls go on failing after an outage at full load](calls-fail-on-after-an-outage.md) | K11 | hang | fixed |
| [Calls that wait for the executor have no deadline, and an overload then commits nothing](calls-wait-for-the-executor-without-a-deadline.md) | L2 | hang | fixed |
| [`connect` waits for ever on its token function](connect-waits-for-ever-for-a-token.md) | T14 | hang | fixed |
| [`drain` and `remove` fill a heap](drain-fills-a-heap.md) | H4 | hang | fixed |
| [A server that starts while the source of its keys is down admits nobody](fetched-keys-do-not-outlast-a-restart.md) | K42 | hang | fixed |
| [Five stalls were never traced](five-stalls-were-never-traced.md) | K22 | hang | not reproduced |
| [A heap that is full for a moment kills the connection's thread, and every call hangs](full-heap-kills-the-clients-thread.md) | C3 | hang | fixed |
| [A server whose disk hangs answers no admin command](hung-disk-silences-admin.md) | H5 | hang | fixed |
| [Time keepers whose disks were full were never replaced](keepers-with-full-disks-are-never-replaced.md) | none | hang | fixed |
| [Large commits starve small ones](large-commits-starve-small-ones.md) | K23 | hang | fixed |
| [A request of the largest size ends every session that repeats it](largest-request-ends-every-session.md) | C14 T12 | hang | fixed |
| [After leaping past the start of a follower's log, a new leader asks about every entry](leaps-past-the-start-of-a-log-end-in-probes.md) | a tester | hang | fixed |
| [A long list of shares costs a slow process its session](long-reply-taken-for-silence.md) | K19 | hang | fixed |
| [Many consumers of a large object stall the feed](many-consumers-of-a-large-object-stall-the-feed.md) | none | hang | fixed |
| [Many hubs with eight pulls each never end a copy, and commits stop](many-hubs-never-end-their-copies.md) | none | hang | fixed |
| [One dead store stops a new group for ever](new-group-never-starts.md) | K6, H7 | hang | fixed |
| [Behind nginx, the HTTP feed delivers nothing](nginx-holds-back-the-http-feed.md) | a tester | hang | fixed |
| [After a fault, TypeScript clients of 0.5.0 are shut out for as long as their best gateway is away](old-typescript-clients-are-locked-out-after-a-fault.md) | issue 78 | hang | fixed |
| [An open on a link that breaks never succeeds, and outlasts its deadline](open-on-a-link-that-breaks.md) | K17 | hang | fixed |
| [Optimistic edits of a long list freeze the page](optimistic-list-edits-freeze-the-page.md) | a tester | hang | fixed |
| [Python's connection downloads its shares for ever](python-downloads-for-ever.md) | a trial | hang | fixed |
| [Python waited for good after a restore into 0.6.0](python-waits-for-good-after-a-restore-into-the-last-release.md) | none | hang | fixed |
| [Python waited for good on three refusals that would last](python-waits-for-good-on-a-lasting-refusal.md) | none | hang | fixed |
| [A watcher whose executor rejects it once is not told](rejected-watcher-is-not-told.md) | C12 | hang | fixed |
| [Repeats swamp a narrow link between servers](repeats-swamp-a-narrow-link-between-servers.md) | none | hang | fixed |
| [Revoking one's own token ends in a timeout](revoking-ones-own-token-ends-in-a-timeout.md) | none | hang | fixed |
| [The guide's `settle` spins on an interrupted thread](settle-spins-after-an-interrupt.md) | C19 | hang | fixed |
| [A process waits for minutes beside a store that it can reach](slow-search-for-a-reachable-server.md) | K9 P9 | hang | fixed |
| [With one node down, `helm upgrade` stops the last server, and the cluster stays down](the-charts-repair-job-stops-the-last-server.md) | issue 61 | hang | fixed |
| [The cookbook's billing consumer stops for good at the first lease](the-cookbooks-feed-stops-at-a-lease.md) | a tester | hang | fixed |
| [After a force, the directory's floor stays too high](the-floor-stays-too-high-after-a-force.md) | K46 | hang | fixed |
| [Opening shares with one call each costs the square of their number in TypeScript](typescript-opens-cost-their-square.md) | a tester | hang | fixed |
| [A backlog of inserts or moves in a list was refused](a-backlog-of-list-inserts-or-moves-is-refused.md) | a tester | broken promise | partly fixed |
| [A backlog of puts across groups takes a round trip each](a-backlog-of-puts-across-groups-takes-a-round-trip-each.md) | two testers | broken promise | partly fixed |
| [A backup makes the cluster refuse commits](a-backup-fills-the-cluster.md) | S6 | broken promise | fixed |
| [A new leader's first batch can lack the start of its era](a-batch-overtakes-the-start-of-its-era.md) | none | broken promise | fixed |
| [A turn that is beaten before its grant is sent waits for 0.3 s](a-beaten-turn-is-never-granted.md) | none | broken promise | fixed |
| [A body that opens a share fails if other code closes that share meanwhile](a-body-loses-the-share-that-it-opened.md) | none | broken promise | fixed |
| [A body with many fetches holds up its thread's other writes](a-body-with-many-fetches-holds-up-its-threads-writes.md) | none | broken promise | open |
| [A chain of overlapping writes never caught up after it had broken](a-broken-chain-never-catches-up.md) | none | broken promise | fixed |
| [A browser's watch and feed end for good in an outage](a-browsers-watch-ends-for-good-in-an-outage.md) | issue 77 | broken promise | fixed |
| [The drivers with a reader of all shares failed calls on fair hosts](a-busy-driver-fails-calls-on-fair-hosts.md) | none | broken promise | open, without a test |
| [A busy leader whose disk crawled kept the lead, and half a million calls failed](a-busy-leader-with-a-crawling-disk-keeps-the-lead.md) | none | broken promise | fixed |
| [A long list cannot be read over HTTP while its share is being written](a-busy-list-cannot-be-read-over-http.md) | none | broken promise | fixed |
| [A call that followed a moving pointer in an unopened share starved](a-call-that-follows-a-pointer-starves.md) | none | broken promise | fixed |
| [A client was slow to return after several power cuts](a-client-is-slow-to-return-after-three-power-cuts.md) | none | broken promise | fixed |
| [A lease that is closed during a move or a change of leader keeps its key](a-closed-lease-outlives-a-planned-change.md) | none | broken promise | fixed |
| [After a power cut, no group serves while one of the directory's stores stays dead](a-cold-start-cannot-spare-the-first-three-stores.md) | none | broken promise | open |
| [A commit of the largest size ends every session, in TypeScript](a-commit-of-the-largest-size-in-typescript.md) | T12 | broken promise | fixed |
| [A commit that is far too large for a small heap ends its connection instead of being refused](a-commit-too-large-to-arrive.md) | none | broken promise | fixed |
| [A consumer that stores its position is stuck after a restore](a-consumer-that-stores-its-position-is-stuck-after-a-restore.md) | issue 78 | broken promise | fixed |
| [Nothing holds the history back while a continuous backup copies the cluster](a-continuous-backup-has-no-consumer-while-it-copies.md) | none | broken promise | fixed |
| [A continuous backup waits for the directory at each new log](a-continuous-backup-needs-the-directory-for-each-log.md) | none | broken promise | fixed |
| [A continuous backup stops after a recovery has lost its consumer](a-continuous-backup-stops-without-its-consumer.md) | none | broken promise | fixed |
| [`backup --follow` waits in silence on a cluster without history](a-continuous-backup-waits-for-a-history-that-is-off.md) | none | broken promise | fixed |
| [A converter's record could not drop a field](a-converters-record-cannot-drop-a-field.md) | none | broken promise | fixed |
| [Restores and imports leave out leased entries](a-copy-lacks-leased-entries.md) | none | broken promise | fixed |
| [A copy that set the only field with a hidden scale was refused](a-copy-that-sets-the-only-hidden-field-is-refused.md) | none | broken promise | fixed |
| [Many large HTTP commits at once are cut off without an answer](a-crowd-of-http-uploads-is-cut-off.md) | none | broken promise | fixed |
| [A cut-off page loses its copy when one view replaces another of the same share](a-cut-off-page-loses-its-copy-on-a-change-of-view.md) | 51 | broken promise | fixed |
| [One cut path makes two servers say that they do not serve](a-cut-path-takes-gateways-out-of-service.md) | none | broken promise | fixed |
| [A call that waited for a dead group was aborted as a conflict](a-dead-group-is-reported-as-a-conflict.md) | a tester | broken promise | fixed |
| [A dead holder's lease does not end while its leader keeps changing](a-dead-holders-lease-outlives-changing-leaders.md) | K24 | broken promise | fixed |
| [In TypeScript, a dead reference hides the new share of its name](a-dead-ref-hides-the-new-share-of-its-name.md) | none | broken promise | fixed |
| [A process with a deep queue ran its bodies, and committed almost none](a-deep-queue-commits-nothing.md) | none | broken promise | fixed |
| [A blind write that the leader denied could starve](a-denied-blind-write-starves.md) | 61 | broken promise | fixed |
| [A drain during a rollout stops two of three servers](a-drain-during-a-rollout-stops-two-servers.md) | issue 78 | broken promise | fixed |
| [`drain` says that a time keeper holds nothing](a-drained-time-keeper-is-said-to-hold-nothing.md) | issue 78 | broken promise | fixed |
| [A failed open takes all shares from a process that can reach none, in TypeScript](a-failed-open-takes-all-shares-in-typescript.md) | C10 | broken promise | fixed |
| [A failover at full load fails calls](a-failover-at-full-load-fails-calls.md) | K21 | broken promise | fixed |
| [Writers on a far server hold still the views that have its group beside another](a-far-side-holds-views-still.md) | none | broken promise | fixed |
| [A few failed guards got hundreds of sound overlapping calls refused](a-few-failed-guards-get-a-backlog-refused.md) | none | broken promise | partly fixed |
| [A flood of adds to one counter, in commits over two groups, costs a group its leader](a-flood-of-adds-stalls-a-group.md) | none | broken promise | fixed |
| [A forgotten tab cannot show a presence that nests a record](a-forgotten-tab-loses-its-presence.md) | none | broken promise | fixed |
| [A drained store's old files make readers start before a hole](a-former-holder-breaks-history-and-new-consumers.md) | none | broken promise | fixed |
| [A full cluster cannot use the empty stores that it is given](a-full-cluster-cannot-use-empty-stores.md) | none | broken promise | fixed |
| [An overfull cluster refuses resolves while the outcomes expire](a-full-cluster-lets-outcomes-expire-unasked.md) | none | broken promise | fixed |
| [After a rolling restart of a full cluster, every `find` fails](a-full-cluster-loses-find-at-a-restart.md) | none | broken promise | fixed |
| [A full cluster stays full if it gets fewer new stores than it has replicas](a-full-cluster-needs-three-new-stores.md) | none | broken promise | open |
| [A backup with 4,096 revocations cannot be restored](a-full-list-of-revocations-stops-a-restore.md) | none | broken promise | fixed |
| [A gateway says that it is ready while it refuses commits for lack of stores](a-gateway-is-ready-while-it-refuses-commits.md) | the simulation | broken promise | fixed |
| [A gateway keeps the leases of deleted shares](a-gateway-keeps-the-leases-of-deleted-shares.md) | none | broken promise | fixed |
| [A gateway reorders a chain, so a backlog fails with no fault](a-gateway-reorders-a-chain-so-a-backlog-fails-with-no-fault.md) | a tester | broken promise | fixed |
| [A gateway that can accept no token counts as listening, so running holders lose their leases](a-gateway-without-keys-ends-leases.md) | none | broken promise | fixed |
| [A distant holder's grant waits for a receipt](a-grant-waits-for-a-receipt.md) | none | broken promise | fixed |
| [A list that gets appends could still not be read over HTTP](a-growing-list-still-cannot-be-read.md) | a tester | broken promise | fixed |
| [A healthy cluster did not settle](a-healthy-cluster-does-not-settle.md) | K31 | broken promise | fixed |
| [A hidden provider loses its children's state](a-hidden-provider-loses-its-childrens-state.md) | none | broken promise | fixed |
| [A hidden tab let its token expire](a-hidden-tab-lets-its-token-expire.md) | a tester | broken promise | fixed |
| [A hidden tab loses its leases](a-hidden-tab-loses-its-leases.md) | none | broken promise | fixed |
| [On a slow link, a holder's own commit ends its lease](a-holders-own-upload-ends-its-lease.md) | a tester | broken promise | fixed |
| [A process's calls on a hot share got its ordinary calls refused](a-hot-share-holds-up-ordinary-calls.md) | none | broken promise | fixed |
| [A valid `jwks-url` with `@`, `%` or `:` in its path is refused](a-jwks-url-with-an-at-sign-is-refused.md) | none | broken promise | fixed |
| [Nothing commits after a keeper has restarted beside a lost group that had two](a-keeper-restarts-beside-a-lost-group.md) | none | broken promise | fixed |
| [A lapse leaves an import's changes to shares in use without its new shares](a-lapse-leaves-an-imports-changes-without-its-new-shares.md) | none | broken promise | fixed |
| [A large import beside one writer is always refused as `TOO_SLOW`](a-large-import-beside-one-writer-is-too-slow.md) | none | broken promise | fixed |
| [A large `import --overwrite` with a few swaps under a unique index fails on every run](a-large-import-with-a-few-swaps-never-ends.md) | none | broken promise | fixed |
| [An overloaded Java process ran every body, filled its heap and collapsed](a-late-loop-is-flooded-with-runs.md) | none | broken promise | fixed |
| [A token that is renewed eight seconds late ends a Python connection for good](a-late-token-ends-pythons-connection-for-good.md) | issue 77 | broken promise | fixed |
| [A page's later write overtook its put](a-later-typescript-write-overtakes-a-put.md) | a tester | broken promise | fixed |
| [A healthy leader stops its replica when a move ends inside a long command](a-leader-stops-when-a-move-ends-inside-a-command.md) | the simulation | broken promise | fixed |
| [A move in a list overtook the call that added or moved its element](a-list-move-overtakes-its-append.md) | a tester | broken promise | fixed |
| [An HTTP listing fails with 400 when its pages meet gateways of both releases](a-listing-cannot-go-on-across-the-upgrade.md) | issue 77 | broken promise | fixed |
| [Each live query pins an old copy of every open share](a-live-query-pins-old-copies.md) | T8 | broken promise | fixed |
| [A live query that had met the wrong type of key did not run again](a-live-query-stops-after-a-wrong-key-type.md) | a tester | broken promise | fixed |
| [A long label is cut in silence, in TypeScript](a-long-label-is-cut-in-typescript.md) | none | broken promise | fixed |
| [While one group is down, outcomes fill the heaps and the healthy groups refuse writes](a-long-outage-fills-the-heaps.md) | none | broken promise | fixed |
| [A round of a hot object's queue outlasts the deadline](a-long-round-outlasts-the-deadline.md) | K20 | broken promise | open |
| [A long transaction on an unavailable share gives a false reason](a-long-transaction-on-a-lost-share.md) | T15 | broken promise | fixed |
| [A lookup within each group's limit is refused](a-lookup-within-each-groups-limit-is-refused.md) | none | broken promise | open |
| [A recovery with a loss ends the continuous backup](a-lossy-recovery-ends-the-continuous-backup.md) | none | broken promise | fixed |
| [A lost group stops the history, the past and the feeds of all other groups' shares](a-lost-group-stops-the-history-of-other-shares.md) | K27 | broken promise | open |
| [A process whose open shares are all lost cannot use healthy ones that are not open](a-lost-group-stops-work-on-unopened-shares.md) | none | broken promise | fixed |
| [An open share is missing from every snapshot of the past, if a recovery has lost its import's last note](a-lost-last-note-hides-an-open-share-from-the-past.md) | none | broken promise | fixed |
| [Measuring a slow link's round trip shrank its window](a-measurement-shrinks-a-slow-links-window.md) | none | broken promise | fixed |
| [A merge stops a continuous backup for five seconds](a-merge-stops-the-continuous-backup-for-five-seconds.md) | none | broken promise | fixed |
| [A move fails the writers of a busy share](a-move-fails-the-writers-of-a-busy-share.md) | K15 | broken promise | fixed |
| [A move that cannot fit makes the whole cluster refuse writes](a-move-makes-the-cluster-refuse-writes.md) | none | broken promise | fixed |
| [A move to another gateway threw away an answer that was on its way](a-move-throws-an-answer-away.md) | K30 | broken promise | open, without a test |
| [Against a 0.3.0 cluster, a new client blamed the address or TLS](a-new-client-does-not-name-the-old-version.md) | a tester | broken promise | fixed |
| [A consumer that is created on full disks can miss its first commits](a-new-consumer-on-full-disks-misses-its-first-commits.md) | a test | broken promise | fixed |
| [One key with a new enum constant made a whole map unusable for the old release](a-new-enum-constant-in-a-key-blocks-the-whole-map.md) | a tester | broken promise | fixed |
| [A lease whose holder dies just after the acquire lasts up to 10 s too long](a-new-lease-outlives-its-dead-holder.md) | none | broken promise | fixed |
| [New shares are placed in a group that is down](a-new-share-goes-to-a-lost-group.md) | none | broken promise | fixed |
| [A newcomer is passed during its second try](a-newcomer-is-passed-in-its-second-try.md) | none | broken promise | not reproduced |
| [A note of the library stops a feed's consumer for good](a-note-stops-a-feeds-consumer.md) | none | broken promise | fixed |
| [A `@Nullable` that is not kept at run time did not count, and the error said to add it](a-nullable-that-is-not-kept-does-not-count.md) | none | broken promise | fixed |
| [A path that lost only its large packets failed every commit of a gateway](a-path-that-loses-large-packets-fails-every-commit.md) | none | broken promise | fixed |
| [A pause of the process lets a Java write overtake an earlier, quick body](a-pause-lets-a-write-overtake-a-quick-body.md) | a tester | broken promise | fixed |
| [A process does not move for a share that it is trying to open](a-process-does-not-move-for-an-open.md) | K35 | broken promise | fixed |
| [A gateway's restart behind a proxy with an error page ends a Python connection for good](a-proxys-error-page-ends-pythons-copy-for-good.md) | issue 77 | broken promise | fixed |
| [The answer to a probe waits twice in a late lane](a-pulse-waits-twice-in-a-late-lane.md) | none | broken promise | fixed |
| [A leader put off a healthy gateway's feed until it had left the tail](a-put-off-feed-falls-off-the-tail.md) | the simulation | broken promise | fixed |
| [A Python writer starves beside two other writers of one entry](a-python-writer-starves-on-a-hot-key.md) | issue 77 | broken promise | fixed |
| [A quick call that waited for a hot key was refused as too slow](a-quick-call-that-waits-for-a-hot-key-is-refused-as-too-slow.md) | a tester | broken promise | fixed |
| [A quiet cluster refuses the recent past after a merge](a-quiet-merged-cluster-refuses-the-recent-past.md) | none | broken promise | fixed |
| [A quota's refusal over HTTP has no outcome](a-quotas-refusal-over-http-has-no-outcome.md) | a trial | broken promise | fixed |
| [A TypeScript put under a new key misses a type that the first entry has just been given](a-racing-typescript-put-misses-the-first-entrys-type.md) | a review | broken promise | fixed |
| [A fetch or a lookup of objects that are busy in two groups never ended](a-read-of-two-busy-groups-starves.md) | a review | broken promise | fixed |
| [A commit that only reads gets an earlier time than one that returned before it began](a-read-only-commit-gets-an-earlier-time.md) | a tester | broken promise | fixed |
| [A transaction that waits in two long queues, and may only read in one, can starve](a-reader-in-two-long-queues.md) | none | broken promise | fixed |
| [The history of a share with tuple keys could not be read after a lossy recovery](a-recovered-shares-history-waits-for-its-notes.md) | none | broken promise | fixed |
| [A recovery forgets a drain](a-recovery-forgets-a-drain.md) | none | broken promise | fixed |
| [A recovery that loses commits names only some of the torn ones](a-recovery-names-only-some-torn-commits.md) | two trials on real processes | broken promise | partly fixed |
| [A feed request that is refused still creates its consumer](a-refused-feed-request-creates-its-consumer.md) | none | broken promise | fixed |
| [A refused import or restore has already created the missing shares](a-refused-import-creates-shares.md) | none | broken promise | fixed |
| [After the chart's check has refused a rollback, Helm refuses every upgrade](a-refused-rollback-blocks-every-later-upgrade.md) | issue 78 | broken promise | fixed |
| [A read of an unopened share gave up at the connection's deadline](a-remote-read-ignores-a-longer-deadline.md) | a tester | broken promise | fixed |
| [The renewal of a token waits behind a large upload](a-renewal-waits-behind-an-upload.md) | a tester | broken promise | open |
| [An abort named no share and no key if its first answer was lost](a-repeated-no-names-no-key.md) | a tester | broken promise | partly fixed |
| [A planned restart aborted a long call](a-restart-aborts-a-long-call.md) | a tester | broken promise | fixed |
| [A group of three stops if one server is down and a second restarts](a-restart-beside-a-lost-server.md) | none | broken promise | fixed |
| [A restart made a share count a fifth more](a-restart-makes-a-share-larger.md) | none | broken promise | fixed |
| [Behind a load balancer, a restarted gateway got no sessions back](a-restarted-gateway-stays-empty-behind-a-balancer.md) | none | broken promise | fixed |
| [A restore's own copies fill its gateway](a-restore-fills-its-gateway.md) | none | broken promise | fixed |
| [A restore puts all large shares into one group](a-restore-lumps-the-large-shares.md) | none | broken promise | fixed |
| [A restore fails or overfills a group, because of colocations](a-restore-misplaces-colocations.md) | none | broken promise | fixed |
| [A restore sends more at once than servers with little memory take](a-restore-overruns-small-servers.md) | none | broken promise | fixed |
| [A restore puts the shares of every unique index into group 1](a-restore-puts-every-unique-index-into-group-1.md) | none | broken promise | fixed |
| [While a once-restored cluster is upgraded, no consumer and no continuous backup can be begun](a-restored-cluster-makes-no-consumer-during-its-upgrade.md) | issue 78 | broken promise | fixed |
| [A group's return makes a gateway copy shares for nobody](a-returning-group-makes-needless-copies.md) | none | broken promise | fixed |
| [A rollback to an older release's chart can stop a ready server while another is down](a-rollback-to-the-last-release-skips-the-charts-check.md) | issue 78 | broken promise | open, without a test |
| [Quick overlapping writes were refused as too slow](a-rolling-upgrade-refuses-a-few-overlapping-writes.md) | three testers | broken promise | fixed |
| [A running import lapses after its server restarts](a-running-import-lapses-after-its-server-restarts.md) | none | broken promise | fixed |
| [A second panel on an unavailable share takes the page down](a-second-panel-on-an-unavailable-share.md) | none | broken promise | fixed |
| [A seed of the simulation depended on the seeds before it](a-seed-depends-on-the-seeds-before-it.md) | K30, K32 | broken promise | fixed |
| [A server that booted before its name resolved stayed down](a-server-that-boots-before-its-name-resolves-stays-down.md) | none | broken promise | fixed |
| [A server that woke from a pause made a store's replacement exit](a-server-that-wakes-evicts-a-stores-replacement.md) | none | broken promise | fixed |
| [A share whose name begins like a made-up one hides surviving commits from consumers](a-share-is-taken-for-a-nameless-one.md) | none | broken promise | fixed |
| [After a recovery, `restore --shares` rewrites dead references](a-share-restore-after-a-recovery-rewrites-dead-references.md) | none | broken promise | fixed |
| [`restore --shares` into a healthy group fails while any other group is down](a-share-restore-needs-every-group.md) | none | broken promise | fixed |
| [A short pause of a gateway moves its idle processes](a-short-pause-moves-idle-processes.md) | T8 | broken promise | open |
| [A short, slow line lets its calls run out of time](a-short-slow-line-lets-its-calls-run-out-of-time.md) | none | broken promise | fixed |
| [After a slow spell of four seconds, a hot share stays collapsed and ordinary calls fail](a-short-stall-leaves-hot-entries-collapsed.md) | none | broken promise | fixed |
| [A stall of a second let a page's delete overtake its put](a-short-stall-lets-a-delete-overtake-its-put.md) | a tester | broken promise | fixed |
| [A server that stalls for two seconds stops a restore or an import](a-short-stall-stops-a-restore.md) | none | broken promise | fixed |
| [`status` says that all is well while a full disk leaves one second of history](a-shortened-history-goes-unreported.md) | a trial on real processes | broken promise | fixed |
| [A slow call was refused for the note on a map's keys](a-slow-call-is-refused-for-the-note-of-a-maps-key.md) | a tester | broken promise | fixed |
| [A slow call was refused though its rerun picked another entry](a-slow-call-is-refused-though-its-rerun-picks-another-entry.md) | a tester | broken promise | fixed |
| [A slow leader keeps its groups while the other stores are busier](a-slow-leader-stays-beside-busy-servers.md) | none | broken promise | fixed |
| [A slow name lookup outlasts Python's deadline](a-slow-name-lookup-outlasts-pythons-deadline.md) | issue 77 | broken promise | fixed |
| [A page that renders slowly falls behind, and its commits starve](a-slow-page-falls-behind.md) | T5 | broken promise | fixed |
| [A long slow spell has calls cut that would have met their deadlines](a-slow-spell-has-calls-cut-that-had-time.md) | none | broken promise | fixed |
| [A store that is too slow to catch up stalls some calls for a second](a-slow-store-stalls-calls.md) | none | broken promise | fixed |
| [A small HTTP page read the history again and again](a-small-http-page-rereads-the-history.md) | none | broken promise | fixed |
| [A sole server spoils its damaged folder](a-sole-server-spoils-its-damaged-folder.md) | none | broken promise | fixed |
| [A sole server stays unready after its clock has leapt](a-sole-server-stays-unready.md) | K28, seed 51004812 | broken promise | fixed |
| [A span held keys though the lambda had thrown nothing](a-span-holds-keys-though-the-lambda-threw-nothing.md) | a tester | broken promise | fixed |
| [With a spare store, one dead store stopped every group after a power cut](a-spare-store-stops-a-cold-start.md) | none | broken promise | fixed |
| [An uneven split draws clients to the side that cannot commit](a-split-draws-clients-to-the-side-that-cannot-commit.md) | none | broken promise | fixed |
| [An uneven split ends the lease of a holder behind mapped ports](a-split-ends-a-lease-behind-mapped-ports.md) | none | broken promise | fixed |
| [A split of the servers ends the lease of a holder that reaches every gateway](a-split-of-the-servers-ends-a-live-holders-lease.md) | none | broken promise | fixed |
| [A starved client sweeps its calls, and reads no frames](a-starved-client-sweeps-and-reads-nothing.md) | none | broken promise | fixed |
| [A starved cluster aborts calls as conflicts, and does not refuse them](a-starved-cluster-aborts-calls-as-conflicts.md) | a tester | broken promise | fixed |
| [Under light load a starved store kept its lead](a-starved-store-keeps-its-lead-under-light-load.md) | T2 | broken promise | fixed |
| [A stopping server logged an error for each HTTP call under way](a-stopping-server-logs-errors-for-http-calls.md) | none | broken promise | fixed |
| [A store's gateway kept whole copies that only shortcuts still held](a-store-keeps-copies-for-shortcuts.md) | none | broken promise | fixed |
| [One stray key outside an empty range made every use of the range throw](a-stray-key-shuts-an-empty-range.md) | a tester | broken promise | fixed |
| [At the onset of a crushing overload, views go stale and calls are refused for it](a-sudden-overload-makes-views-stale.md) | L6 | broken promise | fixed |
| [A table forgets pages that are in use](a-table-forgets-pages-that-are-in-use.md) | none | broken promise | fixed |
| [In TypeScript, a body cannot wait after it has written to an unopened share](a-take-beside-an-unopened-share-throws.md) | none | broken promise | fixed |
| [A backup that is terminated leaves its unfinished file](a-terminated-backup-leaves-a-file.md) | none | broken promise | fixed |
| [A transaction on many busy keys of an unopened share starved](a-transaction-loses-once-for-each-unopened-key.md) | a tester | broken promise | partly fixed |
| [A burst of TypeScript puts to an unopened share committed nothing](a-typescript-burst-to-an-unopened-share-commits-nothing.md) | a tester | broken promise | fixed |
| [A TypeScript watcher has no first call](a-typescript-watcher-has-no-first-call.md) | none | broken promise | fixed |
| [A vote goes to the gateway that the process has left](a-vote-goes-to-the-gateway-that-was-left.md) | none | broken promise | fixed |
| [A run that had waited for a thread or for the loop counted as a slow body](a-wait-for-a-thread-counts-as-a-slow-body.md) | none | broken promise | fixed |
| [A deletion that waits stops every `find` on a healthy group's index](a-waiting-delete-stops-every-find.md) | none | broken promise | fixed |
| [A TypeScript watcher hears of a closed share, just after another was deleted](a-watcher-hears-of-a-closed-share.md) | none | broken promise | fixed |
| [A number that is widened to a decimal is joined as text, in TypeScript](a-widened-number-in-typescript.md) | C16 | broken promise | fixed |
| [An unheard commit in a share that is aside expires too early](acknowledging-past-a-share-that-is-aside.md) | K44 | broken promise | fixed |
| [A lease's acquire throws in a share that is not open](acquire-does-not-wait-in-an-unopened-share.md) | none | broken promise | fixed |
| [A commit under another process's id is refused while any group is down](adoption-needs-every-group.md) | K32 | broken promise | open |
| [An interrupted import cannot finish a queue that has been appended to](an-append-keeps-an-import-from-finishing.md) | none | broken promise | fixed |
| [A TypeScript call that waits for a lost group holds up calls on healthy shares](an-append-to-a-lost-group-blocks-writes-to-healthy-shares.md) | a tester | broken promise | fixed |
| [`archive` seals a share that it can never archive](an-archive-seals-a-share-that-it-can-never-archive.md) | none | broken promise | fixed |
| [An asynchronous call ended many seconds late, behind other calls' bodies](an-async-call-outlasts-its-deadline.md) | a tester | broken promise | fixed |
| [An earlier read made TypeScript refuse a new record that had one of its values by chance](an-earlier-read-refuses-a-new-typescript-record.md) | a tester | broken promise | fixed |
| [An earlier release builds and installs a recovery of a later format](an-earlier-release-recovers-a-later-format.md) | none | broken promise | fixed |
| [An emptied server joins a recovered cluster](an-emptied-server-joins-a-recovered-cluster.md) | K10 | broken promise | fixed |
| [A token file that is being rewritten ends a session whose token is still good](an-emptied-token-file-ends-a-good-session.md) | none | broken promise | fixed |
| [An empty server joins another cluster while its seeds are down](an-empty-server-joins-a-stranger-while-its-seeds-are-down.md) | none | broken promise | fixed |
| [A server with an empty folder joins another cluster](an-empty-server-joins-another-cluster.md) | none | broken promise | fixed |
| [An endless Python deadline lasts a tenth of a second](an-endless-python-deadline-lasts-a-tenth-of-a-second.md) | issue 77 | broken promise | fixed |
| [The 413 for a body over 4 MiB is empty](an-http-413-has-no-error-text.md) | 51 | broken promise | fixed |
| [An HTTP fraction of 17 digits or more makes a `double` field unreadable](an-http-fraction-makes-a-double-field-unreadable.md) | none | broken promise | fixed |
| [`import --overwrite` never finishes if it swaps two values of a unique index](an-import-cannot-swap-unique-values.md) | none | broken promise | fixed |
| [An import that is killed after its commit during a rolling upgrade loses its new shares](an-import-killed-amid-an-upgrade-is-left-half.md) | none | broken promise | fixed |
| [An import of over 4,096 small shares fails](an-import-of-many-shares-fails.md) | none | broken promise | fixed |
| [A computed update overflows an 'integer' unnoticed](an-integer-add-overflows-unnoticed-in-typescript.md) | none | broken promise | fixed |
| [After a reconnect, a client of 0.4.0 cannot write a leased entry](an-old-client-cannot-write-a-leased-entry-after-a-reconnect.md) | a tester | broken promise | fixed |
| [An export of 0.4.0 that has a null value is refused whole](an-old-export-with-a-null-cannot-be-imported.md) | none | broken promise | fixed |
| [A holder with a client of 0.4.0 lost its lease when it changed its value](an-old-holder-loses-its-lease.md) | none | broken promise | fixed |
| [An earlier release calls a newer recovery's file damaged](an-old-release-calls-a-new-recovery-damaged.md) | a trial with mixed releases | broken promise | fixed |
| [A slow spell that was long over turned a conflict into an overload](an-old-slow-spell-hides-a-conflict.md) | none | broken promise | fixed |
| [A failed open of several shares takes the last shares from a process](an-open-of-several-takes-all-shares.md) | none | broken promise | fixed |
| [An outage of the gateways ends a live holder's lease](an-outage-ends-a-live-holders-lease.md) | none | broken promise | partly fixed |
| [An overload costs more than in 0.5.0](an-overload-costs-more-than-before.md) | K25 | broken promise | open, without a test |
| [Calls that ran out of time on an overloaded entry were aborted as conflicts](an-overloaded-entry-aborts-calls-as-conflicts.md) | a tester | broken promise | fixed |
| [An unchecked read does not wait for a doubt](an-unchecked-read-does-not-wait-for-a-doubt.md) | none | broken promise | open |
| [An undeployed web application stayed in memory](an-undeployed-application-stays-in-memory.md) | a rerun of earlier cases | broken promise | fixed |
| [An unknown call blocks its entry while another group is lost](an-unknown-call-blocks-its-entry-while-another-group-is-lost.md) | a tester | broken promise | open |
| [A presence that ran out before its page had seen it never returned](an-unseen-presence-never-returns.md) | two testers | broken promise | fixed |
| [An update of their own records made blind writers abort each other](an-update-of-an-own-record-makes-blind-writers-abort.md) | a tester | broken promise | fixed |
| [An update stored an added field at its default](an-update-stores-an-added-field-at-its-default.md) | none | broken promise | fixed |
| [A computed update threw a bare `SyntaxError`](an-update-throws-a-bare-syntax-error.md) | a tester | broken promise | fixed |
| [An update whose fetch was held up was refused](an-update-whose-fetch-is-held-up-is-refused.md) | a tester | broken promise | fixed |
| [An upgrade can fill a cluster that has very many tiny shares](an-upgrade-fills-a-cluster-of-tiny-shares.md) | none | broken promise | fixed |
| [`archive --id` with a wrong id says that the share has been archived](archive-with-a-wrong-id-says-that-it-has-archived.md) | none | broken promise | fixed |
| [Blind updates of a list of numbers conflicted, and so changed their order](blind-updates-of-a-list-conflict-and-change-order.md) | a tester | broken promise | fixed |
| [A distant process's blind updates starved beside writers that rewrite the entry](blind-updates-starve-beside-a-hot-rewriter.md) | a tester | broken promise | fixed |
| [Updates and appends that read nothing abort each other across groups](blind-writes-across-groups-abort-each-other.md) | none | broken promise | partly fixed |
| [Chromium holds back a reconnect](chromium-holds-back-a-reconnect.md) | none | broken promise | fixed |
| [Class loaders outlive a redeployment](class-loaders-outlive-a-redeployment.md) | K39 | broken promise | fixed |
| [Closing a busy connection leaves its leases](closing-a-busy-connection-leaves-its-leases.md) | a tester | broken promise | fixed |
| [Closing a long Python lease does not end it, if the program has been quiet for two minutes](closing-a-long-python-lease-does-not-end-it.md) | issue 77 | broken promise | fixed |
| [Closing a Python connection leaves its leases held](closing-a-python-connection-leaves-its-leases.md) | issue 77 | broken promise | fixed |
| [Closing a connection during a reconnect left its leases](closing-in-a-reconnect-leaves-leases.md) | a tester | broken promise | fixed |
| [`hawser colocate set` says that the shares are together while one is leaving](colocate-says-together-while-a-share-leaves.md) | issue 78 | broken promise | fixed |
| [A burst of commits took a share to ten times its quota](commits-across-groups-pass-a-quota-many-times-over.md) | none | broken promise | fixed |
| [`create` of a share that exists fails while the directory has no leader](create-needs-the-directory.md) | none | broken promise | fixed |
| [The gateway cuts off a connection's first HTTP request if its body takes over 10 s](curls-large-commit-is-cut-off-after-ten-seconds.md) | issue 77 | broken promise | fixed |
| [Deleted keys took a share sixty times past its quota](deleted-keys-pass-a-quota-and-fill-the-cluster.md) | none | broken promise | fixed |
| [Ten deletions a second prevent every backup](deletions-prevent-backups.md) | K20 | broken promise | fixed |
| [Creating or deleting one share costs as much as all shares together](each-new-share-costs-all-shares.md) | none | broken promise | fixed |
| [One failed open takes all shares from a process that can reach none](failed-open-takes-all-shares.md) | C10 | broken promise | fixed |
| [The fetching of history waits for stores that have gone](fetching-waits-for-stores-that-have-gone.md) | the simulation | broken promise | fixed |
| [`Index.findAny` did not throw on a map that was open in part](find-any-answers-from-a-partly-open-map.md) | a tester | broken promise | fixed |
| [With several groups, `find` fails while the directory is down](find-needs-the-directory.md) | none | broken promise | fixed |
| [With very many shares, one lost group stops the whole process](full-hello-and-a-lost-group.md) | C20 | broken promise | fixed |
| [The balancer adds groups after `balance off` has returned](groups-are-added-after-balance-off.md) | none | broken promise | fixed |
| [With several groups, nothing commits while half of the time keepers are away](half-of-the-stores-stop-every-group.md) | K34 | broken promise | partly fixed |
| [Every write of a Java thread waited 3 s for as long as another group was lost](healthy-java-writes-wait-beside-a-lost-group.md) | none | broken promise | fixed |
| [HTTP answers `HEAD`, a wrong method and an absolute address with 404](http-departs-from-its-standard.md) | issue 77 | broken promise | fixed |
| [HTTP refuses a commit that writes one element of a list twice](http-refuses-two-writes-of-one-element.md) | 51 | broken promise | fixed |
| [A call gets an id that has already expired, and never resolves](id-is-born-expired.md) | B1 | broken promise | fixed |
| [Consumers that only wait shut out large commits and `status`](idle-consumers-shut-out-commits-and-status.md) | none | broken promise | fixed |
| [Imports side by side fail, as their one commit stops fitting](imports-side-by-side-fail-as-their-one-commit-stops-fitting.md) | none | broken promise | fixed |
| [Each gateway fetches the key set every second, even when told to wait](key-polling-ignores-a-rate-limit.md) | issue 61 | broken promise | fixed |
| [Keystrokes that required a lease or had a guard were refused on a slow link](keystrokes-under-a-lease-are-refused-on-a-slow-link.md) | two testers | broken promise | fixed |
| [Large blind commits over HTTP conflicted with each other](large-blind-http-commits-conflict.md) | none | broken promise | fixed |
| [A large commit is sent again while it is still going up](large-commit-is-sent-again.md) | K18 | broken promise | fixed |
| [On starved cores, like writers of a hot object are served unevenly](like-writers-count-as-slow.md) | none | broken promise | fixed |
| [`locate` of an existing share failed while the directory was down](locate-needs-the-directory.md) | a tester | broken promise | fixed |
| [The history and lookups refused keys and values that can be stored](lookups-refuse-values-that-can-be-stored.md) | none | broken promise | fixed |
| [Losing two of five servers failed calls](losing-two-of-five-servers-fails-calls.md) | none | broken promise | fixed |
| [A few thousand blind puts missed their deadline](many-blind-puts-miss-their-deadline.md) | a tester | broken promise | fixed |
| [The end of many leases delayed that of one in another share](many-leases-delay-anothers-end.md) | none | broken promise | fixed |
| [Metrics and tracing wrap what an asynchronous body threw](metrics-and-tracing-wrap-what-a-body-threw.md) | none | broken promise | fixed |
| [A writer with a new connection starves on a busy object](new-connection-starves.md) | L8 K31 | broken promise | fixed |
| [No backup can be taken while one store is down](no-backup-while-one-server-is-down.md) | none | broken promise | fixed |
| [No run has carried the port on a thousand machines](no-run-has-carried-the-port-on-a-thousand-machines.md) | K29 | broken promise | open, without a test |
| [A backup with old duplicates cannot be restored into several groups](old-duplicates-stop-a-restore.md) | the eighth check | broken promise | fixed |
| [Ranks older than five minutes are cut, which starves some writers](old-ranks-are-cut.md) | K33 | broken promise | fixed |
| [A doubt on a map's first entry stopped TypeScript's puts to other keys](one-doubt-stops-typescript-puts-to-other-keys.md) | a tester | broken promise | fixed |
| [One failure of a Python program's token function ends its leases and its connection](one-failure-of-pythons-token-function-ends-its-lease.md) | issue 77 | broken promise | fixed |
| [One time key in another spelling blocked a whole map in Java](one-misspelled-time-key-blocks-the-whole-map.md) | a tester | broken promise | fixed |
| [After one read of a busy counter, its adds went one at a time](one-reader-makes-adds-go-one-at-a-time.md) | a tester | broken promise | fixed |
| [The TypeScript client tries only the gateways that it was given](only-given-gateways-in-typescript.md) | K43 | broken promise | fixed |
| [The Java client dials only the first address of a host name](only-the-first-address-of-a-name-is-dialled.md) | none | broken promise | no bug |
| [Ordinary tables that 0.4.0 imported are refused without options](ordinary-tables-now-need-options.md) | none | broken promise | fixed |
| [After a slow spell, processes are refused for minutes for their origins](origins-run-out.md) | L7 | broken promise | fixed |
| [Outcomes expire while a hung disk keeps a group down](outcomes-expire-while-a-disk-hangs.md) | none | broken promise | fixed |
| [Outcomes expire while half of the stores are away](outcomes-expire-while-half-of-the-stores-are-away.md) | a tester | broken promise | fixed |
| [Overloaded stores leave outcomes unknown](overloaded-stores-leave-outcomes-unknown.md) | K12 | broken promise | fixed |
| [Planned changes fail transactions on busy cores](planned-changes-on-busy-cores.md) | K36 | broken promise | fixed |
| [Python called a known commit unknown, and dropped its result](python-calls-a-known-commit-unknown.md) | none | broken promise | fixed |
| [Python cannot list a map whose tuples have two forms](python-cannot-list-tuples-of-two-forms.md) | none | broken promise | fixed |
| [Python 3.13 refuses the authority that the manual makes](python-refuses-the-documented-authority.md) | issue 61 | broken promise | fixed |
| [Python stays with a frozen gateway](python-stays-with-a-frozen-gateway.md) | none | broken promise | fixed |
| [A Python commit whose upload takes more than 13 s never gets through](pythons-large-commit-never-crosses-a-slow-link.md) | issue 77 | broken promise | fixed |
| [Reading a choice as its own record stopped all puts of its sealed type](reading-a-choice-as-its-record-stops-all-puts-of-its-type.md) | none | broken promise | fixed |
| [`/ready` misses a replica that is behind because of its network](ready-misses-a-late-replica.md) | K45 | broken promise | fixed |
| [`recover install` refuses a disk that has room](recover-install-refuses-a-disk-that-has-room.md) | recover-install-refuses-a-disk-that-has-room | broken promise | fixed |
| [Clients of an unreleased commit had calls refused in a rolling upgrade](refusals-in-a-rolling-upgrade.md) | K22 | broken promise | no bug |
| [Refusals go on after an outage or an overload has ended](refusals-outlast-their-cause.md) | K34, later K29 | broken promise | fixed |
| [A process that wakes is refused on old news, in TypeScript](refused-on-old-news-in-typescript.md) | K21 | broken promise | fixed |
| [The release calls itself 0.2.0, and the table of formats is wrong](release-has-the-old-number.md) | S11 | broken promise | fixed |
| [Repeats swamp a narrow path that goes through a third server](repeats-swamp-a-relayed-path.md) | none | broken promise | fixed |
| [`resolve` says unknown while the directory is down](resolve-needs-the-directory.md) | K31 | broken promise | partly fixed |
| [`returning` let a number replace a decimal](returning-lets-a-number-replace-a-decimal.md) | a tester | broken promise | fixed |
| [Scattered blind puts, and puts over hidden digits, took too many round trips](scattered-blind-puts-miss-their-deadline.md) | none | broken promise | fixed |
| [Writers who have been served pass those who still wait](served-writers-pass-those-who-wait.md) | none | broken promise | fixed |
| [With several groups, a tenant far below its tenth is refused](several-groups-refuse-a-tenant-far-below-its-tenth.md) | none | broken promise | partly fixed |
| [Many short leases make a holder of 0.4.0 lose a long one](short-leases-make-an-old-holder-lose-a-long-one.md) | none | broken promise | fixed |
| [A shortcut is left alone for seconds after an election](shortcuts-rest-after-an-election.md) | none | broken promise | fixed |
| [Slow and distant writers run out of time](slow-writers-run-out-of-time.md) | K32 | broken promise | no bug |
| [Spring's `hawser.trust` cannot name a file inside the application's jar](springs-trust-fails-inside-a-jar.md) | none | broken promise | fixed |
| [The status hid a gateway's cut paths](status-hides-a-gateways-cut-paths.md) | none | broken promise | fixed |
| [The status said that all was well while a server was stopping](status-is-well-while-a-server-shuts-down.md) | none | broken promise | fixed |
| [The status said that all was well of a disk too slow to commit on](status-is-well-with-a-slow-disk.md) | none | broken promise | fixed |
| [The status says that all is well of a disk whose syncs take 0.8 s](status-is-well-with-syncs-of-800-ms.md) | none | broken promise | fixed |
| [`status` misses a consumer that is behind in another group](status-misses-a-consumer-behind-in-another-group.md) | none | broken promise | fixed |
| [`status` names no problem while an emptied server has yet to start its replicas](status-misses-replicas-that-have-not-started.md) | none | broken promise | fixed |
| [Steady appends across groups starved a fetch of the queue](steady-appends-starve-a-fetch-of-the-queue.md) | a tester | broken promise | fixed |
| [On busy hosts the port falls into an abort storm](the-abort-storm.md) | K23 | broken promise | partly fixed |
| [The chart gives its servers no zones, and more history than their volumes hold](the-chart-gives-no-zones-and-too-much-history.md) | issue 78 | broken promise | fixed |
| [The chart lets an upgrade stop a cluster that has one cut path](the-charts-rollout-stops-a-cluster-with-one-cut-path.md) | issue 78 | broken promise | fixed |
| ["Pull the cable" does not always cut the console off](the-consoles-cable-misses-the-session.md) | none | broken promise | fixed |
| [The example pages hide or keep their news](the-example-pages-hide-or-keep-their-news.md) | none | broken promise | fixed |
| [The two example pages mislead in small ways](the-example-pages-mislead.md) | K40, K41 | broken promise | fixed |
| [The heap grew by 14% in a soak](the-heap-grew-in-a-soak.md) | K38 | broken promise | not reproduced |
| [The last of several overlapping writes is refused in an outage that the others sit out](the-last-write-is-refused-in-an-outage.md) | a tester | broken promise | fixed |
| [The console's map jumps during a drag](the-map-jumps-during-a-drag.md) | none | broken promise | fixed |
| [Beside servers of 0.5.0, the library refused a large delete](the-new-library-refuses-a-large-delete-until-the-switch.md) | none | broken promise | fixed |
| [The npm package's types do not compile without `skipLibCheck`](the-npm-types-do-not-compile.md) | none | broken promise | fixed |
| [The Spring example answers `If-Match: *` with 412 for a slot that is taken](the-spring-example-refuses-if-match-star.md) | issue 78 | broken promise | fixed |
| [The steps of the upgrade fail for a cluster whose machines have changed](the-upgrade-forgets-how-a-cluster-grew.md) | none | broken promise | fixed |
| [The window for large commits refuses a light load between distant servers](the-window-for-large-commits-refuses-a-light-load.md) | none | broken promise | fixed |
| [A waiting turn is passed too often, for want of a frame](turn-waits-for-a-frame.md) | K22 K23 | broken promise | fixed |
| [Turns lose their place, and a long body its session, in TypeScript](turns-and-gateways-in-typescript.md) | K43 | broken promise | fixed |
| [Moves double a long turn, and those who wait behind it do not follow the share](turns-do-not-follow-a-move.md) | none | broken promise | fixed |
| [Two continuous backups with the same path share one consumer](two-backups-with-one-path-share-a-consumer.md) | two-backups-with-one-path-share-a-consumer | broken promise | fixed |
| [Two short pauses marked a server's sound paths as bad for a minute](two-short-pauses-mark-sound-paths-as-bad.md) | none | broken promise | fixed |
| [Two unique indexes can make it impossible to create their shares](two-unique-indexes-forbid-new-shares.md) | none | broken promise | fixed |
| [After a failover, typed text ends as an earlier keystroke](typed-text-ends-as-an-earlier-keystroke.md) | a tester | broken promise | fixed |
| [TypeScript throws a RangeError for a dead reference that was imported or restored](typescript-cannot-follow-a-marked-reference.md) | none | broken promise | fixed |
| [TypeScript's `findAny` walks through every match](typescript-findany-walks-every-match.md) | a tester | broken promise | fixed |
| [TypeScript turns Java's set into a list](typescript-turns-a-java-set-into-a-list.md) | none | broken promise | fixed |
| [Without a shape, TypeScript refuses some programs of one version](typescript-without-a-shape-refuses-one-version.md) | K33 | broken promise | fixed |
| [Inserts each after the one before formed no chain, so typing into a list was refused](typing-into-a-list-is-refused-on-a-slow-link.md) | none | broken promise | fixed |
| [A call ends as unknown with most of its deadline left, in TypeScript](unknown-before-the-deadline-in-typescript.md) | K12 | broken promise | fixed |
| [A call ends as unknown with most of its deadline left](unknown-before-the-deadline.md) | K12 | broken promise | fixed |
| [Updates of different fields waited for each other until most were refused](updates-of-different-fields-queue-up-in-typescript.md) | a tester | broken promise | fixed |
| [Calls that await a change count as an overload](waiting-calls-count-as-an-overload.md) | none | broken promise | fixed |
| [The steps for adding a server do not wait for it to join](waiting-for-a-server-that-has-not-joined.md) | none | broken promise | fixed |
| [After widening to `BigDecimal`, old programs read nothing](widened-number-cannot-be-read.md) | C16 | broken promise | fixed |
| [A process that wakes is refused on old news](woken-process-is-refused-on-old-news.md) | K21 | broken promise | fixed |
