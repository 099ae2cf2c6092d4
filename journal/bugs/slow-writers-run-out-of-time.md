# Slow and distant writers run out of time

Reports: K32. Harm: broken promise. State: open.

**How it showed.** A body of 3 s that loses on a busy object is refused as `TOO_SLOW`, where 0.2.0 committed it. 24 distant writers need 14 s for a round, which is more than the default deadline.

**Cause.** A turn lasts a second unless the transaction says that it is long, and slow writers share a third of an object's time.

**Fix.** Not tried yet. `SlowHolderTest` demands that such a body costs the others at most a second, so the two promises must be weighed.

**Cost.** None yet.

**Test.** `NobodyStarvesTest.aBodyOfSeveralSecondsCommitsWithoutSayingThatItIsLong` is expected to fail.

**For users.** On a busy object, a body of over a second is refused unless it says that it is long, and many distant writers need more than the default deadline.
