# A repeated `delete(name)` destroys a later share of that name

Reports: a review of the documents' caveats. Harm: lost data. State: fixed.

**Found by** a search of the manual for hazards under default settings.

**How it showed.** It was reasoned, and not run. A deletion times out and takes effect, another process creates the name again, and a restarted job repeats the call. Each connection remembered its own unfinished deletions, which did not help another process.

**Fix.** The call without an id is deleted in Java and TypeScript, and so is that memory. `hawser delete` without `--id` only prints the ids.

**Test.** `LateOrdersTest.aDeletionThatIsRepeatedOnAnotherConnectionLeavesANewShareAlone`, `CommandsTest` and `orders.test.ts`.
