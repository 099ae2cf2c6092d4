# A guard for null passed on an added field that held its default

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the Java client.

**How it showed.** `onlyIf("owner", null)` passed on a box that had been put with the default owner.

**Cause.** A guard took every missing field for one that an older version had never written, though the present version leaves out added ones.

**Fix.** An added field is left out just when it is zero, false, empty or null, and a record that gives it another default is refused. [The decision](../decisions/kernel/changed-records.md) has the options. A guard for null no longer passes on an added number or boolean or collection that is left out.

**Cost.** See [the rule](../decisions/kernel/changed-records.md#what-a-missing-added-field-means).

**Test.** `RandomTypesTest`, which guards for null on every kind of field.
