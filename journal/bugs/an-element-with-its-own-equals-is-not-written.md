# An old Java program's change to an element of a nested set is dropped, if the element's `equals` goes by its id

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the clients.

**How it showed.** One seal of a set had an unknown field. An old program replaced another by a broken one of the same id, and was told that it had committed. The seal was still intact.

**Cause.** An element that equalled a stored one kept the stored bytes. So did the key of a nested map.

**Fix.** They are kept only if the two are also encoded alike. Otherwise the element or key is an edit of the stored one, and if several stored ones are equal to it, the edit is refused.

**Cost.** An edit of a set or map with hidden parts encodes its elements or keys twice more, which was not timed.

**Test.** `VersionsTest.anElementOrKeyThatIsEqualByItsIdAloneIsStillWritten`, which failed before the fix. The tester's cases no longer show it on a real server.

**Review.** A tester read the change and found no fault. Random edits of nested sets and maps, with one version of the types, were all right on real servers. None of those records had an `equals` of its own.
