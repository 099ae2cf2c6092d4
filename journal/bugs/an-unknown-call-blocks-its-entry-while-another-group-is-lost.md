# An unknown call blocks its entry while another group is lost

Reports: a tester. Harm: broken promise. State: open.

**Found by** the tester of the new order of writes.

**For users.** If a call ends as unknown while any group is lost, later writes of the same entries by its Java thread or TypeScript connection can be refused until that group is back, even in a healthy share, while other threads and connections can still write them.

**How it showed.** One group was lost, and a put to a healthy share ended as unknown without having arrived. Four later puts of the entry were all refused as `unavailable`. Release 0.6.0 committed them, at the risk of [a loss](an-unknown-call-commits-over-a-later-one.md).

**Cause.** The call keeps its place until its id is resolved, and "nothing written" takes a fence in every group.

**What a fix takes.** A request that fences an id only in the groups of the attempt's shares, which the client knows. That is a new message, and must be right while a share moves, so it was not built in haste.

**Test.** `TypedTextTest.anUnknownCallDoesNotBlockItsEntryWhileAnotherGroupIsLost` is expected to fail.
