# Tests that changed with the cheaper store

| Test | Change | Why |
|---|---|---|
| `ByteWriterTest.aListThatIsPassedOnIsWrittenAsItCameAndWithoutItsNeighbours`, `aSmallListThatIsPassedOnDoesNotKeepALargePacketAlive` | Removed with `DecodedList` | `PlainPartsTest.plainPartsSayWhatTheirDecodingWouldAndKeepNoLargePacketAlive` demands both of the list that replaces it |
| `DecidingAheadTest` | Each seed also runs with mostly plain attempts, and the leader gets attempts as it would from the wire | The short way for plain attempts is compared with the full rules |
| The same | A rerun takes its id's next unused number | It could send two different attempts under one id, number and digest, which no sender does. In a new run (seed 722) the first was stale and the second not. A log of format 5 records a stale no and today's does not, so the two sides differed |
| `ScriptedGroup` | Passes attempts through their encoding | Its stories then take the way that real attempts take |
