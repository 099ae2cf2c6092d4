# Without a shape, TypeScript refuses some programs of one version

Reports: none. Harm: broken promise. State: open.

**Found by** [trying the clients](../trying-the-clients.md) on real servers.

**How it showed.** Nine of eleven small programs that were chosen to provoke it got a `MappingError`, with no other version about. They leave out an optional field, change a union's member, drop a dictionary's or a map key's field, delete a box and log its number, take a job and edit its box, use one field's name for two types (two programs), or use one collection's name for two types. With shapes, all commit but the one with optional fields in a map's keys, which needs `'any'`. Nothing is written or lost. Since [copies whose originals stay](a-rebuilt-box-gives-way-in-typescript.md) are checked, so is a program that reads a record with an optional field and builds one without it.

**Cause.** Each makes the very calls of an old program that loses a field or a type, and TypeScript has no types at run time.

**Fix.** No rule that refuses less is safe. That the process has once written a field does not show that it knows it, since a spread writes unknown fields too. That a built object has a field which the removed one lacks does not show another type, since an old program may add one.

**Test.** "A program of one version can delete a box and log its departure" in `edits.test.ts` is expected to fail.

**For users.** In TypeScript, a transaction that reads or removes one object and builds another with other fields may be refused until both collections declare a shape.
