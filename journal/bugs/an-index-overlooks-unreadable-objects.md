# A local index said that a container was nowhere if it could not read it

Reports: 61. Harm: wrong answer. State: fixed.

**Found by** a review of what the manual called limits.

**How it showed.** `find` gave nothing for a container whose stored weight the constructor rejected, and only the log said why. A planner could then place it a second time.

**Cause.** The index left such objects out, so that one of them would not stop every look-up.

**Fix.** `find` throws while an entry is unreadable, and so does a `findAny` that misses. A hit is true whatever else is there. `skippingUnreadable()` gives the old behaviour to whoever asks for it.

**Cost.** One unreadable object stops those look-ups until it is repaired.

**Test.** `WrongTypesTest.anUnreadableObjectIsNamedAndStopsAnIndexUntilItIsRepaired`.
