# An old Java program's edit drops or replaces the wrong unknown part

Reports: none. Harm: lost data. State: partly fixed.

**Found by** a tester of the clients.

**How it showed.** A list held two constants that an old program read as `UNKNOWN`. It removed the first, and the second was gone. A constant that it moved to another field was stored as the text `UNKNOWN`. And an element that it had read from one nested set, and put into another, kept the unknown fields of the equal element that was there.

**Cause.** The stored parts were matched to the written ones by equality alone, which cannot see what is unknown.

**Fix.** An edit is refused with a `MappingException` if it drops or reorders some of a list's elements that differ in unknown parts alone. So is one that drops an unknown constant, and adds what that is read as, or gives that to a field of the object which holds another. An element of a set that was read elsewhere replaces the equal one.

*What is left.* A constant is one instance, and cannot carry what it was read from. So a swap of two unknown constants is the very same call as an edit that leaves them alone, which must keep them. No fix is possible for that, short of refusing every edit of such a record.
The same goes for two plain Kotlin objects, and for a move over another unknown constant in a nested map or record. A constant that a constructor replaces by a default is not noticed either when it is moved.

**Cost.** Some edits that were harmless are refused too. The message says what to do.

**Test.** In `VersionsTest`: `anEditThatMayDropTheWrongUnknownConstantFromAListIsRefused`, `anEditThatMayMoveAnUnknownConstantWithinItsObjectIsRefused` and `anElementOfANestedSetThatWasReadElsewhereBringsItsOwnUnknownFields`. All failed before the fix.
`twoUnknownConstantsCanBeSwapped` is expected to fail.

**Review.** A tester broke the first fix on real servers. Writing a nested set back unchanged dropped one of two elements that were read as one, which was new. A constant was still lost as a null, as a map's key, in a list that was rotated, and over another unknown one. Each is mended, and has a test in `VersionsTest` that failed before.
The tester then ran twelve edits of constants and seven of sets on the second fix, against a real server. Each was right or refused.

**For users.** An old Java program reads all enum constants that it does not know as one value, so if it swaps two of them inside a record, or moves one over another in a nested map or record, or moves one that its constructor has replaced by a default, the move is lost without an error. So is a swap of two plain Kotlin objects that have unknown fields.
