# Another program's move or edit turns a Kotlin field's null into its default

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the clients.

**How it showed.** Kotlin stored null in a field that has a default. A Java program moved the object, or edited another field, and Kotlin then read the default. So it did after TypeScript had copied an element of an array.
Between a nullable `List` in one Java version and an `Optional` of it in another, an absent list likewise turned into an empty one.

**Cause.** A field that is null is left out, and that was done to a stored null too. A primitive wrote its zero over one.

**Fix.** In Java a stored null is a hidden part, like an unknown field: it travels with a record that was read, and an edit keeps it where the value is the same. In TypeScript a built element that names a null stores it, if some stored element has a null in that field.
An empty `Optional` of a list, set or map is now stored as a null, as a nullable one always was.
A null that a program without the default writes over another value, or into a record that it builds for a new key, is its own. It is left out, as the format says.

**Cost.** TypeScript reads such an empty `Optional` as `null`, where it read `undefined`. One that 0.2.0 has left out is still read as an empty collection by a version without the `Optional`, as any missing collection is.
A blind Java write reads its key if its snapshot shows a null to keep. If the null is stored after the snapshot, the blind write sets the field, as it would over any other value.
Rebuilding an element of a nested list or set that has such a null is refused in Java, [as with an unknown field](rebuilt-element-loses-its-fields.md).

**Test.** `VersionsTest.aStoredNullIsKeptUntilItsFieldIsChanged` and `anAbsentListStaysAbsentBetweenANullableFieldAndAnOptionalOne`, and "a copy of an element keeps the nulls that are stored in it" in `edits.test.ts`. All failed before the fix. The tester's cases no longer show it on a real server.

**Review.** A tester ran 12,000 random Java edits and guards with nulls and empty `Optional`s on real servers, half of them on objects that an earlier client had written. All were right, and so was an index's count. Java's rebuilding of a list element with a Kotlin null was refused, as the cost says.
Storing an empty `Optional` as a null had brought a new fault: TypeScript's `onlyIf` on a nested record or list that holds one failed, unless it was given the very value that was read. On an object of the earlier client it held.
That [is mended](a-typescript-guard-trips-over-a-stored-null.md).
