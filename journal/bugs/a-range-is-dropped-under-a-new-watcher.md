# A range was dropped under a new TypeScript watcher

Reports: a tester. Harm: wrong answer. State: fixed.

**Found by** the tester of the clients, by reading. A scripted gateway confirmed it.

**How it showed.** A page closed one range, opened another, and began to watch while the new copy was arriving. Its snapshot still had the closed range, but it never heard of those keys again. A copy of its own could then show a container in two slots.

**Cause.** The client looked for watchers when the gateway answered the request, and dropped the range only when the frame had come. Java starts such a watcher after that frame, so it was right.

**Fix.** The new copy arrives with the old ranges too. They are dropped in the same step that publishes it, if there is no watcher then.

**Cost.** The client builds and removes the dropped entries, which the gateway sent already. If a doubt holds that frame back, they stay until the next `open` that needs more.

**Test.** "A copy that is arriving drops no range if a watcher comes meanwhile" in `ranges.test.ts`, which failed before the fix.
