# Nothing holds the history back while a continuous backup copies the cluster

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the operator's tools, by reading.

**How it showed.** The consumer did not exist until the first base was written. A full store keeps history only for consumers, so it could give up what the copy had to roll through, at every attempt. After a gap it was the same, as a consumer that has missed commits holds nothing back.

**Cause.** The consumer was taken to serve only for a warning.

**Fix.** It is created, or moved to the present, before each copy of the cluster, and the command names it then.

**Cost.** A first copy that is given up leaves a consumer to remove. A full store may refuse writes until the copy is done, as for any consumer that is behind.

**Test.** `FollowerTest.theConsumerHoldsTheHistoryWhileTheFirstBaseIsCopied`, which failed before the fix.
