# A second open gives a stale copy, in Java

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the author of b5c96ab4, while working on other fixes.

**How it showed.** An `open` of a share that was open already returned at once, with a copy that could lack a confirmed commit. A `create` could so return a share that had been deleted.

**Cause.** Only a share that was still on its way waited for a fresh view. [The TypeScript client](a-second-open-is-stale-in-typescript.md) had been mended for all.

**Fix.** Every open of a share that the process has, or has asked for, ends only in a view that is fresher than the call. It sends a probe early for that, and first reads the messages that came with the frame.

**Cost.** A second open takes a round trip, or up to a probe's period, and fails while the cluster is out of reach.

**Test.** `SecondOpenTest`, both of which failed before the fix. Three tests of handles in `ViewsTest` and one in `OutcomesTest` now have their scripted gateway confirm the view, and demand the same as before.

**Review.** A second person ran 600 rounds in the simulation in which a process at another gateway committed or deleted just before the second `open` or `create`, also with a late gateway and a paused process. No copy was stale, and no share a deleted one.
