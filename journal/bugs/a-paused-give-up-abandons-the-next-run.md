# A paused `discard` gave up the next run of the file, after its commit

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of [the fix for abandoned imports](an-import-killed-at-its-commit-leaves-its-shares-closed.md), which brought it in.

**How it showed.** A `discard`, or a gateway that settled an import, was paused. Another finished its work, and the file was imported again. The paused one then went on, and the new run's 2,500 new shares were deleted, though its change to a share in use stayed.

**Cause.** `LeftImport` opened shares by their names, and listed them anew for each step. A later run of the file has the same names and the same filler.

**Fix.** It takes the ids of the closed shares once, and touches no others. A share that was opened by its name must be of the generation that was listed.

**Cost.** It lists the closed shares once more, which we did not time.

**Test.** `ImporterTest.whoeverEndsOneRunLeavesTheNextOfThatFileAlone` covers the listing. Only the tester's script, with real pauses, covers the check after opening.
