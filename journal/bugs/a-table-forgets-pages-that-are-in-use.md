# A table forgets pages that are in use

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the TypeScript client.

**How it showed.** With 33 pages of one table in use, none stayed the same array, so each live query rendered for every commit.

**Cause.** A table remembered its last 32 pages.

**Fix.** It remembers each page weakly, for as long as anybody has it.

**Cost.** None.

**Test.** "Each of many pages in use" in `table.test.ts`.
