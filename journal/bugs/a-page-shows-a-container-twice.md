# A React page shows one container in two slots while an object is in doubt

Reports: T1. Harm: wrong answer. State: fixed.

**Found by** the reviewer of the TypeScript client.

**How it showed.** A hook whose scan met a doubt kept its last list, while another hook showed a later move out of that list.

**Cause.** `LiveQuery` kept its result in doubt, however old.

**Fix.** A live query's result is always what a run on the snapshot gives, so in doubt it has none. A new doubt on something that was read outdates the result even if no value has changed, since that object may have moved on to a share that is shown. `hawser.liveQuery` takes a third argument, which is told of that.

**Cost.** A hook gives `undefined` for as long as the doubt lasts, unless its query catches the error. A listener of `liveQuery` without the third argument is given `undefined`, and its type says so.

**Test.** `examples/react/test/page.test.ts`, "while one object is in doubt", in Chromium, and two tests of doubts in `live-queries.test.ts`, which failed before the fix. Its first reproduction is gone.

**Review.** A second person found that a listener without the third argument kept its last result, and so did any whose query began to throw. Both are now told. Two tests in `live-queries.test.ts` failed before, and one in `frames.test.ts` now also demands the `undefined`. Java had [a bug of the same kind](a-java-live-query-misses-doubts.md).
