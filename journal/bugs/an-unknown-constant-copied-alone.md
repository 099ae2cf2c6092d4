# An enum constant that an old program does not know is lost when it is copied alone

Reports: none. Harm: lost data. State: fixed.

**How it showed.** An old program read a value that is just an enum as its `UNKNOWN`, and put that under another key, or appended it to a queue. The text `UNKNOWN` was stored.

**Cause.** A constant is one instance, and cannot carry what it was read from.

**Fix.** Once a process has read an unknown constant of an enum, a `put` or `append` of that enum's `UNKNOWN` alone throws a `MappingException`, unless it goes over such a constant. A record that is built from parts and put under another key still keeps nothing that is unknown, as objects.md says of all fields.

**Cost.** Such a process must use `overwrite` to store `UNKNOWN` itself, and cannot append it to a queue. A process that has met no unknown constant notices nothing.

**Test.** `VersionsTest.anUnknownConstantThatIsCopiedAloneIsRefusedRatherThanReplaced`, which failed before the fix.
