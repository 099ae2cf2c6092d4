# A field that an update set and also returned was overtaken

Reports: a tester. Harm: lost data. State: fixed.

**Found by** a tester of the clients.

**How it showed.** TypeScript saves with `{ set: { net }, returning: ['net'] }` all committed, and ended as an earlier one in 40 of 60 rounds.

**Cause.** The constant moves into the update's program when that uses the field, and every field of a program was taken to commute. So was a field that either client computed from other fields.

**Fix.** Both clients follow the program's operands. A field counts as overwritten unless what is left there rests on what was there.

**Test.** The computed updates of `OverlappingWritesTest` and `overlapping-writes.test.ts`.
