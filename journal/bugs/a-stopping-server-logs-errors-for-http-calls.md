# A stopping server logged an error for each HTTP call under way

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester, as a lead, which a developer reproduced on a real server.

**How it showed.** At SIGTERM, with 24 callers waiting, the log got 14 to 46 lines on `rejectedExecution`, each with a stack trace. No answer was wrong.

**Cause.** A closed connection fails its call, whose answer was then sent to it. Netty tells the sender on the connection's loop, which had ended.

**Fix.** A send on a closed connection fails at once, on the sender's thread.

**Cost.** One test of a flag for each send.

**Test.** `CallerTest`, which failed before the fix. The real server's log was clean afterwards.
