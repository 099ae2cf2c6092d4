# `hawser watch` drops changes for good if one changed object is in doubt

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the clients.

**How it showed.** `hawser watch --all`, started on a share with a doubt, logged a stack trace and never printed the objects that were there.

**Cause.** `ShareInspector.changedItems` read each changed key, and threw at the first in doubt. The call counted as delivered.

**Fix.** It marks such an item, and goes on. The command prints `in doubt` in place of the JSON, and prints the object again [when the doubt ends](a-watcher-keeps-a-container-twice.md).

**Cost.** A program that parses the lines must know one more word, and `ShareInspector.Item` has one more component.

**Test.** `WatchingDoubtsTest.anInspectorMarksWhatIsInDoubtAndShowsTheRest`.

**Review.** A tester ran six `hawser watch --all` commands against real servers that were paused, cut off and killed, with all five kinds of collection. They printed about 1,400 lines of `in doubt`, threw nothing, and added up to the data at the end.
A directed run found a small gap, 3 times of 3. If a list was emptied in the call in which a doubt on its order began, and the attempt was aborted, the order's last line stayed `in doubt`.

That is mended. `WatchingDoubtsTest.theOrderOfAnEmptyListIsToldAgainWhenADoubtOnItEnds` failed before.

**Review.** A tester reran the directed case once on real processes, and `[]` was printed when the doubt ended. In a minute of pauses, cuts and kills, two `hawser watch --all` commands printed about 650 lines of `in doubt`, and added up to the data at the end.
