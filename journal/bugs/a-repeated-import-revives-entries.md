# An import that is run again brings back what has been deleted

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a reader of the hazards that the manual called limits.

**How it showed.** A container was moved after an import. The same command, run again, put it into both slots.

**Cause.** To resume, an import wrote whatever the cluster lacked.

**Fix.** Each share has [a note](../decisions/cli/closed-shares.md) of how far each file has come, and a finished file is refused.

**Cost.** A deliberate repeat needs `--again`.

**Test.** `ImporterTest.afterACrashAtAnyStepEachShareIsClosedUntouchedOrWholeAndASecondRunRevivesNothing` and `anImportInStepsGoesOnWhereItStoppedWhateverHasBeenDeleted`.
