# Trying the two rules across all three interfaces

The rules for unknown fields were built three times, for [Java](../../decisions/client/two-rules-for-unknown-fields.md), [TypeScript](../../decisions/typescript/shapes-and-two-rules-in-typescript.md) and HTTP. Somebody who wrote none of them then tried them on real servers. The rules held. The four bugs lay where they meet other features: [feeds](../../bugs/a-note-stops-a-feeds-consumer.md), [imports](../../bugs/an-import-swaps-the-parts-of-a-key.md), [nulls over HTTP](../../bugs/an-http-put-drops-a-stored-null.md) and [presence](../../bugs/a-forgotten-tab-loses-its-presence.md).

## Blind removals under faults

A new program stored unique marks in eight keys of two shares, in two groups. Old programs deleted, replaced and updated those keys blindly, in open and remote shares. The history was the judge: no old commit may have a mark before it and none after it. None had.

| Cluster and faults | Old programs | Their commits |
|---|---|---|
| Three replicas, with 15 kills and freezes of one or two servers | TypeScript, HTTP | 32,665 |
| One replica, with one group frozen 19 times, and a link that delays by 150 ms | All three | 3,695 |
| Servers of 0.5.0, upgraded one by one meanwhile | Java, TypeScript | 15,805 |

Both clients read a key that is in doubt, because its commit [could lie before the snapshot](../../decisions/client/two-rules-for-unknown-fields.md#the-leaders-guard). We froze a group under a hundred commits, held back the client's view, thawed the group and removed the doubted keys. Of some 1,500 such removals none lost a mark.
But neither did some 2,700 by a TypeScript client without that read, though 59 of their commits had a time before the snapshot. `Commits` publishes a parked commit at a new time, so the guard seems to see it anyway. The read stays, as such a write waits for the doubt in any case.

## The two steps of a deployment

In the first step Java's `@Added` fields and TypeScript's nulls were not stored, and old writers met no refusal. The other ways to say "empty" differ, and the manual now says so.

| Case | Verdict |
|---|---|
| HTTP stores `"owner": null`, and TypeScript stores `false`, `0` and `[]`. Old writers are then refused. | It is safe. HTTP cannot leave nulls out, since it must send back those that Kotlin has stored, and a shape has no defaults. |
| A server's index, and TypeScript's guards, find no `@Added` field at its default. | It is a limit. Only the Java class knows the default, and all older objects lack the field as well. |
| An import stores a key's columns as fields, which a record may lack. | The program is refused when it removes such a record, and the error names the fields. |

## Arguments that were checked

- **A tuple has no names.** It is a true limit. A call that builds `[block, row, tier]` states the order as one that joins a string does, and no declaration can change it from afar. TypeScript and HTTP read a Java record's key as a tuple in the order of its components, and ignore the note. An import does have names, and is now checked.
- **A lone instant that JSON has made text enters an empty collection without a shape.** It is a true limit, since the same calls store any text. The shape `'instant'` refuses it, and Java throws when it reads it.
- **Shapes with the same names count as one.** It only refuses. But a program of one version can meet it, by reading one collection with a shape that lists a few fields, and writing another with the same names. Telling shapes apart by identity would miss those that a component makes at each render, and by collection would miss copies. So the refusal now says where the field was met.
- **TypeScript's checks did not shrink.** The tracing is gone. What is left keeps stored decimals and nulls, or builds the guard's tree, and its tests need it.

A form that saves a `structuredClone` of a Java record keeps its types with a shape and with `'any'`, and is refused without one. An export, an import and a restore keep the notes in `$keys`. The PostgreSQL mirror was only read: it takes one collection by its name.

The manual's two rules and two steps take 194 words. With its sample and finer points the section has 553.
