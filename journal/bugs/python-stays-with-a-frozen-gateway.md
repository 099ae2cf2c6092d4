# Python stays with a frozen gateway

Reports: none. Harm: broken promise. State: open, without a test.

**Found by** [the last check of the promises](../runs/0.6.0/checking-the-promises-14.md), in which two calls ended so.

**For users.** If a Python program's gateway freezes for up to five seconds, its copy stays there and lags, and a transaction can end as `Unavailable` with nothing written.

**What is known.** The package bears five seconds of silence, which is just how long that gateway was frozen. Its copy was still 2.4 s behind when the calls gave up, so they probably kept reading stale values. Java and TypeScript leave a gateway after 0.4 s.
