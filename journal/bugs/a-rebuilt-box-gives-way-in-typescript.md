# Without a shape, TypeScript can lose the fields of a rebuilt object whose place another takes

Reports: none. Harm: lost data. State: open.

**Found by** its developer, and again by [trying the clients](../trying-the-clients.md).

**How it showed.** One transaction rebuilds a container field by field in another slot. Into its old slot it puts an edited copy of a second container, or one from an earlier snapshot, and does not remove that from its own place. The first container's unknown fields are gone.

**Cause.** The old slot still has fields of those names. The same calls could be an edit of the first container and a new one that lacks an optional field. Only a shape tells which fields the program knows.

**Fix.** None that is complete, short of demanding a shape for every built object. Refusing whenever a built object lacks a field of any replaced one would refuse an edit with a line in a log. Comparing values would make refusals depend on chance.

**Test.** "A box that is rebuilt elsewhere" in `edits.test.ts` is expected to fail. With a shape, the same transaction is refused.

**For users.** In TypeScript without a shape, an object that is copied field by field loses the fields of a newer version if a copy of another object takes its original's place. Declare a shape, or spread the value that you read.
