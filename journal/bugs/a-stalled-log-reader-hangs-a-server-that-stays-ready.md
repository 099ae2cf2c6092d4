# A stalled reader of the log hung a server, which stayed ready

Reports: none. Harm: hang. State: fixed.

**Found by** a tester of public reports.

**How it showed.** The pipe of a server's standard error was full. The server hung at its next line, and still answered 200 to `/ready` and `/serving`. The restart of another then stopped all commits.

**Cause.** Each thread wrote its own lines. Readiness was a flag that only the control loop updated.

**Fix.** One thread writes standard error. While a megabyte waits for it, lines are dropped and counted. Every loop that waits for no disk notes the time once a second, and a server with a note that is 6 s old neither is ready nor serves.

**Cost.** A kill loses the lines that still wait. With a stalled reader, a stop takes 2 s longer. What the JVM itself prints, as with `-Xlog`, still goes straight to the pipe.

**Test.** `UnreadySurroundingsTest.aServerStartsAndStopsThoughNobodyReadsItsLog`, `QueuedErrorsTest` and `LoopPulsesTest`.
