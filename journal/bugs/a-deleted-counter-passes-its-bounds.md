# An add after a delete could leave a counter beyond its bounds

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of HTTP and Python.

**How it showed.** From 5, a delete and an add of -3 in one HTTP commit left -3, with bounds of 0 and 9.

**Cause.** The guard replayed the transaction's earlier puts and adds by hand, and passed over a delete.

**Fix.** After any write but an add, the count is taken from `Effects.objectAfter`. HTTP uses that same code. TypeScript cannot delete a counter.

**Cost.** None.

**Test.** `OwnWritesTest`.
