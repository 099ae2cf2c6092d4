# An added field whose default was UNKNOWN lost a newer program's constant

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the Java client.

**How it showed.** An old program rebuilt a box whose constant `HELD` it had read as `UNKNOWN`. The put committed, and removed the field.

**Cause.** The stand-in equalled the constructor's default, so the field was left out without being encoded, and encoding is what refuses a stand-in.

**Fix.** An added field is left out just when it is zero, false, empty or null, and a record that gives it another default is refused. [The decision](../decisions/kernel/changed-records.md) has the options.

**Cost.** See [the rule](../decisions/kernel/changed-records.md#what-a-missing-added-field-means).

**Test.** `RandomTypesTest.aDefaultOfItsOwnIsRefusedAtOnce`.
