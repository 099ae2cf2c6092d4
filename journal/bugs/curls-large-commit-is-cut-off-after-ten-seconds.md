# The gateway cuts off a connection's first HTTP request if its body takes over 10 s

Reports: issue 77. Harm: broken promise. State: fixed.

**Found by** the tester of HTTP and Python. A commit of 0.7 MB at 400 kbit/s ended with a broken pipe.

**Cause.** The rule that a first message must be whole in 10 s was meant for a hello.

**Fix.** Once the head of an HTTP request has come, its body must only grow by 16 KB in each 10 s, as a later message must.

**Cost.** A caller without a token can hold a connection for longer. It still counts as a stranger, and gives way first.

**Test.** `WatchdogTest.aFirstRequestsBodyMayTakeAsLongAsItKeepsComing`.
