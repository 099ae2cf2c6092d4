# A reader keeps writers out by turns that prolong each other

Reports: none. Harm: security. State: fixed.

**Found by** a tester of the earlier fixes.

**How it showed.** An identity that may write one share and read another asked for a turn on each writer's key, and on the keys of the writers before it. Its turns let the writers through one by one. With 8 writers calls ran past their deadline of 10 s, and with 14 one took 18 s.

**Cause.** [Each write](a-reader-in-two-long-queues.md) to what a waiting turn may only read restarted its 3 s, without end. That took the time of older work's writes not to be the identity's doing. But its other turns may be holding that work up.

**Fix.** Writes can prolong the wait to 8 s in all, which is 16 of a reader's turns. Turns that are asked for later cannot pass a writer who has waited, so its wait no longer grows with the number of writers.
A gateway cannot tell this attack from an honest queue, in which readers' turns also wait in their own share and a rival's write gets through now and then. So the limit was chosen by measuring those queues.

| On a real server, in 60 s, with bodies of 100 ms | No limit | 8 s | 6 s |
|---|---|---|---|
| 25 readers and 25 rivals: the readers' commits, those of the unluckiest, and failed calls | 219, 7, 15 | 224, 5, 11 | 161, 4, 62 |
| 40 readers and 2 rivals: the same | 198, 3, 122 | 237, 4, 90 | 152, 2, 161 |

Each is one run, on busy cores.

**Cost.** A hostile reader can still make a commit wait for 8 s. By reading, the one turn that has its identity's old rank can add 3.5 s to that, about once a minute on each gateway.
An honest transaction that reads a busy object which it may only read, writes another, and waits over 8 s, again keeps only one side. It then depends on the line for the old rank, however long its deadline is. No format changes.

**Test.** `TurnTakingTest.writesDoNotLetAReadersTurnKeepAllItsClaimsUntilTheWritersDeadline`. With the tester's script no call fails now. The longest took 8.1 s with 14 writers, and 8.0 s in four waves against 8.

**Review.** A tester ran the first cases again on a real server: 8 writers in one wave and in four, and 14 writers. No call failed, and the longest took 8.1 s. The honest queues and the turn with the old rank were not tried.
