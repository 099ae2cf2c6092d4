# Timing each call

**Status: current.**

`hawser bench api` and its like for Node and Chromium time each call at 1,000, 100,000 and a million objects. The question was whether anything grows faster than its job needs. All runs here were on a busy machine, so only their proportions count.

No single read or commit grows by more than a tree's depth. In Node a `get` took 5, 5 and 10 µs, and a commit 2 to 8 ms at every size. These are the calls that touch all objects, in µs for each, before the change below:

| | Node, 100,000 | Node, a million, with a profiler | Chromium, 100,000, after the change |
|---|---|---|---|
| Open | 3.7 | 4.4 | 4.0 |
| Filter | 3.5 | 3.8 | 2.7 |
| Build a local index | 7.4 | 14 | 6.0 |
| Fill a map | 55 | 93 | 42 |
| Fill a list | 92 | 138 | 55 |

So filtering 2 million containers takes about 7.5 s in Node, where it took 41. At a million, Java filters an object in 0.34 µs, and fills a map in 23 and a list in 77.

**Filling is the worst gap.** A quarter of Node's time went to the collector, and a seventh to the tree's `put`. We guessed that keys were the cause, since a string that is joined from single characters is a rope. Keys are now made flat, and short ASCII text avoids the encoder.
Three pairs of runs at 200,000 objects, each pair at the same time, gave less than we had hoped:

| Seconds | Before | After |
|---|---|---|
| Fill a map | 12.6; 13.9; 11.1 | 11.4; 12.3; 10.1 |
| Fill a queue | 6.7; 6.7; 6.1 | 5.2; 5.0; 4.9 |
| Fill a list | 17.2; 16.5; 16.4 | 14.8; 13.4; 14.4 |
| Open | 0.70; 0.82; 0.65 | 0.60; 0.70; 0.59 |
| All elements of a set | 0.15; 0.17; 0.17 | 0.18; 0.18; 0.15 |

What is left is the tree, which copies a path for each change of a frame. Applying a frame's sorted changes in one pass should be next.
