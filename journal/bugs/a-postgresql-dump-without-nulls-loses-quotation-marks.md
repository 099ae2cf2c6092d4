# A PostgreSQL dump without nulls is imported with changed texts

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of public reports, with files that PostgreSQL 15 wrote.

**How it showed.** With tabs, the text `"Maersk, Line"` lost its quotation marks. With bars, a line break was stored as a backslash and an `n`.

**Cause.** Without a `\N`, only some quoted cells raised a doubt, and escapes only between tabs.

**Fix.** Any backslash that a database could have written, and any quoted cell that could be text, is refused with its option. [The decision](../decisions/cli/import-plans.md) names what still counts as proof.

**Cost.** A spreadsheet's file needs `--escapes none` for a path such as `C:\new`, and one with tabs may need `--quotes double`.

**Test.** `DialectsTest`, which also passed with 40,000 seeds.
