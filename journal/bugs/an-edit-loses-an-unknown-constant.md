# An old Java program's edit drops or replaces the wrong unknown part

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the clients.

**How it showed.** A list held two constants that an old program read as `UNKNOWN`. It removed the first, and the second was gone. A constant that it moved to another field was stored as the text `UNKNOWN`. And an element that it had read from one nested set, and put into another, kept the unknown fields of the equal element that was there.

**Cause.** The stored parts were matched to the written ones by equality alone, which cannot see what is unknown.

**Fix.** An edit is refused with a `MappingException` if it keeps only some of a list's elements that differ in unknown parts alone, or if it drops an unknown constant and adds that enum's `UNKNOWN`. An element of a set that was read elsewhere replaces the equal one.
A field that holds an unknown constant and is given `UNKNOWN` still keeps its own, wherever that `UNKNOWN` was read. That is the very call which writes it back, as [a sibling's page](an-unknown-constant-copied-alone.md) explains.

**Cost.** Some edits that were harmless are refused too. The message says what to do.

**Test.** In `VersionsTest`: `anEditThatMayDropTheWrongUnknownConstantFromAListIsRefused`, `anEditThatMayMoveAnUnknownConstantWithinItsObjectIsRefused` and `anElementOfANestedSetThatWasReadElsewhereBringsItsOwnUnknownFields`. All failed before the fix.
