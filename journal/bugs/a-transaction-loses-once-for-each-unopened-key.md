# A transaction on many busy keys of an unopened share starved

Reports: a tester. Harm: broken promise. State: partly fixed.

**Found by** the tester of the clients.

**For users.** A transaction that reads hundreds of busy keys of an unopened share, one by one, can be aborted as a conflict on a slow link or a busy machine, so read them with `getAll`.

**How it showed.** A transaction read 200 keys of an unopened share, each of which was written once a second. In both clients it was aborted as `CONFLICT` after 10 s.

**Cause.** A run ends at its first stale fetch, and its turn claims only the keys up to that one. The next run fetched those again one by one. Its snapshot was then old, so it lost on one of the next few keys.

**Fix.** Once a run asks for an object that the last one has read, it asks for the others too, 256 at a time. It waits for none of them until it reads it. So it reaches new keys with a young snapshot, and gets much further.

Going on after a stale fetch would show a body two moments. Claiming the whole map would hold up writers of keys that the transaction never reads.

**Cost.** A run that reads other keys than the last may fetch up to 256 objects in vain. Keys that change within every round trip still take a run each, though a run now takes a few round trips in all.

**The second cause.** A run kept its turn while it went on to new keys, where the turn does not help. In Java each such loss also doubled the lease. So the known keys' writers waited, the keys then had to rest for twice as long, and three fifths of the call's time went to rests.

**A second fix, undone.** After a run with a turn has ended at a stale key that the turn did not claim, the next turn is given back after about two round trips. By then the known keys have been fetched. Any other loss is followed by a whole turn, as before. Both clients did this.

We first only asked for a short lease. The calls committed, but writers then waited for up to 6.7 s. The leader adds to a lease what turns have lately taken, which it had learnt from this call, and by our reading it rests no key from a request for so short a lease. TypeScript's leases had always been that short.

These are single seeds of the Java client in the simulation, with each key written once a second.

| Keys; round trip, ms | The call, s: before; after | A writer's longest wait, ms: before; after |
|---|---|---|
| 150; 2 | 1.1; 0.6 | 326; 123 |
| 150; 12 | 6.3; 2.4 | 279; 54 |
| 150; 24 | Aborted; 4.9 | 365; 91 |
| 150; 40 | Aborted; 9.7 | 466; 138 |
| 200; 24 | Aborted; 8.8 | 311; 90 |
| 333; 12 | Aborted; 4.9 | 551; 133 |
| 500; 6 | Aborted; 4.6 | 126; 43 |

It made [a call that follows a pointer starve](a-call-that-follows-a-pointer-starves.md), which is worse. The code is in [a patch](a-transaction-loses-once-for-each-unopened-key.patch).

**Test.** `LosingOnARemoteShareTest.itCommitsThoughEachOfItsManyKeysIsWrittenEverySecond`, and "a run that follows a loss fetches the keys of the last one together" in `remote.test.ts`. Both failed before the fix. `alsoIfFetchingThemOneByOneTakesAThirdOfItsDeadline` is expected to fail.

**What is left.** Such a call still needs a dozen runs or more. In the tester's case, where all six calls had starved, five committed on three cores, and two when other clusters shared those cores. Claiming the whole map after several losses has not been tried.
