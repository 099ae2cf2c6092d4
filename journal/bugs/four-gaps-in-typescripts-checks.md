# Four gaps in TypeScript's checks of values

Reports: none. Harm: lost data. State: fixed.

**Found by** [trying the clients](../runs/0.4.0/trying-the-clients.md) on real servers.

| How it showed | Cause | Fix |
|---|---|---|
| An `update` stored JSON's string for an `Instant` if the object lacked that field, though the collection's first entry had it. | Only `put` and `append` looked at that entry. | An update of a missing field does too. |
| A dictionary with the keys `$hawser`, `text` and others was stored as a `Decimal`, without the others. | The mark alone made an object a clone of a typed value. | It must have just that class's fields. |
| Without a shape, a job that was discarded and rebuilt lost its unknown fields. | `discard` did not tell the run what it removed. | It deletes as `poll` does. |
| With a shape, a true guard on a nested object failed if that had an unknown field. Java's held. | The guard was compared with all stored fields. | It also holds if it matches those of the shape. |

**Test.** Each has one in `edits.test.ts`.
