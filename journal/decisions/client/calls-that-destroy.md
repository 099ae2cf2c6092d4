# No plain Java call destroys data in silence

**Status: partly replaced.** Since 0.6.0, deleting a share takes its id, because [a repeated delete destroyed a later share](../../bugs/a-repeated-delete-destroys-a-later-share.md). The rest holds.

## The problems

Trials of everyday use found three. `moveTo` replaced what was under its target. Increments that read `hawser.snapshot()` inside a body lost 19 of 40 updates. And a `take` whose future was cancelled, or had timed out, consumed a job that came two seconds later.
Looking for their like found more: a list's `append` replaced the element with that id, and the refusal of a repeated `delete(name)` held only once, so that a retry loop deleted the new share with its third call.

## Occupied keys

A move or an insertion reads its target, and throws if that is occupied. A guard would have kept insertions blind, but its abort does not say what to do, and cannot be caught inside the body. A read of an absent key conflicts only with a writer of that very key.
There is no second method to replace. Deleting first says the same, and such a key is not read, so a replacement stays blind.

## Snapshots in a body

Every read of a snapshot looks at a thread-local flag, so an earlier snapshot throws too. The first plan was to offer only `snapshot.unchecked()`. But the demo and the benchmarks search the latest state for a candidate in each run, and then read it through the transaction.
A snapshot from before the call would be stale in a later run, so there is `tx.unchecked()` too. A read on another thread, which the body waits for, cannot be noticed.

## Leaving a future

The loop and the caller race for one gate. An attempt that writes closes it, and a denial opens it. What should a timeout do while it is closed?

| Option | Result |
|---|---|
| Fire, as before | The job is taken, and given to nobody. |
| Complete with *unknown* | It is honest, but turns a commit that is a millisecond away into work for the caller. |
| **Wait for the verdict** | Chosen. The call's deadline still bounds the wait. If the attempt is denied, the timeout takes effect. |

Stages that depend on the future share its gate, since `thenApply(Outcome::orThrow).orTimeout(...)` is the usual way to write it. The gate stays closed until the stages that run at once have the outcome.
A timeout that came during a commit that succeeded is dropped, since firing it late could still keep an asynchronous stage from getting the job. Futures that only wrap it, as `allOf` or an outer `thenCompose` do, are out of the library's reach.

An interrupt still ends a blocking call as unknown, and that outcome now keeps the body's value. A deletion or an operator's command that has gone out cannot be recalled, so `cancel` returns false and the future fails as unavailable. Opening, creating and resolving destroy nothing, and cancelling them only ends the wait.

## Deleting by name

Making the id compulsory was considered. Programs would then write `delete(name, locate(name).id())` inside their retry loops, which has the same hazard and defeats the connection's memory of unanswered deletions. So `delete(name)` stays, and that memory now lasts until a call names the new share's id.
