# `find` missed an entry whose indexed field has a sealed type

Reports: 51. Harm: wrong answer. State: fixed.

**Found by** the tester of the Java client.

**How it showed.** `find` with the value just read from the field gave nothing.

**Cause.** The value was encoded by its own class, and so without the field `$type`.

**Fix.** The library cannot know whether the field is declared as the record or as its interface. So one request carries both forms (`SoughtValues`), and the leader answers for both at one moment.

A first fix sent two requests. Joining their answers would have mixed two moments, so it missed one kind if an index covered both. A cluster of 0.4.0 is still asked in that way.

**Cost.** A new form of the request in version 9.

**Test.** `SoughtValuesTest`.
