# A quota's refusal over HTTP has no outcome

Reports: a trial. Harm: broken promise. State: fixed.

**Found by** a tester who compared the answer with the table in `http.md`, before its release.

**How it showed.** A commit beyond a quota got 507 without `"outcome": "refused"`. The manual tells a program to send such a commit again with the same id, so it never learnt that nothing was written.

**Cause.** Every status from 500 on was taken for a passing trouble, whose id must stay usable.

**Fix.** A 507 resolves its id, as the other refusals do.

**Test.** `QuotaCommandTest.overHttpTheRefusalIsAnOutcome`.
