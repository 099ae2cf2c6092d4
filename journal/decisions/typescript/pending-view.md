# How does the pending view know that a commit has arrived?

**Status: current.**

A live query shows a confirmed snapshot with the optimistic transactions on top. One that is shown after its commit has arrived shows twice, and one that is dropped before then makes the page go back. A frame can come before or after its outcome.

| What has come | What the view does |
|---|---|
| An entry with the transaction's id | It drops the run with that frame |
| The outcome, with the commit's time | It drops the run when the snapshot reaches that time |
| A catch-up of a share that the run writes, and no outcome | It stays on the snapshot from before the catch-up until the outcome comes |

A catch-up names no ids, so the third case cannot be decided. The view waits for as long as the call does. A share or range that is opened meanwhile has no copy of that earlier time, so it counts as in doubt. There is no wait for a run that has not been sent, or whose commit is in doubt, since the snapshot then surely lacks it. Nor is there one for a run whose share is closed or unavailable, which does not show anyway.

## Calls that wait

A call that waited for room had not run, and so [showed nothing](../../bugs/typed-letters-are-lost-on-a-slow-link.md). The view now asks a call to run whenever it has no run that stands on the confirmed snapshot. Such a run is counted, reads nothing that is pending, and is never sent. No run follows one that may commit, so the run that commits is always the body's last.

Calls that rewrite the same entries have all read the confirmed value, and cannot show on top of each other. The last one shows, since the order of writes has it commit last. Our first attempt ran bodies on top of the pending writes, until the test of the last option below reminded us why that had been removed. Letting optimistic calls skip the queue would have mended only the first cause, and given up the limit on what is in flight.

## Options

- **Hide a run whenever its keys change.** This was the first design, and it [garbled typed text](../../bugs/pending-writes-vanish-though-they-commit.md).
- **Do that only at catch-ups.** A slow link gets one catch-up after another, and would garble text in the same way.
- **Wait for a second, and then guess.** This was the second design. Writes still vanished when an outcome was late.
- **Have catch-ups name the session's commits.** It would be exact, but a gateway does not know those that another gateway passed on.
- **Run each body once more on top of the pending writes.** Dependent transactions showed at once, but [bodies read what never committed](../../bugs/a-body-reads-another-transactions-pending-write.md), and the page could show writes that no real run made. It was removed.
