# Where the manual takes back part of a promise

The manual of 0.4.0 limited its promises in 42 places. A limit is a bug if it loses data, misleads or leaks with the default settings. One that costs only time, or ends in a true refusal, may still break a promise, and then has a page too. The verdicts are for 0.5.0. They come from reading the code and the pages, and only the three new bugs, which are in bold, were run. Rows up to 79 are those of [the promises](../../../docs/promises.md).

| Row | The limit in 0.4.0 | Does it lose, mislead or leak today? | Pages |
|---|---|---|---|
| 2 to 5 | An unnoticed rollback of most volumes loses commits, and old bookmarks are trusted | It loses, if no witness is in reach. No fix is possible | [a-rollback-without-a-witness](../../bugs/a-rollback-without-a-witness.md), [witnesses-miss-what-they-could-know](../../bugs/witnesses-miss-what-they-could-know.md) |
| 2, 7 | Damage to the last second's writes passes for a torn write. A server that has left counts among the voters that an absent one remembers | The first loses only if most replicas crash and are damaged at once, which row 7 does not cover. With one replica that is one disk. The second needs a former voter's volume to be rolled back unnoticed, since an empty or copied folder has no vote, so it is the case above | [a-log-that-has-lost-its-end](../../bugs/a-log-that-has-lost-its-end.md), [former-voters-revive-a-group](../../bugs/former-voters-revive-a-group.md) |
| 4 | A copied folder may go unnoticed, and the directory can make two histories | It is the first case again. The first contact with a newer server stops it | [a-rollback-without-a-witness](../../bugs/a-rollback-without-a-witness.md), [two-histories-of-the-directory-mix](../../bugs/two-histories-of-the-directory-mix.md) |
| 3, 40, 42 | A second crash or a cold start waits for all servers, or for a recovery | No. The group stays stopped, and `status` says why | |
| 9 | A body may read an old snapshot | No. Neither its result nor its exception is given until its reads are found current | [throw-is-believed-on-a-stale-copy](../../bugs/throw-is-believed-on-a-stale-copy.md) |
| 20 | A call may end 2 s late, and a download stops the deadline | No | |
| 22, 53 | Writers of a hot object run out of time | No. They write nothing | [a-long-round-outlasts-the-deadline](../../bugs/a-long-round-outlasts-the-deadline.md) |
| 24, 25 | An id can resolve as expired, and one that only read as nothing written | No. Neither answer is false | [outcomes-expire-while-a-disk-hangs](../../bugs/outcomes-expire-while-a-disk-hangs.md) |
| 25, 27 | Ids need every group, and sometimes the directory | No. The answer is unknown, or a refusal | [adoption-needs-every-group](../../bugs/adoption-needs-every-group.md), [resolve-needs-the-directory](../../bugs/resolve-needs-the-directory.md) |
| 27 | No id is made after four minutes without news | No. It throws | |
| 31 | Objects in doubt and lost shares cannot be read | No. The read throws | |
| 33 | A commit that was sent ends as unknown | No | |
| 35, 41 | Nothing commits without half of the stores, and a slow commit makes its group count as lost | No. Calls are refused | [half-of-the-stores-stop-every-group](../../bugs/half-of-the-stores-stop-every-group.md), [large-commits-starve-small-ones](../../bugs/large-commits-starve-small-ones.md) |
| 36 | A watcher may get only the net change | No. That change is right | |
| 41 | A change of gateway or leader fails calls | No. Their outcomes are true | [a-move-throws-an-answer-away](../../bugs/a-move-throws-an-answer-away.md), [a-failover-at-full-load-fails-calls](../../bugs/a-failover-at-full-load-fails-calls.md) |
| 42, 55 | Failures outlast an outage or an overload | No. Likewise | [calls-fail-on-after-an-outage](../../bugs/calls-fail-on-after-an-outage.md), [refusals-outlast-their-cause](../../bugs/refusals-outlast-their-cause.md), [overloaded-stores-leave-outcomes-unknown](../../bugs/overloaded-stores-leave-outcomes-unknown.md) |
| 39, 42 | An open waits after 256 broken copies | No | [abandoned-copies-fill-a-leaders-table](../../bugs/abandoned-copies-fill-a-leaders-table.md) |
| 43 | Clocks stamp commits, and end tokens | A wrong clock misled reads of the past and restores, and the pages say what is left. A slow clock still accepts a token for longer, as any check of an expiry does | [one-early-stamp-changes-every-moment-since](../../bugs/one-early-stamp-changes-every-moment-since.md), [a-fast-gateway-clock-makes-a-restore-lack-commits](../../bugs/a-fast-gateway-clock-makes-a-restore-lack-commits.md), [an-open-session-outlives-its-token-after-a-clock-step](../../bugs/an-open-session-outlives-its-token-after-a-clock-step.md) |
| 44 | Planned changes need spare cores and every leader | No. They wait, or calls are refused | [planned-changes-on-busy-cores](../../bugs/planned-changes-on-busy-cores.md) |
| 45, 46 | An order that ended as unavailable may take effect | It lost a share that HTTP had created since, which is fixed | [a-late-delete-strikes-a-share-that-http-created](../../bugs/a-late-delete-strikes-a-share-that-http-created.md), [late-orders](../../bugs/late-orders.md) |
| 49 | Two servers with one id are noticed only by a third | No. The logs count one run of a server | [a-process-does-not-move-for-an-open](../../bugs/a-process-does-not-move-for-an-open.md), [a-replaced-run-wakes-and-counts](../../bugs/a-replaced-run-wakes-and-counts.md) |
| 50 | An empty server joins any cluster that greets it | **It joined the wrong cluster, which is now fixed** unless all its seeds are empty too | [an-empty-server-joins-a-stranger-while-its-seeds-are-down](../../bugs/an-empty-server-joins-a-stranger-while-its-seeds-are-down.md) |
| 51 | A backup may not fit, and lacks outcomes and revocations | It leaked by forgetting revocations, which is fixed | [a-restore-forgets-revocations](../../bugs/a-restore-forgets-revocations.md), [a-restore-lumps-the-large-shares](../../bugs/a-restore-lumps-the-large-shares.md) |
| 52 | A lone server said that it was not ready | No longer | [a-sole-server-stays-unready](../../bugs/a-sole-server-stays-unready.md) |
| 54 | A slow store slows the writers | No | [a-slow-store-stalls-calls](../../bugs/a-slow-store-stalls-calls.md) |
| 58 | The whole load missed its target | No | [a-long-round-outlasts-the-deadline](../../bugs/a-long-round-outlasts-the-deadline.md) |
| 59 | Rebuilt records, and a put over HTTP, lose unknown fields | All three lose. **The put over HTTP had no page, and is open** | [a-move-in-two-transactions-loses-unknown-fields](../../bugs/a-move-in-two-transactions-loses-unknown-fields.md), [a-typescript-copy-lacks-unknown-fields](../../bugs/a-typescript-copy-lacks-unknown-fields.md), [an-http-put-drops-unknown-fields](../../bugs/an-http-put-drops-unknown-fields.md) |
| 61, 63 | There are no quotas, no revoking of certificates, no encryption of backups and no login for the monitor | No. Backups and sealed files are private to their user, and the monitor is off | [large-commits-starve-small-ones](../../bugs/large-commits-starve-small-ones.md) |
| 66 | An `open` drops ranges, and does not tell watchers | **It left a container twice in a watcher's copy, which is now fixed** | [a-watcher-keeps-the-keys-of-a-dropped-range](../../bugs/a-watcher-keeps-the-keys-of-a-dropped-range.md) |
| 69 | A unique index holds only once it has answered, and earlier duplicates stay | No. The admin command answers that the index is being built, and `hawser index create` waits and names duplicates | |
| 70 | The end of a lease deletes whatever is under its key | It lost, which is fixed | [the-end-of-a-lease-deletes-anothers-value](../../bugs/the-end-of-a-lease-deletes-anothers-value.md), [a-put-of-the-same-value-is-deleted-with-the-lease](../../bugs/a-put-of-the-same-value-is-deleted-with-the-lease.md) |
| 71 | A lost consumer starts anew, a time is not checked, and a pipe loses lines | It misleads in the narrow cases that the first two pages leave | [a-lost-consumer-starts-anew](../../bugs/a-lost-consumer-starts-anew.md), [a-bare-time-outlives-a-rollback](../../bugs/a-bare-time-outlives-a-rollback.md), [changes-skips-what-a-pipe-took](../../bugs/changes-skips-what-a-pipe-took.md) |
| 71 | A full or replaced disk shortens the history | It lost unread history. The pages have the fixes | [a-full-disk-drops-unread-history](../../bugs/a-full-disk-drops-unread-history.md), [disks-that-fill-in-turn-drop-unread-history](../../bugs/disks-that-fill-in-turn-drop-unread-history.md), [remove-waits-only-for-the-leaders-history](../../bugs/remove-waits-only-for-the-leaders-history.md) |
| 72 | A deleted share has no past, and a time of day may include commits that were under way | No. The first throws. A commit may take effect at any moment of its call, so one that had begun may be in that moment, if it is whole | [a-commit-across-groups-is-dated-after-an-outage](../../bugs/a-commit-across-groups-is-dated-after-an-outage.md) |
| 73 | Indexes and empty shares go by when the backup saw them | It misled, which is fixed | [a-restored-moment-lacks-its-unique-index](../../bugs/a-restored-moment-lacks-its-unique-index.md) |
| 74 | Upgrades roll only from one release to the next | No. Others are refused | [a-new-client-does-not-name-the-old-version](../../bugs/a-new-client-does-not-name-the-old-version.md) |
| 75 | A part of an import can be seen, and a second run brings back what was deleted | No. Each step leaves sound collections, and each run leaves the file's data, as the row says | [an-interrupted-import-corrupts-a-list](../../bugs/an-interrupted-import-corrupts-a-list.md), [an-import-fills-a-queue-out-of-order](../../bugs/an-import-fills-a-queue-out-of-order.md) |
| 79 | A gateway that is cut off misses a revocation | It leaks if a data group is cut off with it, and `revoke` then fails | [a-cut-off-gateway-serves-a-revoked-token](../../bugs/a-cut-off-gateway-serves-a-revoked-token.md) |
| Types | An empty map has no type of key, and a blind update checks no type | It misled. The pages have the fixes | [two-programs-give-a-map-two-types-of-key](../../bugs/two-programs-give-a-map-two-types-of-key.md), [a-write-to-an-unopened-share-loses-digits](../../bugs/a-write-to-an-unopened-share-loses-digits.md) |
| HTTP | Two pages may be of different moments | No. They are two requests, and each answer is true | [an-http-page-is-of-two-moments-beside-a-doubt](../../bugs/an-http-page-is-of-two-moments-beside-a-doubt.md) |
| Helm | The chart gives no zones, and may roll beside a server that is down | No. Its three servers are spread over the zones, and such a rollout costs time. With more servers, a zone's loss can stop a group. It has still not run on Kubernetes | |
| Recovery | The report names only some torn commits, and a group that was not sealed may go on | No. It closes every share that may be torn, and goes on only with `--accept-data-loss` | [a-recovery-names-only-some-torn-commits](../../bugs/a-recovery-names-only-some-torn-commits.md) |

## What is kept for earlier releases

Nothing is kept only so that old programs run, and no API is deprecated. The clients' protocol and the cluster's format both begin at the newest version of the release before, which a rolling upgrade needs.

| Code | The stored data that needs it |
|---|---|
| Both `PastForces` | Every log of format 5, forced or not: it begins each era with a command that only they replay. `SavedFoldersTest` also opens a folder that was forced |
| `PastBalancing` and `Layout.balancing` | The directory's logs of formats 5 and 6. Whether the planner's order moved a share depends on that flag |
| The plain value before a record's fields, in `ObjectMapper`, `UpdateGuard` and `objects.ts` | Objects that 0.2.0 wrote. Its backups are restored byte for byte, so any cluster may hold one |
| Owners of 31 bits, in `Identity.owns` | The ids and outcomes in folders of 0.3.0. [They count only in ids from before the upgrade](../../bugs/two-identities-share-a-short-owner.md) |
| `LoggedAttempts`, and the early ends of directories and checkpoints | Folders of formats 5 to 8 |
