# An unchecked read does not wait for a doubt

Reports: none. Harm: broken promise. State: open.

**Found by** a tester, as a lead.

**For users.** A body that reads through `tx.unchecked()` gets the exception of a snapshot if the object is in doubt or its share is unavailable, so the call throws and writes nothing, where a checked read would wait or be refused. Catch it in the body, or run the call again.

**How it showed.** With a scripted gateway, the Java call threw `InDoubtException`. TypeScript has the same code. A doubt shows after two seconds, so a slow failover can cause this.

**Cause.** `tx.unchecked()` is the run's bare snapshot, which does not tell the run what has stopped a read.

**What a fix takes.** Stopping the run at such a read would break bodies that catch the exception and look elsewhere. So the run should wait only if the exception escapes, and came from its own snapshot. The exception holds neither its snapshot nor its key. That has not been tried.

**Test.** `UncheckedReadsTest` is expected to fail.
