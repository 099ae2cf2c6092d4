# A process that wakes is refused on old news, in TypeScript

Reports: K21. Harm: broken promise. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** A call just after a pause was refused for a share that had been lost before the pause.

**Cause.** A run that met an unavailable share was refused without a look at `Waking`.

**Fix.** Just after a pause it waits for the share, and runs again if that comes back.

**Cost.** Such a refusal comes up to 1.5 s later.

**Test.** `lost-group.test.ts`, "a process that wakes waits for a share that was lost before its pause", which failed before the fix. The report had no reproduction for TypeScript.

**Review.** A tester put a real Node process through [the same pauses as the Java one](woken-process-is-refused-on-old-news.md). All its calls committed in the seven in which the group had come back. When the group stayed down, they were refused after 1.5 s. No browser was tried, and nothing was found.
