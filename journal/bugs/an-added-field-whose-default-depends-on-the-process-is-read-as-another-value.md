# An added field whose default depended on the process was read as another value

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the clients.

**How it showed.** A writer in Amsterdam put its own zone, and a reader in Singapore read `Asia/Singapore`.

**Cause.** The put left out whatever the constructor made of a missing field, there and then.

**Fix.** An added field is left out just when it is zero, false, empty or null, and a record that gives it another default is refused. [The decision](../decisions/kernel/changed-records.md) has the options.

**Cost.** See [the rule](../decisions/kernel/changed-records.md#what-a-missing-added-field-means).

**Test.** `RandomTypesTest.aDefaultOfItsOwnIsRefusedAtOnce`.
