# Without a shape, TypeScript refuses some programs of one version

Reports: K33. Harm: broken promise. State: fixed.

**Found by** [trying the clients](../runs/0.4.0/trying-the-clients.md) on real servers.

**How it showed.** Nine of eleven small programs that were chosen to provoke it got a `MappingError`, with no other version about. They leave out an optional field, change a union's member, drop a dictionary's or a map key's field, delete a box and log its number, take a job and edit its box, use one field's name for two types (two programs), or use one collection's name for two types. With shapes, all commit but the one with optional fields in a map's keys, which needs `'any'`. Nothing is written or lost. Since [copies whose originals stay](a-rebuilt-box-gives-way-in-typescript.md) are checked, so is a program that reads a record with an optional field and builds one without it. Since [copies that gain a field](a-typescript-copy-lacks-unknown-fields.md) are checked, so is a line in a log that repeats a field of a record that was read, unless it goes into a queue beside an edit of that record.

**Cause.** Each makes the very calls of an old program that loses a field or a type, and TypeScript has no types at run time.

**Why no design without shapes can do better.** Take a stored `{ number, hazard }`, and a transaction that deletes it and appends `{ number, at }` to a queue. In one program, the queue is a log of departures, and `hazard` is known. In another, both collections hold one type with an optional `at`, and `hazard` is a newer version's. The two compile to the same JavaScript and meet the same data, so a library must refuse both or let the second lose a field. Only something that the program declares at run time can tell them apart, and that is what a shape is.

No rule that refuses less is safe. That the process has once written a field does not show that it knows it, since a spread writes unknown fields too. That a built object has a field which the removed one lacks does not show another type, since an old program may add one.

Nor can the library watch which fields a program uses. A spread calls every getter, a proxy cannot be cloned, and the log's program above never touches `hazard` though it knows it. A mark on the data of who wrote a field does not help either: nothing at run time tells one build of a program from the next, and a field that Java wrote may be known or not. So this bug and the rest of [the one about copies](a-typescript-copy-lacks-unknown-fields.md) are two sides of one line, and moving it trades a refusal for a loss.

**A clone meets it too.** The tester of the clients' record found that `put(structuredClone(read))` can be refused, against the promise that a clone changes nothing. Of 5,000 random values, 990 were, and each of those held a record with no fields. A clone counts as built, and a built record is taken for an edit only if it keeps some value. An empty one has none, so it looks just like an old program's copy of a neighbour whose fields that program does not know. Sparing it would let that copy through, so it is still refused.

**Fix.** [A shape is now needed](../decisions/typescript/shapes-and-two-rules-in-typescript.md) to write or remove a record. Its absence is refused at the first write, whatever the data, so a program's own first test shows it, and the error prints a shape. With shapes, nothing is refused until a field that they lack is stored. A map's keys can have a shape too.

**Test.** "A program of one version" in `unknown-fields.test.ts`, and "without a shape" in `shapes.test.ts`.

**Review** of the argument, by a reader who did not write it. It holds: the two programs are the same JavaScript on the same data. Requiring a shape would only refuse both sooner. Where the line runs is a choice. The case of the expected failure committed under 0.4.0, so such a program must change, as the changelog says.
