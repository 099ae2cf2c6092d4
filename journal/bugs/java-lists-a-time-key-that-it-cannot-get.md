# Java listed a time key that it could not get

Reports: a tester. Harm: wrong answer. State: partly fixed.

**Found by** the tester of public reports.

**How it showed.** HTTP wrote the key `2027-01-05T10:00:00`. Java listed it as 10:00, found nothing under that, and booked the time again.

**Cause.** Java parsed any spelling of a time, but looks up only its own. Other languages store such a key as a string, so they cannot be held to one spelling.

**Fix.** A key that does not print back as it is stored throws a `MappingException`, which gives the right spelling. So does a read or write of an absent time that is there with its minutes, its seconds, or three, six or nine digits of a fraction. The entry can still be read and moved with string keys.

**Cost.** A miss on a time key looks at up to four more keys. In a share that is not open, those are fetched.

**What is left.** A miss tries only those spellings. Java parses others too, such as an instant with an offset, and there are too many to try. Listing such a key throws, but a `get` misses it, and a `put` books its time again.

**Test.** `KeyTypesTest.aTimeThatAnotherLanguageHasSpelledItsOwnWayIsNeitherListedNorMissed`. `anInstantThatIsSpelledWithAnOffsetIsNotBookedAgain` is expected to fail.

**For users.** Java's `get` and `put` miss a time key that another language has stored in a rarer spelling, such as an instant with `+00:00` for `Z`.
