# An import beside others stalls for two minutes

Reports: none. Harm: hang. State: open, without a test.

**Found by** a tester of the first fixes of 0.7.0, and again in the check of [a fix](imports-side-by-side-fail-as-their-one-commit-stops-fitting.md).

**For users.** If several imports run at once, and each takes about a tenth of a server's heap, one may wait for two minutes before it goes on. Give them `--in-steps`.

**How it showed.** Three files of 20 MB went into new shares at once, on a server of 512 MB. All succeeded, but only after about 127 s, in two runs of two on a busy machine. They took 6 s while imports always filled new shares in steps.

**Cause.** It has not been traced. The time is the deadline of the import's transactions, so its one large commit probably waits for room until then, and is only then refused.
