# An update of their own records made blind writers abort each other

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the changes to the commit protocol.

**How it showed.** Each of 1,500 writers set a field of its own record in group 1. In group 2 it set a field of a common record, and appended to a queue. 876 calls committed and 7,604 failed, where 0.4.0 had 66,928 and none.

**Cause.** [An earlier fix](blind-writes-across-groups-abort-each-other.md) took the last vote from a group with appends, since those share their marks. But that vote had also spared the group's other writes their marks.

**Fix.** A group with appends keeps its claim to the last vote, unless all its writes are appends and adds. So no write has an exclusive mark that had none in 0.4.0.

**Cost.** A contended update in a higher group no longer votes last beside such a group, as it did not in 0.4.0. The earlier page has what is left.

**Test.** Two cases of `CommutingAcrossSharesTest.appendsNeverLoseBesideABlindWriteInAnotherGroup` fail without the fix.
