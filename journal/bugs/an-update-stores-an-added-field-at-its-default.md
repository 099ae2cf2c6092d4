# An update stored an added field at its default

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the Java client.

**How it showed.** In the first step of a deployment, an update set a field to its default, or computed a zero. That was stored, and old programs were then refused.

**Cause.** A put, an update and a computed update each had their own test for a default, and the last had none.

**Fix.** An added field is left out just when it is zero, false, empty or null, and a record that gives it another default is refused. [The decision](../decisions/kernel/changed-records.md) has the options. All three ask `Component.omits`. A program tells the leader by `LEFT_OUT_ZERO` that a zero removes the field. That needs version 12, so until a cluster has switched, a leader stores the zero as before.

**Cost.** See [the rule](../decisions/kernel/changed-records.md#what-a-missing-added-field-means).

**Test.** `RandomTypesTest`, which compares the stored names after every edit.
