# A new group refuses honest ids as used

Reports: K13 P8. Harm: wrong answer. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at, and by the independent checker of the promises.

**How it showed.** A stored id, or a `take` that had waited, was refused as `INVALID` once its share had moved to a new group. A worker takes that to mean that a rival has done the job.

**Cause.** A group refused every id up to the youngest that had been fenced before it was added, as it lacks those fences.

**Fix.** Group 1 has every fence and every adoption. So the gateway adds it to such an attempt as a witness without parts of its own, and the new group passes an old id only if the witness votes too. Which attempts need it follows from the id and the groups alone, so all copies of an attempt still go to the same groups.

**Cost.** Such a commit takes two groups, and needs group 1 to be up. A gateway refuses a commit as unavailable until its copy of the directory has the commit's groups. No format changes.

**Test.** `OldIdInANewGroupTest`. Its four stories of honest ids failed before the fix, and three more show that a resolved or adopted id stays shut.

**Review.** A second person broke it. While group 1 had a hot key, and so stamped its batches in the past, the witness took an honest snapshot for one from the future, and the call was refused as `INVALID`. A witness is now sent no snapshot, as it has no reads. `storedIdsCommitWhileTheWitnessLagsForAHotKey` failed before that. The witness was also read against parking, rechecks, withdrawals and adoptions, and nothing was found.
