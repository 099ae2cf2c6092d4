# An import stores a database's null marks and escapes as text

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester who tried the public reports of other products.

**How it showed.** From PostgreSQL's `COPY`, `\N` was stored as text, the numbers beside it became text, backslashes stayed doubled, and `t` and `f` were no booleans. A quoted cell of white space was dropped.

**Cause.** The import knew only a spreadsheet's dialect, in which any blank cell was absent.

**Fix.** Quotes, escapes and the null mark are [three choices of the plan](../decisions/cli/import-plans.md). A file that could be read in two ways is refused.

**Test.** `CsvTest.aDatabasesDumpKeepsItsNullsEscapesQuotesAndBooleans`.
