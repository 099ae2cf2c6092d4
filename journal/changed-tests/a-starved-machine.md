# Tests that failed on a starved machine

Each of these failed once or twice while the host withheld a third of the processor time, or while other work took more. None showed a wrong answer.

## The tap let two connections fight

The React test "while one object is in doubt" failed in two ways: the forged doubt never showed, or its forged end never did. We suspected the client of dropping a doubt, or a forged frame of racing with a real one. It was neither.

That page has two connections, the example's and the harness's. The tap passed packets only to the newest socket, and forged only there. So the older connection heard nothing, dialled again after 1.5 s, and muted the other. A quick machine ended the test before that. With a pause before the forgery, the old tap failed at 1.4, 2.8 and 3.5 s, with both of the messages that we had seen, and passed at 0, 0.7 and 2.1 s.

The tap now keeps a link for each socket, and puts each forgery just before the next frame's end in every session, also in later ones. All six pauses pass, three of them with every session ended straight after each forgery. The console's two tests of the tap had the same weakness whenever their page replaced its session.

## The changes

| Test | Its demand on the machine | Change | As strict? |
|---|---|---|---|
| `page.test.ts` | See above | None but the tap's | Yes |
| `console.test.ts`, a slot in doubt | A frame had to come before the verdict | It waits for the one slot in doubt | Yes |
| `hot-key.test.ts` | A key is hot above 20 requests a second, and the writers made 5 to 20 commits. Also, a lead or a session that moved put three writers on the leader's server, where they need no shortcut | Two sessions ask for turns at a fixed pace. Six writers stay with a server that is only a gateway, and three more begin on the stores. The waits are three minutes | Stricter after the kill, where six must use shortcuts and three did, and a writer loses its gateway. It no longer shows that writers alone make a key hot, which `HotHandoffTest` does in simulated time, for Java |
| `CrowdsTest` and `EveryRequestInACrowdTest`, over HTTP | One of a crowd had to end within the gateway's 10 s. In the failed run the server stalled, and every answer was 429 or 503 | A 504, which says that the outcome is unknown, is allowed as a 503 is. A crowd that has one of them and no success comes again, three times at most | One whole crowd must still have a success, and one with only 429 fails at once. It is looser if crowds time out often but not always. The simulation has no HTTP |
| `TortureCommandTest` | The machine had to bear 90 transactions a second on hot lists. It bore 33, so the overload lasted until the load ended, and then went in 0.4 s | `--busy-machine` lets an overload last until the load ends | That demand is now the simulation's. `BackToNormalTest` has the faults of the failed round, and allows no failed call after 5 s, where this allowed 90 s |
| `stale-copies.test.ts` | A cold server's first commit had to end within the 1.75 s for which the held process bears silence | Another commit comes first | Yes |
| `small-calls.test.ts`, one flag | Fifty woken calls had to share a snapshot. A view that stands still for a second lets only four go at once, and the failed case took 5.8 s | That is demanded of a scripted gateway, in fake time. On the real one they must all commit | Stricter, as all must be sent before any answer. It fails if `Wakeups` keeps the others asleep until the first has ended |
| `BenchCommandTest` | A cold JVM had to commit within a run of 2 s | The runs take 6 s | Yes. They check more commits, and nothing else has changed |
| `HeldCommit`, for `LeaderKilledTest` and its like | One store had to lead just one group. A cluster now counts as settled while a slow store rests, for up to ten minutes, and the other two then lead three groups and two | Before a commit is set up, such a cluster's stores are restarted, and the test waits for that spread | Yes. The fault and its checks are the same |
| `DamagedLogsTest` | Commits of 500 KB had 10 s, and all servers had to answer the first `status` | They have a minute, and it asks until all answer | Yes |
| `test_client.py` | A lease of 2 s had to be renewed, a commit made in 5 s, and a download begun in 2 s | 8, 15 and 8 s. The test still sleeps for two leases | Yes. A closed lease must go within a fifth of its time, where it had two thirds |
| `ArchiveTest` | A crane had to commit before the share was sealed | It waits for the first commit | Yes |
| `SavedFoldersTest`, `RecoveryOfSavedFoldersTest`, `PythonTest`, the TypeScript client's tests | Saved folders took 100 s on average, of 240, and a TypeScript test 77 of 120 | The limits that end a hang are 600 s, and 300 s in TypeScript | Yes |

A page's waits are now two minutes, since one took over 30 s to load. The last client of `BackupTest.aRestoreSlowsDownForServersWithLittleMemory` waits a minute for its 200,000 objects. That change, and those of `test_client.py` and `ArchiveTest`, come from reading and not from failures.

## A second reading

The reader wrote none of these changes, and agrees with the table but for two rows. `HttpCrowd` is looser: a crowd that fails nine times in ten now passes. `--busy-machine` is looser on real processes, since the simulation charges no processor time, and so cannot show an overload that feeds on that. Neither touches a check of safety.

Since that reading, `HttpCrowd` sends four crowds at most, which is stricter, and allows a 504, which is looser. The reader finds `HeldCommit`, `DamagedLogsTest`, `BackupTest` and the pages' longer waits as strict.
