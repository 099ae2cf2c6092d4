# What TypeScript reads through a reference escapes the check of copies

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the clients, from reading.

**How it showed.** A transaction followed a reference, and put a copy that it had built field by field. The copy lacked the unknown field, though the same after `get` is refused.

**Cause.** `follow` did not tell `Edits` what it had read.

**Fix.** It does, and takes a shape, by which a program says which fields it knows.

**Test.** "So is a copy of what a reference leads to" in `edits.test.ts`.
