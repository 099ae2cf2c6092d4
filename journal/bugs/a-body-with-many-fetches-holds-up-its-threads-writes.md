# A body with many fetches holds up its thread's other writes

Reports: none. Harm: broken promise. State: open.

**Found by** a tester of the [wait for earlier runs](a-rolling-upgrade-refuses-a-few-overlapping-writes.md).

**For users.** While an asynchronous Java call fetches many keys of an unopened share one by one, the writes that its thread starts later wait for it, for up to half of their deadline. Read the keys with `getAll`, or start that call on another thread.

**How it showed.** A body fetched 80 keys in turn at a round trip of 40 ms. Puts of other entries that its thread started meanwhile waited for up to 5 s. Release 0.6.0 let them pass after about 250 ms.

**Cause.** What a call writes is unknown until its body has ended, so later writes wait for it. They pass a slow body, but fetches do not count as a body's time. That was done on purpose, since a call that is passed is refused if it then writes the same entry.

**What is left.** Nothing is lost, and the later writes still commit. Counting the fetches after the first few as the body's time would end the wait, but would refuse such a call on a slow link when a later one writes its entry. It has not been tried.

**Test.** `BacklogsBesideOthersTest.norDoesABodyThatFetchesManyKeysOneByOne` is expected to fail.
