# A test changed with the limit of TypeScript without a shape

**Second reading, in [the ninth check](../runs/0.4.0/checking-the-promises-9.md).** Stricter as a test, since it names the error. But it gives up the old one's aim, and now demands the refusal that was listed as a bug.

| Test | What replaces it |
|---|---|
| "A program of one version can delete a box and log its departure" in `edits.test.ts`, which was expected to fail | "The same calls log a departure or lose a field, so they are refused until shapes tell which". [No design](../bugs/typescript-without-a-shape-refuses-one-version.md) can pass the old one safely. The new one demands the refusal without shapes, and the commit with them |
