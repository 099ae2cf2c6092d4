# No small call does large work

**The problem.** A trial at 1,000 and 500,000 objects found calls that look small and move everything. `SmallCallsTest` and `small-calls.test.ts` now count their round trips, bytes and runs at two sizes.

| Call | Before | After |
|---|---|---|
| 500 known keys of an unopened map | A round trip each | One, with `getAll` |
| One key's history among 1,000 and 20,000 entries | 94 KB and 1,992 KB | Under 10 KB for both |
| The start of an unopened list | The whole list | Two round trips, with `slice` |
| Ten jobs for 20 and 400 takers of one TypeScript connection | 298 and 7,104 runs | Under 100 for both |
| 24 busy keys in two shares, at a round trip of 100 ms | Over 8.5 s | Under 8.5 s. See [its bug](../../bugs/a-read-of-two-busy-groups-starves.md) |

**Known keys.** The wire already had selections of named keys, for blind writes. A batch has 128 keys, so that one answer holds them if each has 1 KB, and 32 batches go together. An answer vouches only for the named keys, and not for the range between them, so a partial copy notes each key by itself. A request for each key would have needed no new state, but a gateway takes only 256 at once.

**The history** is filtered at the gateway, and not at the store. That needs no change between servers, and the client's link is the slow one. The time still grows with the span. A search does not know the type of its key, and each client has its own text for a tuple. So the gateway only tests whether each part of a stored key occurs in the text, and the client judges the rest.

**A slice** far into a list still passes over the pages before it in Java: 0.09 ms among 1,000 elements, and 3.3 ms among 500,000, where all entries took 1.1 s.

**Takers.** Waking the calls with equal reads strictly one after another would make fifty calls that wait for one flag take fifty round trips. So the others sleep on only if the first one's run writes what it has read, and for at most 250 ms.

**Not done: `size` of an unopened map** still downloads it. The leader cannot count 500,000 keys in one step, as it does nothing else meanwhile. Counts of pieces must then hold at one time, and the pieces' bounds shift at each renewal. Pages that know their counts would make it one step.
