# One escaped apostrophe turns off all escapes of a dump

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of backups, imports and exports.

**How it showed.** A dump with tabs and `\N` had `O\'Brien` in one cell, and every escape of every row was stored as it stood.

**Cause.** One backslash before an unknown character counted as proof that none escapes.

**Fix.** The apostrophe is a known escape. An unknown one beside a known one, or beside `\N`, is a doubt that `--escapes` settles.

**Cost.** See [the dump without nulls](a-postgresql-dump-without-nulls-loses-quotation-marks.md).

**Test.** `DialectsTest`.
