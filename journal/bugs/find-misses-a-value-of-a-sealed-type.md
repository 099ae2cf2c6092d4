# `find` misses an entry whose indexed field has a sealed type

Reports: 51. Harm: wrong answer. State: fixed.

**Found by** the tester of the Java client.

**How it showed.** `find` with the value just read from the field gave nothing.

**Cause.** The value was encoded by its own class, and so without the field `$type`.

**Fix.** The library cannot know whether the field is declared as the record or as its interface. So it asks for both forms at once, and gives the matches with `$type` if there are any.

**Cost.** Such a lookup takes two requests. If one index covers fields of both declarations, it gives only those of the interface.

**Test.** `SoughtValuesTest`.
