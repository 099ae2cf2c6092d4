# A TypeScript union hides a member's new field

Reports: none. Harm: lost data. State: open.

**Found by** a tester who read the client.

**How it showed.** A newer program added `minutes` to a union's member `Lift`, and its member `Pause` already had a field of that name. An older TypeScript program put a `Lift` that it had built, and the field was dropped without an error. A spread and an `update` keep it.

**Cause.** A union's shape lists the fields of all its members, so that field counts as known. HTTP's `knows` is such a list too.

**What is left.** Nothing in a shape tells this put from one that removes an optional field on purpose. A fix needs a shape for each member, chosen by `$type`, in the client and in the tree of known fields that the leader is given. We have not tried that.

**For users.** If you add a field to one member of a sealed interface while older TypeScript programs write it, give the field a name that no other member has.

**Test.** "A field that a newer program has added to one member of a union" in `missing-fields.test.ts`, which is expected to fail.
