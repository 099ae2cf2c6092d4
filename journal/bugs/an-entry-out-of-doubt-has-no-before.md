# An entry that comes out of doubt has no `before()`

Reports: K17. Harm: wrong answer. State: no bug.

**Found by** the judge of [the seventh](../runs/0.4.0/checking-the-promises-7.md) to the ninth check of the promises.

**How it showed.** A watcher was told of a commit whose entry had no `before()`, though the judge's model had a value there.

**Why the answer is right.** `before()` is the entry in the watcher's last snapshot, and is empty only if that snapshot had it in doubt. The watcher has then been told that the value is gone, and the change is marked with `wasInDoubt()`. Both the guide and the promises say so. A doubt that begins and ends between two calls hides nothing. If the old value were given again, a watcher that keeps a total would subtract it twice, and one that keeps the place of each container would remove it from where it has since moved.

**Where the judge errs.** It allows this only for a late commit. But a commit on several groups can be in doubt in one share and on time in another, and is then not late. It should allow it for exactly those keys that the watcher's previous snapshot had in doubt.

**Test.** `WatchingDoubtsTest`, and the simulation's `Mirror`, which requires each change to start where the last one ended.
