# In an unopened share, a delete dropped unknown fields that its own transaction had moved there

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the Java client.

**How it showed.** An old program moved a nested box to a truck by an update, and deleted the truck. The box's unknown owner was gone. TypeScript did the same.

**Cause.** A key that has not been fetched is assumed to hold nothing unknown, and that was checked against the stored object, without the run's own writes.

**Fix.** The check replays those writes on what the leader has, with `Effects.objectAfter`, and in TypeScript with the code of its preview.

**Cost.** None, unless a run writes one unfetched key twice.

**Test.** `OwnWritesTest` and `own-writes.test.ts`.
