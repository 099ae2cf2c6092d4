# A server that booted before its name resolved stayed down

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of public reports.

**How it showed.** The name server came back later than the server. That exited with 78, after which the shipped unit does not restart it.

**Cause.** Every failure to start counted as a mistake in the configuration.

**Fix.** A failure of the surroundings exits with 75: the name in `listen`, either address, the data folder, and the files of certificates and keys. The unit has no limit on starts. The launcher also ends there, since it would otherwise start a server without its heap if the name resolved a moment later.

**Cost.** A misspelt name, or another server's folder, is tried again every 2 s, with its message each time.

**Test.** `UnreadySurroundingsTest.whatMayPassEndsWithAStatusThatAsksForAnotherStart`.
