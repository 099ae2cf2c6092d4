# One flipped bit cuts a continuous backup short

Reports: none. Harm: lost data. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** With one wrong bit in a record's length, `--check` called the folder whole, and a restore had 3 of its 100 commits.

**Cause.** No checksum covered the length, and one that pointed past the file's end passed for a record that was still being written.

**Fix.** In backup format 4 the running checksum covers the format and each length, and is checked before the body is read. In an older log, a record passes for unfinished only if its bytes are the beginning of a record: its decoder must run out of them, and no whole record may follow within them. A log that is cut within its head is now damage too, as it gets its name only once the head is durable.

A newest log that has lost its end is the same as an earlier copy of itself, in any format.

**Cost.** Four bytes for each record. 0.4.0 cannot read the new files.

**What we tried first.** The reader looked for the point at which an older record's checksum fits. That missed a record with a second flaw.

**Test.** `DamageTest` flips each bit of a base and a log, cuts both at each length, and flips each length in a saved log of format 3. It also overwrites that log with seeded garbage, and cuts it.
