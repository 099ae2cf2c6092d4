# Java listed a time key that it could not get

Reports: a tester. Harm: wrong answer. State: fixed.

**Found by** the tester of public reports.

**How it showed.** HTTP wrote the key `2027-01-05T10:00:00`. Java listed it as 10:00, found nothing under that, and booked the time again.

**Cause.** Java parsed any spelling of a time, but looks up only its own. Other languages store such a key as a string, so they cannot be held to one spelling.

**Fix.** A key that does not print back as it is stored throws a `MappingException`, which gives the right spelling. So does a read or write of an absent time that is there in another spelling: with any number of zeros, in small letters, with any offset, with the hour 24, or as a leap second. The entry can still be read and moved with string keys.

One search, `TimeSpellings`, serves the client's copy and the leader. It follows only the beginnings that some stored key has. An instant with an offset can lie anywhere in 36 hours, so both sides note which offsets a share's keys have had, and try only those. Searching minute by minute took 14 ms for a miss in a dense map, and stalled its leader. A transaction on a range asks the leader too. For its snapshots, a range's copy takes the keys that Java would spell otherwise, and its download looks for those up to two days beyond each bound.

A first fix tried five spellings by name, and took the rest for too many. It missed `+00:00`, which is what Python writes. A second left out the hour 24, leap seconds and offsets with seconds, and snapshots of a range.

**Cost.** A miss on a time key takes a few ordered look-ups, and as many again for each offset that its share has seen. An offset with seconds counts as 59. In a transaction on a range it takes one more round trip. Each new key is scanned for an offset.

**Test.** `TimeSpellingsTest` draws spellings. `KeyTypesTest.aTimeThatAnotherLanguageHasSpelledItsOwnWayIsNeitherListedNorMissed` and `anInstantThatIsSpelledWithAnOffsetIsNotBookedAgain` take every path.
