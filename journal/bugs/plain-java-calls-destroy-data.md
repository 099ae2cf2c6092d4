# Plain Java calls destroy data in silence

Reports: none. Harm: lost data. State: fixed.

**Found by** trials of everyday use.

**How it showed.** `moveTo` and a list's insertions replaced what was under their key. Bodies that read `hawser.snapshot()` lost 19 of 40 increments. A `take` that had been cancelled, or had timed out, consumed a later job.

**Cause.** Each did as its Javadoc said, and not what its name leads one to expect.

**Fix.** [The first three throw, and a caller who leaves stops the call](../decisions/client/calls-that-destroy.md).

**Test.** `NothingLostInSilenceTest` and `LeavingACallTest`.
