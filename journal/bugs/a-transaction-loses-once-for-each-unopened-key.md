# A transaction on many busy keys of an unopened share starved

Reports: a tester. Harm: broken promise. State: partly fixed.

**Found by** the tester of the clients.

**For users.** A transaction that reads hundreds of busy keys of an unopened share, one by one, can be aborted as a conflict on a slow link or a busy machine, so read them with `getAll`.

**How it showed.** A transaction read 200 keys of an unopened share, each of which was written once a second. In both clients it was aborted as `CONFLICT` after 10 s.

**Cause.** A run ends at its first stale fetch, and its turn claims only the keys up to that one. The next run fetched those again one by one. Its snapshot was then old, so it lost on one of the next few keys.

**Fix.** Once a run asks for an object that the last one has read, it asks for the others too, 256 at a time. It waits for none of them until it reads it. So it reaches new keys with a young snapshot, and gets much further.

Going on after a stale fetch would show a body two moments. Claiming the whole map would hold up writers of keys that the transaction never reads.

**Cost.** A run that reads other keys than the last may fetch up to 256 objects in vain. Keys that change within every round trip still take a run each, though a run now takes a few round trips in all.

**Test.** `LosingOnARemoteShareTest.itCommitsThoughEachOfItsManyKeysIsWrittenEverySecond`, and "a run that follows a loss fetches the keys of the last one together" in `remote.test.ts`. Both failed before the fix. `alsoIfFetchingThemOneByOneTakesAThirdOfItsDeadline` is expected to fail.

**What is left.** Such a call still needs a dozen runs or more. In the tester's case, where all six calls had starved, five committed on three cores, and two when other clusters shared those cores. Claiming the whole map after several losses has not been tried.
