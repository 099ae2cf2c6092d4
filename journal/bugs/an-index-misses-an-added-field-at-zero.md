# An index misses an added field that is zero, false or empty

Reports: none. Harm: wrong answer. State: open.

**For users.** A server's index leaves out an `@Added` field that is zero, false or empty, so a lookup of that value misses it, and a unique index allows it twice. Declare an indexed field that is added as a boxed type, whose zero is stored.

**Found by** a review of what 0.6.0 called fixed.

**How it showed.** Two entries with the added tier 0 passed a unique index, and a lookup of 0 found neither.

**Cause.** Such a field is not stored, and an index knows no types, so it cannot tell that from a null.

**What was tried.** An added field can no longer have another default, so only these values are missed. [The decision](../decisions/kernel/changed-records.md) has the options for the rest.

**Why no default can be right.** `Stacked("X", 0)` with `@Added int tier` and `Stacked("X", null)` with `Integer tier` are stored as the same bytes, and an entry from before the field is a third with them. One program reads that entry as 0 and another as null, both rightly, and at the same time during a deployment. Their lookups of 0 are the same request, as `find` names no type, and need opposite answers. So nothing that writers or servers keep can serve both, a writer's note of its added fields included. What remains is to refuse both, which stops correct programs with no way out, or to add a way for the finder or the index to say what a missing field means. That is a new feature, and was not built. An indexed nested record has the same flaw, if it was stored with a zero before that field was marked `@Added`.

**The refusal was built, and failed.** With [this patch](../decisions/kernel/refuse-a-lookup-of-zero.patch), a leader refuses a lookup of zero, false or an empty collection while an entry of the index's shares lacks the field. It refused the case above, with a clear error. It also refused the program that the manual recommends, with a boxed field, as soon as one entry had null there. That program is answered rightly today, and would have no way out. The patch leaves the unique index as it is, which could only refuse every second null. We did not take it.

A Java process could instead refuse such a lookup if it has declared that field as an added primitive. That was not built, as a finder need not have declared the map at all, and a unique index would still be wrong.

**Test.** `SoughtValuesTest.anAddedFieldIsFoundAtZero`, which is expected to fail.
