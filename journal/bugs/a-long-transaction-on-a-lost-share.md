# A long transaction on an unavailable share gives a false reason

Reports: T15. Harm: broken promise. State: fixed.

**Found by** the reviewer of the TypeScript client.

**How it showed.** It waited out its deadline, and was aborted as `nothingChanged`.

**Cause.** An outline that was stopped was always taken to wait for a change.

**Fix.** An outline that does not finish is treated as a body that does not.

**Cost.** None.

**Test.** `lost-group.test.ts`, "a long transaction on a lost share is refused at once", which failed before the fix. Its first reproduction is gone.

**Review.** A second person tried outlines that catch the error and go on, throw another or wait for a change, and one that was waiting when the share was lost. Each was refused as unavailable at once.
