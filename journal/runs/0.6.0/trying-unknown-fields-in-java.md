# Trying unknown fields in Java

This was a short second reading of [the two rules](../../decisions/client/two-rules-for-unknown-fields.md), with runs in the simulation.

| Question | Answer |
|---|---|
| Does a map of plain values remove a record unseen? | [It did](../../bugs/a-plain-value-replaces-an-unseen-record.md). A `Replace` for each plain put would have made every replica merge, and a guard would have left the fastest path, so the leader judges the put by itself. |
| Does a blind delete keep a late field at version 10? | Yes. `UnknownFieldsRaceTest` shows it on simulated servers of that version, and fails without the fallback. No server of 0.5.0 was run. |
| Do the benchmarks' moves send the guard? | Not by the code. `peak` and the demo delete a key that they have read, and `moves` deletes none. This was not measured. |
| Is a renamed `String` that reads as null a true limit? | It is without a schema. Nulls are not stored, so the bytes equal those of a newer object whose old field is null. Rule 1 keeps the stored field. |
| Is the unreadable result of two blind updates a true limit? | It is while they are blind, since no server has the constructor. An object of a share that is not open is fetched and tried too, without counting as read, as `UpdateTrialTest` shows. |
| Is the unchecked order of a key a true limit? | In a collection of 0.5.0 it is, as no names were stored. In a feed it is not, and the reader now [fetches the note](../../bugs/a-feed-reads-a-reordered-key.md). |
| Is rule 2's flag too wide? | It only refuses, and a narrower one would let a copy into another collection pass. |
| Does `asNew` on a Kotlin `data object` lose a field? | It exempts that object from rule 2 for good, as it does any record kept in a constant. Rule 1 counts stored bytes, so by the code nothing stored is removed. |

## The check of plain puts, on three real servers

One Java program kept overwriting some keys with records, while others overwrote them with strings.

| Writer | Result |
|---|---|
| Java, of either release | All committed, but some [only after hundreds of attempts](../../bugs/a-denied-blind-write-starves.md). |
| TypeScript of 0.5.0 | All 100 committed, in at most two runs. |
| HTTP | All 60 committed. |
| `import --overwrite`, of either release | It finished. A restore was not run. It fills closed shares, in which nobody else writes. |

The leader's fastest path already decoded a put whose key had been written since the snapshot, and it now also looks at the name of the first field. That was read, and not timed.

In a share that is not open, the fetch has a price. Each figure is of one run on a busy machine, with the client of 0.5.0 first. 500 single puts took 1.06 to 1.75 s and 1.19 to 2.19 s, in three rounds. One transaction of 5,000 puts took 34 to 134 ms and 30 to 179 ms. One that deleted 150 values of 400 KB took 133 and 448 ms.
