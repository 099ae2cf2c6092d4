# An optimistic transaction shows twice

Reports: 51. Harm: wrong answer. State: fixed.

**Found by** the tester of the TypeScript client and HTTP.

**How it showed.** Two optimistic transactions each took a job, and the first lost. For a moment the second showed with two jobs, one confirmed and one pending.

**Cause.** The view kept an extra run of the second body, made on top of the first. Its reads fitted again when the real run's commit arrived, and nothing knew that this was its own.

**Fix.** [The pending view](../decisions/typescript/pending-view.md) shows only real runs, and drops each when its id arrives.

**Test.** "A transaction whose rival has lost shows once" in `pending-orders.test.ts`.
