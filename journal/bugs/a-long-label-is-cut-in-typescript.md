# A long label is cut in silence, in TypeScript

Reports: none. Harm: broken promise. State: fixed.

**Found by** the author of b5c96ab4, while working on other fixes.

**How it showed.** A label of over 60 characters was cut. The documented limit is 64, and Java refuses more.

**Cause.** The client had a limit of its own, and cut to it.

**Fix.** `transact` and `tryTransact` throw a `RangeError` for over 64 characters, and a `TypeError` for half a surrogate pair.

**Cost.** A program with a longer label must shorten it.

**Test.** `transactions.test.ts`, "a label that is longer than in Java is refused", which failed before the fix. The test of half a surrogate pair there relied on the cut. It now demands that such a label is refused, and sends one of the full length.

**Review.** A second person read that both clients count a label alike.
