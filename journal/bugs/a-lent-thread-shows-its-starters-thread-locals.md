# Bodies and callbacks saw the inheritable thread-locals of whoever had connected first

Reports: none. Harm: security. State: fixed.

**Found by** reading the client's lent loop, before any release had it. A trial confirmed it in a quarter of all bodies and callbacks.

**How it showed.** A body or callback that ran on a connection's own thread found the values of an `InheritableThreadLocal` that some thread had held when it connected. Frameworks keep a request's user or tenant there. All connections in a JVM share these threads, so it could be another connection's user. On a worker, the same task found none.

**Cause.** Workers are made without those values. A loop's thread was not, as it had never run such tasks.

**Fix.** A thread that has inherited nothing makes the loop's thread, since Netty's class of thread cannot decline them.

**Cost.** One more short thread when a loop starts.

**Test.** `LendingEventLoopTest.aTaskInheritsNothingFromTheThreadThatStartedTheLoop`.
