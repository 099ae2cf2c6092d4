# A blind write to an unopened share lost the digits that a float lacks

Reports: a tester. Harm: lost data. State: fixed.

**Found by** the tester of the Java client.

**How it showed.** A program with `float` put a record back unchanged, and 51.949597123 became 51.9495964050293. An update of a list of such numbers did not throw. The same happened in an open share if the digits had arrived after the snapshot.

**Cause.** An object that had not been fetched was taken for absent. The leader checked only the names of the stored fields, and not their forms.

**Fix.** The client checks what a run has assumed before it sends it, and the leader finds what has been written since the snapshot. [Blind writes](../decisions/client/blind-writes.md) has the design. An `update` of an unrelated record in an unopened share now throws too.

**Cost.** One more round trip for a transaction with blind writes to an unopened share, and a fetch for each record that it writes.

**Test.** `EveryPathTest`. [A race with a large whole number](a-racing-float-rounds-a-large-whole-double.md) is another bug.
