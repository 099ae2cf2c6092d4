# Unknown fields travel with the value

**Status: replaced.** Its merging gave way to [never-guessing](never-guessing.md) in 0.4.0, and that to [two-rules-for-unknown-fields](two-rules-for-unknown-fields.md) in 0.6.0.

## The problem

In 0.2.0 every put of a record was a patch, so the fields that a program did not know stayed with the key. An outside check had an old program swap
two slots, and `hazmat` ended on the other container. The README's own move dropped it.

## Edit or replacement

A Java record cannot be changed, so an edit is a put of a new record, and looks just like a put of another thing. We weighed three rules.

| Rule | Why not |
|---|---|
| A put always replaces. | Every edit by an old program would drop the new fields. |
| A put edits only if its transaction has read the key. | A form that is filled from a snapshot and then saved would drop them. |
| **A record that was read replaces, and one that was built edits.** | Chosen. When it guesses wrong it keeps too much, and `overwrite` says otherwise. |

What remains is a record that is moved and changed in one step. It was built, so it is an edit of its target. The documents say to call `moveTo` first.

TypeScript used to replace nested objects whole. It now merges them as Java does, so that there is one rule. That has a price: leaving a key out of a nested
dictionary does not remove it. A developer sees that on the first try, while the loss of a newer program's field is seen only after an upgrade, when it is too late.

## Knowing that a record was read

A record has no room for a mark, so `ReadRecords` keeps a weak reference to each. Our first thought was to remember only records with unknown fields. That
is not enough: in the swap, the container *without* `hazmat` must be known as read, or it inherits the field. Remembering only within a transaction fails in the
same way for values that come from a snapshot.

These are medians of five runs of a million, for a record of six fields and about 300 bytes, with a heap of 512 MB. The machine was busy with other builds (load
average 20 to 40 on 32 cores), so they show proportions only. Where there are two figures, the run was repeated.

| | get | get, change a field, put | Mean pause in the second loop |
|---|---|---|---|
| 0.2.0 | 235 to 347 ns | 779 to 1,031 ns | 1 ms |
| every record in a concurrent weak hash map | 1,282 ns | 2,804 ns | 10 ms |
| **records listed, and hashed only when needed** | 502, 612 ns | 1,647, 1,518 ns | 7 ms |

A read and then a write of an object with nothing hidden never asks, since both meanings give the same bytes. What is left is mostly the collector's work, about 130 ns
for each record that was read. We accept that for a rule without exceptions. We did not measure it end to end.

## Telling an unrelated record

Storing the class's name would make this exact, but would forbid renaming a record, and TypeScript has no name to store. So the fields are the evidence. "No field in common" alone is wrong
for a record such as `Slot(Container box)`, since null fields are not stored: an empty slot to which a newer version has added `reserved` shares no field with it. So that case is
believed to be a version if the fields are declared nullable, or if another object of the collection has one.

## One model for both clients

`model.test.ts` makes random transactions of an old and a new program, has either client play each on a real server, and compares the share with a model of 50 lines after every one.
Against the TypeScript client of 0.2.0, all four seeds failed.

## What real machines showed

The first table of records that had been read was one list under one lock, which was hashed and cleared out after each garbage collection. The microbenchmark above made that look cheap. In full `peak`, with
158 processes to a JVM, millions of records died in each collection, and every body in the JVM then waited for the lock. The trace showed it at once: a body's p99 was 200 ms, while the generator was on time.
The figures above are of that version. The table is now in 256 stripes, each of which drops its dead only when it fills.
