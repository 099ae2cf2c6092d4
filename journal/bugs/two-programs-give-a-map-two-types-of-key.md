# Two programs filled an empty map with different types of key

Reports: K5. Harm: wrong answer. State: partly fixed.

**Found by** a review. A tester of the clients then did the same with a single commit.

**How it showed.** Both programs succeeded, and each then saw only its own entries.

**Cause.** Only clients checked the type, against snapshots in which the map was empty. They also left out their own writes.

**Fix.** The leader denies the first write to a map or set as a conflict if a key of another type has been written since its snapshot, and has it wait for one that is prepared. Its next run then throws. Both clients and HTTP count a transaction's own writes. See [blind writes](../blind-writes.md).

**Cost.** The leader hashes the collection's name for each write. A name that is used with two types of key in different shares of one group takes the slower path of validation.

**What is left.** Both checks know the four stored types, and no classes. So two different records, which are both tuples, can still meet in a map that was empty, by a race or in one transaction. Listing the other's key then throws. The leader could compare the parts of tuples, and a run could take its own first key as the sample. Neither has been built.

**Test.** `UnseenWritesTest` draws races, prepared attempts and changes of leader. `KeyTypesTest`, `key-types.test.ts` and `test_one_commit_with_two_types_of_key` use the clients. `KeyTypesTest.norWithTwoRecords` and `ofTwoRecordsThatRaceForAnEmptyMapOnlyOneWins` are expected to fail.

**For users.** An empty map can get keys of two different record classes, by a race or in one transaction, and Java then cannot list it.
