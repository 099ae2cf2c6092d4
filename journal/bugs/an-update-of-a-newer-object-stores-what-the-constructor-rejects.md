# An update of an object that was newer than the copy stored what the constructor rejects

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a review of what 0.6.0 called fixed.

**How it showed.** An update raced the put that created its object, and left a window that began after its end. Every later read threw.

**Cause.** The constructor is tried on the local copy, which lacked the object. Reading the key had been tried and given up, since a guard must be judged while the view stands still. The test was deleted then.

**Fix.** The attempt asks the leader for the object, as a guard on an unknown form does, and the next run tries the constructor on that. Updates that race on an object which the copy has stay blind, so a rule that they could break together still needs a guard.

**Cost.** One more round trip for an update of an object that the copy lacks, and only if the constructor has code.

**Test.** `UpdateTrialTest.alsoIfTheObjectIsNewerThanTheSnapshot`, which is back, and the two after it. `OtherFormsTest` is unchanged.
