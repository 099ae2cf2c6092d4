# HTTP refuses a commit that writes one element of a list twice

Reports: 51. Harm: broken promise. State: fixed.

**Found by** the table of writes, which runs the same cases in Java, TypeScript and HTTP.

**How it showed.** A commit that deleted an element and appended it again, to move it to the end, got 400. Both libraries commit it, and no document named such a limit.

**Cause.** Whether an element is there was left to a guard, which sees the state before all of the commit's writes.

**Fix.** The commit's own last write of the element decides, if there is one.

**Test.** `write-table.test.ts` makes each of 26 writes, and each pair that can meet, as an older and a newer program. Seven paths must leave the same bytes. It allows two differences: HTTP guards no unknown fields, and Java refuses a write at once where TypeScript does so when the body returns.
