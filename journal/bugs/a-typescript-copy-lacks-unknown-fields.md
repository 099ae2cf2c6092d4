# A copy that TypeScript builds field by field can lack the unknown fields of an original that stays

Reports: K6. Harm: lost data. State: partly fixed.

**Found by** reading the manual.

**For users.** In TypeScript, a copy that you build field by field from an earlier read lacks its unknown fields, unless its values give it away and it is refused.

**How it showed.** A program builds a copy of a record, and leaves the original where it is. The copy lacks the fields that the program does not know, and nothing is refused. That happened in two cases: the copy gained a field and went into another collection, or the transaction neither read nor removed the original. The fields are gone only if a later transaction deletes the original.

**Cause.** The first case was let through on purpose, as it makes the same calls as a line in a log. In the second, the transaction has never met the original. Java knows such a copy by the identity of its strings, and JavaScript's strings have none.

**Fix.** A built object that has a value of a record which the run has met, under the same name, must name all of that record's fields.

For the second case, a connection remembers its last 2 MB of reads. We had thought that comparing by value would refuse every new record that shares a status with an old one. So only those fields count in which the records that were read mostly differ: they have over half as many values as the most varied field. Text goes before numbers. While a field has fewer than eight values, half of such fields must agree. A record that the object resembles as much, and of which it lacks nothing, clears it.

**What is left.** Three kinds of copy from an earlier read pass.

- One that keeps no telling value, such as a copy under a new number. It hands the library the very values of a new record.
- Without a shape, one that gains a field in a collection of another name. These are the calls of a page that makes a job of a container which it shows. Refusing them would spread [the refusals of correct programs](typescript-without-a-shape-refuses-one-version.md) to nearly every page. A shape settles it.
- One whose original the connection does not remember. It was read over 2 MB ago, by another connection, or not through a collection: by `find`, in the feed or the past, or by `follow` in a share that is not open.

**Cost.** Without a shape, a line in a log that repeats a field of a record which its transaction has read is refused. So is a new record that lacks an optional field, and has the number of one that was read with it. Among very few records, a status can pass for such a number. On a busy machine a read took 2.6 µs in place of 1.4, and the first built put after 10,000 new reads took 0.1 s, to index them.

**Test.** The copies in `edits.test.ts`, of which "a copy of an earlier read is refused though it gains a field in another collection" is expected to fail. `old-programs.test.ts` now also duplicates records that were read before the transaction.
