# The example pages hide or keep their news

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the two pages.

**How it showed.** In the console, a failed move's message could be off screen, and Escape did not end a drag. The finder kept its last answer while it was cut off, and called `haru-798139` and `HARU 139` not in the port. The React example gave no warning at a reload while it saved, no age while it was cut off, and a failed connection was one button of 450 characters. In both, notices never went away.

**Cause.** The pages' tests used a large window, a well-formed number, and one failure at a time.

**Fix.** A failed move shows over the map for 12 s, and so long does a schedule's notice stay. The finder says what it is looking for, takes only its last search's answer, and looks for a part of a number on the map. The React example warns, shows its age, and folds away an error's details. Its notices go with a retry or a click.

**Cost.** None.

**Test.** The tests under this page's name in `console.test.ts` and `page.test.ts`.
