# One time key in another spelling blocked a whole map in Java

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the clients' fixes. No release had it.

**How it showed.** If the earliest key of a map of `LocalDateTime` was `2027-01-05T10:00:00`, every use of the other keys threw.

**Cause.** [The check of spellings](java-lists-a-time-key-that-it-cannot-get.md) lay in the step that also judges a map's type by its first key.

**Fix.** A sample need only parse. The spelling is checked where a key is built for the program.

**Cost.** None.

**Test.** `KeyTypesTest.aFirstKeyInAnotherSpellingBlocksNoOther`.
