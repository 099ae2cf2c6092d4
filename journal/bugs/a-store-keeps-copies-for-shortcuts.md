# A store's gateway kept whole copies that only shortcuts still held

Reports: none. Harm: broken promise. State: fixed.

**Found by** a soak, in which one store's live heap rose by 120 MB, or 55%, and stayed there.

**Cause.** After a stall of all servers, a main session had visited that store's gateway, whose hub then copied its 37 shares. A copy was dropped only when nobody held its share, and the shortcuts to that store never let go. So the hub kept and folded the objects for good.

**Fix.** A tap counts the holders that need the objects. A minute after the last has gone, the hub keeps only the tail again. Turns go by the main sessions for the moment that this takes.

**Test.** `ShortcutSessionTest.theObjectsGoOnceOnlyShortcutsHaveHeldTheShareForLongAndComeBackForAMainSession`.
