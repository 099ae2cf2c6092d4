# The wire format took a refusal for final, though an earlier copy may have committed

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester who followed up [a flood](a-flood-of-adds-stalls-a-group.md) whose counter was higher than its commits.

**How it showed.** A script that was written from the document sent 8,192 attempts twice in one session. Each was refused once, and had committed.

**Cause.** The document warned only of copies from an earlier session. But a gateway also forgets, in silence, an attempt whose group it cannot reach. Both libraries count all their copies, and were right.

**Fix.** The document now gives the libraries' rule. No code has changed.

**Cost.** None.

**Test.** None was added, as only the document was wrong.
