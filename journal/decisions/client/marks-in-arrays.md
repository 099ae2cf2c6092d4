# Did `moves` become slower after 0.6.0?

**Status: current.** It goes on from [cost-of-a-call](cost-of-a-call.md).

**Yes, by 3 to 12%.** In turns on 32 quiet cores, 0.6.0 made 99,800, 100,300 and 115,600 a second, and `f3721ba84` made 93,000, 87,900 and 112,400. The stage `running`, which includes a run's wait for the loop, rose from 0.3–0.5 ms to 0.7–1.0.

By a profile, taking and leaving seats in the [order of writes](order-of-writes.md) was 27% of the loop, where it had been 10%. Its marks had become a hash map, which the body's thread makes. The loop then waited for the map, its table, each node, name and key, and again when it removed each line.

The body's thread now also writes the marks into two arrays, with their hashes, and the loop prefetches those. A line keeps its hash, so a name is read only if two hashes are equal. The order fell to 18% of the loop in the next profile, and a comparison of empty maps was then removed too.

These runs took turns on 32 quiet cores. The new build has the arrays, [the naps](napping-loops.md), and [less inlining in the drivers](a-starved-client.md), so they do not tell those apart.

| | Before | After |
|---|---|---|
| `moves`, thousand a second | 81; 93; 102 | 95; 100; 99 |
| Its stage `running`, mean in ms | 0.82; 1.00; 0.78 | 0.76; 0.69; 0.70 |
| `schedule`, thousand a second, after only 7 s of warm-up | 21; 24; 26 | 33; 26; 30 |
| Its visible p99, ms | 126; 50; 46 | 43; 59; 39 |

**The gain in `moves` is within the noise, and `running` is still twice as long as in 0.6.0.** So the regression is at best partly mended.

## What stands in the way

The goal of 250,000 is missed by over half. No step of the loop is above a tenth now: prefetching 10%, the lines of keys 10%, frames 8%, sockets 12%, and comparing reads with the view 5%. The gateway's lane would end near 150,000.
