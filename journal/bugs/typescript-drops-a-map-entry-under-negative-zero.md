# TypeScript drops the entry of a nested map whose key is a negative zero

Reports: none. Harm: lost data. State: fixed.

**Found by** the tester of the record, with random values.

**How it showed.** Java stored `{-0.0=1, 0.0=2}` in a record. After TypeScript had changed another field, the map was `{0.0=1}`. A lone negative zero lost its sign, in a set too.

**Cause.** A `Map` or `Set` turns -0 into 0, and nothing compared its size with the number of stored keys.

**Fix.** Such a key is read as a `Number` object, which those leave alone, which every copy keeps, and which is written as it was stored. Any other keys that would be read as one are a `MappingError`, such as the decimals 5.0 and 5.00 in a set of numbers.

Java had two siblings. It showed only the first of two doubles that are one float, or of two texts of one time. And of two keys with the same bytes it stored only one. Both now throw.

**What we did not do.** To refuse the negative zero too would make an object of Java's unreadable. To give 0 its sign back by the field's name, as for values, would change a real 0 in another map.

**Cost.** `get(0)` does not find that key, as in Java, and its `typeof` is `object`.

**Test.** `nested-keys.test.ts`, and in the mapping's `VersionsTest`, `norAreNumbersOrTextsThatWouldBe` and `keysThatWouldBeStoredAsOneAreRefused`.
