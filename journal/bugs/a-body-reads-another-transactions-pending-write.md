# An optimistic transaction's body reads another's pending write

Reports: 51. Harm: wrong answer. State: fixed.

**Found by** the tester of the TypeScript client and HTTP.

**How it showed.** A body whose outcome said one run had run twice. In its last run it read a permit whose transaction was aborted.

**Cause.** The view ran each body once more, on top of the pending writes, to show dependent transactions at once.

**Fix.** [The pending view](../decisions/typescript/pending-view.md) no longer runs bodies.

**Cost.** A transaction that reads what a pending one writes shows only when it has run again, about a round trip later.

**Test.** "A body runs only for its attempts" in `pending-orders.test.ts`.
