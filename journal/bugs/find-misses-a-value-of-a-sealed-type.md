# `find` misses an entry whose indexed field has a sealed type

Reports: 51. Harm: wrong answer. State: partly fixed.

**Found by** the tester of the Java client.

**How it showed.** `find` with the value just read from the field gave nothing.

**Cause.** The value was encoded by its own class, and so without the field `$type`.

**Fix.** The library cannot know whether the field is declared as the record or as its interface. So it asks for both forms at once, and gives the matches with `$type` if there are any.

**Cost.** Such a lookup takes two requests.

**What is left.** If one index covers fields of both declarations, it gives only those of the interface. Joining the two answers would mix two moments, so one request would have to carry both forms.

**Test.** `SoughtValuesTest`. Its `alsoIfOneIndexCoversFieldsOfBothDeclarations` is expected to fail.

**For users.** If an indexed field is declared as a sealed interface in some entries and as its record in others, Java's `find` can miss the second kind.
