# One key with a new enum constant made a whole map unusable for the old release

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of a Java service.

**How it showed.** A newer program stored a key whose constant sorted first. Every read and write of the older one then threw.

**Cause.** The type of key was checked by building the map's first key.

**Fix.** The check looks only at the number, types and forms of the key's parts. It calls no constructor, and takes any string for a constant.

**Test.** `KeyTypesTest.aFirstKeyThatThisVersionCannotBuildLeavesTheOthersUsable`.
