# Records as objects

**Status: partly replaced.** The format holds. Unknown fields now follow [two-rules-for-unknown-fields](../client/two-rules-for-unknown-fields.md).

The format itself is in [docs/object-format.md](../../../docs/object-format.md). Times here are medians of five runs of a plain loop on
JDK 17, on a 32-core machine with other builds running (load average 3), for a container of 316 bytes with six fields, in a
map of 5,500. They show orders of magnitude, no more.

## The problem

Plain records had to be shared with no instrumentation or generated code. Four needs pulled on the encoding:

- Leaders check guards by comparing bytes, so equal values need equal bytes, in every language.
- An old program must not destroy what a new one wrote.
- Tools must print an object without its class.
- At the port's peak, 60,000 commits a second pass through it, and each is delivered to dozens of processes.

## Names in every object, or a schema

Field numbers from a registry would take the names (41 of the container's 316 bytes, with their lengths) out of each object. But the
registry would be shared state that every writer has to agree on before its first write, and that a backup, a tool and a
browser all need. We kept the names. What is sent often is a patch, not an object: changing a container's 32 bytes of
status sends 41 bytes of fields. For the same reason a key starts with its collection's name, not a number.

CBOR and MessagePack were considered and not built. Their libraries don't give one encoding for sets, or for 3 and
3.0, and the kernel already frames each field with its length. With that length given, a value needs only a tag, and
anything unknown can be skipped and kept. The test vectors were made by a separate script from the document, and the Java
code matched them on its first run.

## Cost

| | |
|---|---|
| encode | 0.6 µs |
| decode | 0.4 µs |
| start on a share, get, change one field, put, make the attempt's part | 1.6 µs |
| six accessors through method handles | 22 ns |
| the same through `Method.invoke` | 26 ns |

We expected the way of calling accessors to matter, and it does not: both are under a twentieth of an encode. At 1.6 µs,
60,000 such transactions a second cost a tenth of one core over all processes, so there is no case for generating code.

Copies hold bytes, and a read decodes. Caching records beside the bytes would save 0.4 µs on a repeated read, but costs
memory for each object read, and would hand one mutable `byte[]` to every reader. A frame is applied without decoding
anything, and most delivered objects are never read.

## Keeping what we don't understand

This section describes 0.2.0, where unknown fields stayed with the key. [They now travel with the value](../client/unknown-fields.md).

At the top level this is free: a put is a patch, and names only the fields that the record has. (A small object that was read is [sent whole](../store/cost-of-a-commit.md#what-changed), with the patch merged in.) Nested values are opaque to
the leader, so the client copies unknown parts from the stored value into the new one. Two cases have no perfect answer:

- **A blind put** has no stored value that it may rely on. Making every such put a read would bring back the conflicts that it
  exists to avoid. It looks at the snapshot instead, and becomes a read only if it finds something to keep.
- **An edited element of a list** cannot be told from a new one. Matching by position would give one element's fields to
  another, which is worse than losing them, so only unchanged elements keep theirs.

A move between shares is a delete and a put, and would drop unknown fields, in the port's main job. Hence `moveTo`.

## Indexes and live queries

The usual index is updated as each frame is applied. It would have to be a persistent structure in every snapshot, would run the
application's code on the connection's thread, and would need a second mechanism for a transaction's own writes. We did not build it.

Versions of a share share their pages, so the difference between any two costs only what changed. An index
remembers the version that it describes, and moves to the one that it is asked about:

| | |
|---|---|
| first use | 5.6 ms |
| look-up, same version | 0.4 µs |
| look-up after 1 change | 11 µs |
| look-up after 100 changes | 200 µs |
| decoding the whole map instead | 1.4 ms |

The price: threads that ask about versions far apart take turns to move it back and forth. The same difference tells a
live query, or a transaction that waits, whether a range that it read has changed, also after a fresh copy.

Servers know nothing of indexes, so the only sound defence against phantoms is to count the whole map as read. That conflicts
with every writer of the map. `findAny` avoids it when it finds a match, since one entry is then proof enough. A busy
map that needs more should keep a second map as its index, in the same transactions.

## The shape of the API

- **An unknown outcome is a checked exception**; aborted and refused are not. It is the only one where doing nothing is wrong.
- **`transact` and `run` have different names.** As overloads on `Function` and `Consumer`, `tx -> map.put(...)` is ambiguous.
- **Updates name fields by string.** Getting a name from a method reference needs serializable lambdas or a proxy, and records
  cannot be proxied. A wrong name fails in the body, before anything is sent, and lists the right ones.
- **An exception from a body is not checked against the cluster.** One of our own tests tripped on this: `require` threw in a
  transaction, because the local copy did not yet hold another process's commit. Validating the reads and running the body again
  would cure that. But it would cost every deliberate abort a round trip, and would hide an exception caused by an inconsistent
  snapshot, which is how workloads detect one. We left it, and the Javadoc and the guide say to return a verdict that must be current.
