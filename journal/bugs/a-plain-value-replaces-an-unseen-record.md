# A Java map of plain values removed a record that it had not seen

Reports: 61. Harm: lost data. State: fixed.

**Found by** the author of [the two rules](../decisions/client/two-rules-for-unknown-fields.md), as a gap that they left.

**How it showed.** A program whose map held strings put or deleted a key under which a newer program had stored a record. It was refused if its copy had the record. If the share was not open, or the record came after its snapshot, the write committed.

**Cause.** A write of a plain value fetched nothing, and had no guard.

**Fix.** It looks at the object as a record's write does. A blind delete sends the guard, with a tree that knows only the empty name. A put needs none: the leader denies the put of a plain value over a record that is later than the snapshot, and the next run sees the record.

**Cost.** In a share that is not open, each such key is fetched, in the round trip that all blind writes share. A blind delete of a plain value leaves the leader's fastest path, and reads its key until all servers know the guard. A put stays on that path, which a guard would have ended for every map of strings. An `overwrite` in such a race runs twice. [A trial](../runs/0.6.0/trying-unknown-fields-in-java.md) has some times.

**Test.** `UnknownFieldsRaceTest.aMapOfPlainValuesRemovesNoRecordThatItHasNotSeen`. All four cases failed before.
