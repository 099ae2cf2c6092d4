# An update changed an added field that it did not name

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the Java client.

**How it showed.** A booking's payer had its customer as the default. An update of the customer changed the payer too.

**Cause.** The put had left the payer out, since the constructor would supply it from the other fields as they then were.

**Fix.** An added field is left out just when it is zero, false, empty or null, and a record that gives it another default is refused. [The decision](../decisions/kernel/changed-records.md) has the options.

**Cost.** See [the rule](../decisions/kernel/changed-records.md#what-a-missing-added-field-means).

**Test.** `RandomTypesTest`, and `KotlinTest` for a Kotlin default.
