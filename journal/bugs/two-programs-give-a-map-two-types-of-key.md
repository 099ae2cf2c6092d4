# Two programs filled an empty map with different types of key

Reports: K5. Harm: wrong answer. State: fixed.

**Found by** a review. A tester of the clients then did the same with a single commit.

**How it showed.** Both programs succeeded, and each then saw only its own entries.

**Cause.** Only clients checked the type, against snapshots in which the map was empty. They also left out their own writes.

**Fix.** The leader denies the first write to a map or set as a conflict if a key of another type has been written since its snapshot, and has it wait for one that is prepared. Its next run then throws. Both clients and HTTP count a transaction's own writes. See [blind writes](../decisions/client/blind-writes.md).

That knew only the four stored types, so two records, or two kinds of date, could still meet. A Java attempt now declares the form of its keys with a new guard, `KeysOfForm`, and a run judges by its own first key. The leader could not compare tuples unasked, since a TypeScript program may mix their lengths on purpose.

**Cost.** The leader hashes the collection's name for each write. A name that is used with two types of key in different shares of one group takes the slower path of validation. So does an attempt that writes under a record or a date, unless it has just read an entry of that collection.

**Test.** `UnseenWritesTest` draws races, prepared attempts and changes of leader. `KeyTypesTest`, `key-types.test.ts` and `test_one_commit_with_two_types_of_key` use the clients.
