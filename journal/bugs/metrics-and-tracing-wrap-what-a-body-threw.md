# Metrics and tracing wrap what an asynchronous body threw

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the clients, by reading.

**How it showed.** A handler on the future of `transactAsync` was given what the body threw. With an outcome listener or with tracing it was given a `CompletionException` around that, so turning on metrics changed how a program handled its errors.

**Cause.** Both returned a dependent stage, and those wrap failures.

**Fix.** Both complete a future of their own. So listeners now also hear the outcome of a call whose future has been cancelled.

**Cost.** None.

**Test.** `anAsynchronousCallFailsWithTheVeryThingThatItsBodyThrew`, in `HawserMetricsTest` and `HawserTracingTest`.

**Review.** A tester ran a program against a real server with metrics, tracing, both and neither. `transactAsync` and `runAsync` failed with the very thing that was thrown, also an `Error`, a `CompletionException` or a `CancellationException`. Fifty cancelled calls all committed, were timed and ended their spans, and no future was left pending by a close. Nothing was found.
