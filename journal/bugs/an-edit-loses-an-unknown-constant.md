# An old Java program's edit drops or replaces the wrong unknown part

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the clients.

**How it showed.** A list held two constants that an old program read as `UNKNOWN`. It removed the first, and the second was gone. A constant that it moved to another field was stored as the text `UNKNOWN`. And an element that it had read from one nested set, and put into another, kept the unknown fields of the equal element that was there.

**Cause.** The stored parts were matched to the written ones by equality alone, which cannot see what is unknown.

**Fix.** An edit is refused with a `MappingException` if it drops or reorders some of a list's elements that differ in unknown parts alone. An element of a set that was read elsewhere replaces the equal one.

For the rest `MovedConstants` has one rule. A constant may have been moved to any place, at any depth of what the program built, that is given what the constant is read as and does not hold it afterwards. The edit is then refused if it drops the constant, or if it changes nothing, as a swap would.
What a constant is read as includes the default that a constructor gives for it, where it was read or where it arrives, and an edit that drops one which a constructor has left out of a list is refused too. Blind writes are judged on their snapshot. A plain Kotlin object with unknown fields counts as such a constant. Put alone, it is refused unless the process has read it from those very fields only.

*What is left, and why it has no fix.* Let a record have the weight 1, and two constants that are both read as `UNKNOWN`. One program writes `new Box(2, box.from(), box.to())`, and another `new Box(2, box.to(), box.from())`.
Both hand the library the same two references after the same reads, so it must do the same for both. Keeping the constants is wrong for the second, and swapping them for the first. Refusing is wrong for the first, which is the ordinary edit that objects.md promises.
Nothing can tell the calls apart: the library does not see a record's accessors being called, and a second instance of a constant, or of a plain object, would fail the program's own `==`.
The same holds if the two places are under different keys, for a copy that leaves the constant where it was, which is the same call as writing `UNKNOWN` on purpose, and for `UNKNOWN` itself that is moved over a constant.

**Cost.** Some harmless edits are the same call as a move, and are refused too: overwriting an unknown constant while another place of its enum looks the same, and a built `put` that changes nothing in an object with two such places. The message says what to do.
Of two different unknown constants in one nested map, an old program cannot remove just one. Edits that change something, and drop no unknown constant, work as before. An edit of an object with unknown parts walks it a few times more, which was not timed.

**Test.** In `VersionsTest`: `anEditThatMayDropTheWrongUnknownConstantFromAListIsRefused`, `anEditThatMayMoveAnUnknownConstantWithinItsObjectIsRefused` and `anElementOfANestedSetThatWasReadElsewhereBringsItsOwnUnknownFields`. All failed before the fix.
So did `aMoveOverAnotherUnknownConstantIsRefusedInANestedMapOrList`, the five tests after it, `aSwapOfTwoUnknownConstantsIsRefusedButAnEditBesideThemIsNot`, and `UnknownChoiceTest.aSwapOfPlainObjectsWithUnknownFieldsIsRefusedButAnEditBesideThemIsNot`.
`twoUnknownConstantsCanBeSwappedInAnEditThatAlsoChangesSomethingElse` is expected to fail.

**Review.** A tester broke the first fix on real servers. Writing a nested set back unchanged dropped one of two elements that were read as one, which was new. A constant was still lost as a null, as a map's key, in a list that was rotated, and over another unknown one. Each is mended, and has a test in `VersionsTest` that failed before.
The tester then ran twelve edits of constants and seven of sets on the second fix, against a real server. Each was right or refused.
The developer of the third fix ran some 170,000 random edits of a record with seven places against a model. That found the default where a constant arrives. With it mended, each of 9,657 moves of an unknown constant was right or refused, no constant vanished, and none of 29,261 edits beside the constants was refused. Nobody else has tried that fix.

**Review.** A tester ran the third fix on real servers. Of 12,000 random puts and guarded updates by a program with the current types, half of them on objects that an earlier client had written, none was refused or changed. A swap alone was refused.
It was still lost without an error if the stored object lacked a field that the old program writes: an `int` that the new version has removed, a list that TypeScript left out, or an empty `Optional` of a list that an earlier client left out. The edit then changes the bytes, and so counts as another change. That is mended: an edit also changes nothing if the two records are the same once written back (`aSwapIsRefusedAlsoIfTheStoredObjectLacksAFieldThatThisVersionWrites` and the test after it, which failed before).
The tester agrees that the calls above cannot be told apart. That shows that no fix keeps the promise of ordinary edits. Refusing them all would stop the loss, at the price of that promise. Plain Kotlin objects were only read.

**Review.** A tester reran the swaps beside a missing field on a real server, and tried them in nested records, map values and updates. All were refused but an update that named one of two missing fields, which is refused since a second repair. A change beside the constants, and a put of the record that was read, still commit.

**The cure.** All of the above describes three patches that are now deleted. The argument that there is no fix assumed that a built record must be able to keep a stand-in in its place. We gave that up: a stand-in is stored only
in the untouched field of the instance that was read, and an ordinary edit uses `update` or `Records.with`. Both calls of the example now throw. See [A program never guesses](../decisions/client/never-guessing.md).
The expected failure is now a case of `VersionsTest.aStandInIsStoredOnlyWhereItWasRead`, and `RandomEditsTest` swaps constants at random.
