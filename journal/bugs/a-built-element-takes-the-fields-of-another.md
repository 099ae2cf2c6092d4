# An old Java program's edit of a nested list gives one element's unknown fields to another

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the clients.

**How it showed.** An old program replaced the first of two lifts with one that it had built, and that looked like the second. The second's container was then there twice, and the first's was gone. In another case it dropped the first of three, and renumbered the rest. The dropped container stayed, and the last was gone.

**Cause.** Stored elements were handed to equal items in the order of the list. A built item could so take the one that a later item had been read from, which brought the same fields again. And a built item that equalled any stored one did not count as added.

**Fix.** Items that were read claim their own elements first. An edit that drops an element with unknown fields is refused if it writes any built one of that type, in lists and in sets.

**Cost.** An old program can no longer drop such an element by writing the others as literals. It must keep those that it read. If nothing is dropped, a built element is still taken for an equal stored one, as a built record is an edit of what is there.

**Test.** `VersionsTest.aBuiltElementDoesNotTakeTheFieldsOfAnEqualOneThatWasReadAndStays` and `droppingOneElementAndRenumberingTheOthersIsRefused`, which failed before. One older test [was changed](../runs/0.3.0/changed-tests.md).

**Review.** A tester ran the first cases again, with a real server and an old and a new Java process. The replacement and the renumbering were refused, in a list and in a set, and the insertion was right. Of 300 random edits, 279 were stored rightly and 21 refused. Inserting at the front and renumbering all still commits, and leaves each number's unknown fields where they were, as the cost says. Dropping half of 6,000 such elements took 0.3 to 0.8 s, and 0.1 to 0.2 s before.
