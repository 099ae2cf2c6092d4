# What the first testers of 0.7.0 found, and what they left

Three testers tried 0.6.0, and five more tried the first fixes. All ran the real programs as separate processes, on one busy machine of 32 cores. Each find has its page in [the bugs](../../bugs/README.md).

| Part | Code | Finds |
|---|---|---|
| The servers' core | 0.6.0 | 2, and no loss in about 255,000 checked commits |
| The clients | 0.6.0 | 5 |
| The operator's tools | 0.6.0 | 5 |
| Imports | the fixes | 4 |
| Calls and their order | the fixes | 13 |
| HTTP and Python | the fixes | 5 |
| The upgrade, times and twins | the fixes | 4 |
| Memory and the status | the fixes | 4 |

So the fixes gave 30 of the 42 finds. The fixes for those 30 have had no tester yet.

Rolling upgrades from 0.6.0 lost none of 174,000 commits. Two light runs of 8,490 and 4,252 calls failed none. One run on saturated cores failed 13, and its control failed calls too.

## Speed, old against new

The two builds ran alternately on a host that others were using. Its cores waited 509, 475 and 0 s in the old runs, and 574, 315 and 146 s in the new ones. The new build had the first fixes only.

| Workload | 0.6.0 | The fixes |
|---|---|---|
| `moves`, commits a second | 56,854, 91,370 and 125,594 | 71,010, 60,455 and 89,181 |
| A quarter of `peak`, worst p99 | 5,439, 7,602 and 30 ms | unbounded, 991 and 44 ms |
| Its unfinished calls | 0, 2 and 0 | 391, 0 and 0 |

No run gave a wrong answer. The median of `moves` is 0.78 of the old one, but it lies inside the old range. So this neither shows nor rules out a slowdown, and it must be repeated on a quiet host.

## Leads

These were seen once or only read, and none has been isolated. Some may have gone with the later fixes.

### Possible losses and wrong answers

- A converter that returns a cached instance shares one origin among reads in `ReadRecords`, and could misplace unknown fields. **Real, and [fixed](../../bugs/a-converters-constant-carries-unknown-fields.md).**
- Python takes a tuple key with other types of parts, and `Map.items` then raises for the whole map. Its `{"$record": {"a": 1}}` comes back as `{"a": 1}`. **The first was real, and is [fixed](../../bugs/python-cannot-list-tuples-of-two-forms.md).** The second is no bug, as both spell one stored record, and `$record` stays where it is needed.
- In TypeScript, adding 0.2 to the decimal 0.10 through the shape `'number'` stores 0.30000000000000004, as in 0.6.0. **Real, and [fixed](../../bugs/typescript-adds-to-a-decimal-in-binary.md).**
- A watch that began before the switch to version 12 knows no cluster for up to 120 s, so a restore in that time could take its view backwards. So could a restore behind a proxy that drops `Hawser-Request`. **Real in part, and [fixed](../../bugs/python-slips-into-a-cluster-that-was-not-named.md).**
- An import with more shares than a batch writes its last notes in several commits, and a restore may fall between them. **It can, and nothing is lost or wrong.** Every share is whole by then. Some are restored open and the rest closed, where they never lapse, and a second run opens those and revives nothing. `ImporterTest.aBackupFromBetweenTheLastNotes…` shows it.
- `COPY (select row_to_json(t) …) TO` doubles backslashes, and the file is still valid JSON. PostgreSQL's `9.999999999999999e+22` makes a column of floats text. **Both were real, and are fixed:** [the backslashes](../../bugs/an-import-doubles-the-backslashes-of-copied-json.md) and [the floats](../../bugs/a-column-of-large-floats-imports-as-text.md).
- TypeScript of 0.5.0 reorders overlapping writes of one entry. Not tried: that order is kept by the client, so only its upgrade can help.

### Servers

- A commit of 10 MB over 40 Mbit/s was sent two or three times, and one of 20 MB kept a view still for 29 s. **No needless repeat was found.** On real servers a gateway sent twice the commit's size, but a trace showed one attempt, and the rest fits the frame to the writer. A third copy came only in runs with a change of leader.
  We first blamed a poll that overtakes the vote, and waiting for three polls changed nothing. With all links at 40 Mbit/s, 20 MB took 27 to 30 s. Twenty of those are its five transfers in a row: to the leader, to two followers, back to the gateway, and to the process.
- On a path that loses large packets, both ends stay far behind in each other's groups. About 30 calls of 0.6.0's clients were refused on such a path.
- With a round trip of 400 ms between servers, one dead follower had 8 calls refused.
- A firewall that blocks only new connections leaves the heartbeats sound.
- Both twins may exit, as any one server's verdict is final. That did not happen in 20 tries.
- A reader that opens 30,000 small shares on a server with both roles may make the cluster full.
- A sample from an admin's write lifts a share's default limit until the next sample. From 45% on, [the limit of the identity](../../bugs/a-token-for-many-shares-fills-the-cluster.md) now holds besides, which no other writer lifts.
- `Server.holdsUpLedGroups` excuses a slow disk if the server leads any group.
- A server that gets SIGTERM under HTTP load logs `rejectedExecution` errors.

### Clients and tools

- `tx.unchecked()` seemed to let an outage escape from a transaction's body.
- One overlapping write in TypeScript was refused as `TOO_SLOW` after 27 ms, while a store was dead.
- For 2 s after a token expires, a request on a kept connection hangs for 10 s and gets 503.
- After a restore into 0.6.0, a Python connection that knows its cluster may take each answer for a proxy's.
- `revoke` of the operator's own token takes effect, but exits with 1.
- A consumer that was made in a lost site's last two seconds is not restored. Its stored position is then refused, but without the position at which the new history begins.
- A backup with 4,096 revocations may not restore without `--keep-tokens`.
- `recover install` moves the fetched keys away, so a recovery during the provider's outage lets nobody in.
- A backup of 0.6.0 with many small shares may not fit into new servers of the same size. A share now counts [1 KB more than there, and not 2.7](../../bugs/an-upgrade-fills-a-cluster-of-tiny-shares.md).

## Not tried

No tester tried the fixes with Kotlin, React's hooks, the Spring starter, a real `EventSource`, a secured upgrade under load, keepers with full disks, two frozen gateways of five, copies over narrow links, or the chart with real rights. Nothing ran on real machines.
