# One commit in the HTTP feed crashes each gateway that serves it

Reports: none. Harm: crash. State: fixed.

**Found by** the tester of the feed and the mirror.

**How it showed.** One commit deleted 1,500 objects of 100 KB. A consumer of `/v1/feed` then made one gateway after another run out of memory.

**Cause.** The history has every object that a commit replaced, which no limit bounds. The gateway gathered the whole commit, and copied it several times as text.

**Fix.** A commit of over 1 MB is streamed page by page. `LargeCommit` reads it twice, so that an object which it wrote twice is still listed once. Pages count against the `HttpRoom`, and unread text against the room for unsent bytes.

**Cost.** Such a commit is read twice. A failure within it closes the connection, with no `error` event. If over 8 MB of its objects are between two of their writes at once, those are listed in steps, each with its `before` and `after`.

**Test.** `CrowdsTest.consumersOfACommitThatReplacedMuchGetEachObjectOnce`.
