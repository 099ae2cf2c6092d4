# Generated codecs, and optional fields

**Status: current.**

## The problem

Each of some 290 kinds of message and logged command was written by hand twice in Java, once to write it and once to read it. The clients' messages were written again in TypeScript, as a type and
as code, and once more in a table. The copies had drifted: the table and TypeScript said `turn` and `number` where Java said `request` and `attempt`, and TypeScript lacked eight kinds.

A message also had no room to grow. It has no length, so each new field took a new kind, and a check of the version wherever it was sent. `Hello` has seven kinds, and `Submit` three.

## Where the description lives

| Option | For | Against |
|---|---|---|
| Reflection over the records | No build step | It took [twice the time](../build/tidying.md#why-the-codecs-stay-written-out), and gives TypeScript nothing |
| A schema file, as Aeron and Kafka have | It favours no language | Our records have methods, constants, further constructors and comments, and the directory's commands hold their own rules. Those would stay in Java, so a message would be in two places |
| Protocol Buffers or SBE | Well kept | They change every stored byte |
| A tool that reads the compiled records, with all output committed | The build stays as it is | A new field breaks the committed codec, so the tool cannot run until that is mended by hand |
| **An annotation processor on the records** | The record is the description, and the Java cannot be stale | One more module, and processing in three others |

Only the first and the last were built. The processor writes plain text and does not use JavaPoet: two of its three outputs are not Java, and with qualified names it needs no imports.
`messages.ts` and `wire-messages.md` are committed, since the npm package must build without Java.

The change left all four fingerprints of `FormatsTest` and `wire-vectors.json` as they were. Those hold only the writers, so `FormatsTest` now also reads every kind back. That was needed: the script of the conversion had missed two commands, which kept their writers and lost
their readers, and all fingerprints still held. A record that writes itself must now say so with `@ByHand`.

What is still by hand:

- The hello, whose kinds wrap each other, and which never changes again.
- Two logged commands that do not write all their components, and the kinds that only old logs hold.
- Values with checks or packed forms of their own, such as attempts, keys, selections and the directory. Raft's messages and the log's records were not converted either.

Six kinds turned out to be one pattern, a further kind with more fields at its end. That became `@Longer`.

A record cannot be given a method by a processor, so `write` is a chain of `instanceof` in the order of the kinds. The messages of each commit have low kinds, and between servers they travel in bundles.
Three alternated runs on four cores of a busy machine gave:

| | By hand | Generated |
|---|---|---|
| Writing one of six common messages to a process, in ns | 22.8, 18.2, 22.2 | 23.1, 21.7, 26.3 |
| Reading one, in ns | 19.6, 16.1, 23.5 | 19.7, 14.8, 26.4 |
| `bench moves --scale 0.05 --writers 256`, in thousands of commits a second | 57, 38, 51 | 48, 75, 44 |

So the chain costs about 3 ns, where a commit takes about 60 µs of processor time in all. The benchmark's noise is far larger than that.

## Optional fields

| Option | Cost | |
|---|---|---|
| A length on every message, and new fields at its end | A byte or more on each message, and writing the length afterwards | Every message has two forms for as long as version 10 is served, and those that are kept or passed on as bytes must be encoded for their reader |
| A tag on every field | About a byte for each field | The same |
| **A prefix with tagged fields, only if one is set** | Nothing while none is set, and then 4 bytes for the first and 2 for each further one | A message without them is the same in versions 10 and 11 |

Tags were chosen over positions so that a field can be retired, and two branches can each add one. Setting one costs two small arrays, so a field that every commit sets should get a kind with `@Longer`.

The first plan was a flag on `ByteWriter`, by which every sender would leave the fields out for version 10. But many messages between servers, and a process's attempts, are encoded long before they are sent. The flag would have
held in most places and failed silently in the rest. Only the gateway's outlet sees every message as a record, so only that leaves them out. Elsewhere a field must stay empty until version 11 is reached.

A logged command cannot have optional fields, and the build refuses one. A replica that passed over a field would come to another state than its peers.
