# Spring's health is up while the copy stands still, and down when one share is lost

Reports: V5 V6. Harm: wrong answer. State: fixed.

**Found by** the reviewer of views.

**How it showed.** The component was up for 15 s of a stalled view. When a group was lost, it went down for a moment on every instance.

**Cause.** The age counted only while `DEGRADED`, and its limit of 2 s was no longer than the stall before a share is set aside.

**Fix.** The age must be under 10 s in both states.

**Cost.** A degraded connection whose view stands still is reported down after 10 s, and not after 2.

**Test.** `ConnectionHealthTest`, of which two tests failed before the fix. The first reproduction no longer shows it. Its case of a degraded view of 2.5 s demanded the second bug, and now must be up.

**Review.** A second person measured in the simulation the age on which the health rests, through quiet, an election, a lost group and its return. With no share open, or with one that was left, it stayed below 2.1 s. A process all of whose shares were lost passed 10 s, as the cost above says. Spring itself was not run.
