# The cookbook's billing consumer stops for good at the first lease

Reports: a tester. Harm: hang. State: fixed.

**Found by** a trial of 0.5.0 as a user.

**How it showed.** It threw `MappingException` at the same commit on every start.

**Cause.** The recipe read every change as a container, also a lease's note or a counter.

**Fix.** The recipe, and the sample in TypeScript, look at the change's collection. Feeds still show the notes of leases.

**Test.** `CookbookTest.feed` has a lease in the share.
