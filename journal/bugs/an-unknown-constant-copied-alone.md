# An enum constant that an old program does not know is lost when it is copied alone

Reports: none. Harm: lost data. State: fixed.

**Found by** a reviewer of the clients' fixes.

**How it showed.** An old program read a value that is just an enum as its `UNKNOWN`, and put that under another key, or appended it to a queue. The text `UNKNOWN` was stored.

**Cause.** A constant is one instance, and cannot carry what it was read from.

**Fix.** Once a process has read an unknown constant of an enum, a `put` or `append` of that enum's `UNKNOWN` alone throws a `MappingException`, unless it goes over that very constant and the process has read nothing else as `UNKNOWN`. A record that is built from parts and put under another key still keeps nothing that is unknown, as objects.md says of all fields.

**Cost.** Such a process must use `overwrite` to store `UNKNOWN` itself, and cannot append it to a queue. Once it has read two different names as `UNKNOWN`, it cannot write that back where it read it either. A process that has met no unknown constant notices nothing, until it puts `UNKNOWN` over one.

**Test.** `VersionsTest.anUnknownConstantThatIsCopiedAloneIsRefusedRatherThanReplaced`, which failed before the fix.

**Review.** A second person broke the first fix. A copy over a key that held another unknown constant, or `UNKNOWN` itself, passed for writing a value back. It wrote nothing and threw nothing, so a move by `put` and `delete` lost the constant. Both now throw. `VersionsTest.anUnknownConstantThatIsCopiedOverAnotherIsRefusedRatherThanDropped` failed before.

A third person found the mirror image. `UNKNOWN` itself, put over an unknown constant, wrote nothing and threw nothing, even in a process that had never read that constant. It now throws unless that constant is all that the process has read as `UNKNOWN`.
In that one case a `put` cannot be told from a write-back, and keeps what is stored. `VersionsTest.theConstantUnknownItselfIsRefusedRatherThanDroppedOverAnUnknownConstant` failed before.

A fourth person judged that last case to be no bug. objects.md promised before any of these fixes that an old program reads such a constant as `UNKNOWN` "and keeps it until it writes another", and `UNKNOWN` is not another. A record's field has always behaved so.
The write-back and the literal `UNKNOWN` are the same call with the same arguments, so writing it would lose the constant, and throwing would break that promise. The program reads back what it has put, and `overwrite` stores the name itself. `VersionsTest.aPutOfWhatWasReadKeepsAnUnknownConstantAndAnOverwriteReplacesIt` holds both.
