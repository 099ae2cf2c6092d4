# An import beside others stalls for two minutes

Reports: none. Harm: hang. State: fixed.

**Found by** a tester of the first fixes of 0.7.0, and again in the check of [a fix](imports-side-by-side-fail-as-their-one-commit-stops-fitting.md).

**How it showed.** Three files of 20 MB went into new shares at once, on a server of 512 MB. All succeeded, but only after about 127 s, in two runs of two on a busy machine. They took 6 s while imports always filled new shares in steps.

**Cause.** It lay in the clients, and could meet any large commit. A gateway that lacks room for the moment refuses a copy, and the client sends another soon. Meanwhile the other imports' data lowered the limit for one commit to below this one's size. A client [holds back the repeats](a-commit-too-large-to-arrive.md) of such an attempt until the limit rises, and did so even when every copy had been refused. The limit did not rise, so the call was refused only at its deadline.

**Fix.** Both clients refuse the call as overloaded once a repeat is over the limit and the attempt cannot have been applied, as they do before a first copy. The import then goes on in steps.

**Cost.** Such a call no longer commits if the limit rises again before its deadline. The three imports now take 5 to 6 s, in three runs of three on a busy machine. An attempt with an unanswered copy still waits, as it may have been applied.

**Test.** `OutcomesTest.oneThatWaitsForRoomIsRefusedOnceTheLimitFallsBelowIt`, and the test of the same name in `commit-limit.test.ts`. Both fail without the fix.
