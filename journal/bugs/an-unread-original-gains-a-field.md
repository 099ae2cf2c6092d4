# A record that is removed unread loses a field that it has just gained

Reports: none. Harm: lost data. State: fixed.

**Found by** [trying the clients](../runs/0.4.0/trying-the-clients.md) on real servers.

**How it showed.** An old program deleted a container and stored one that it had built from a form in another slot. A newer program had just given the container an owner, which the old one's copy did not show yet. The commit went through, and the owner was gone. The same happened in both clients, with or without an identity or a shape, and when the original was replaced by a record that was read, or was a nested record that was set to null.

**Cause.** The verdict that a built record has nothing to keep rested on the snapshot's version of a key that did not count as read.

**Fix.** If a run stores a built record, each key from which it may remove one of that type counts as read. TypeScript without a shape knows no types, so there it holds for every delete and every put of an object, and for a patch if the snapshot shows a nested record in what it replaces.

**Cost.** Such a run can conflict on a key that it deletes, and each of those keys is one more of an attempt's 250,000 items. A plain put, an update of scalars, and a delete beside a record of another type stay blind. A checked delete, like `Replace`, would have spared flat records the conflicts. It takes a new kind of write, and is of no use for nested ones.

**Test.** `UnknownFieldsTest.aRebuiltRecordKeepsAFieldThatItsDeletedOriginalGainedAfterTheSnapshot` and the four after it, and "so is a copy whose original gains the field" in `edits.test.ts`.
