# An import doubled the backslashes of JSON that PostgreSQL's COPY wrote

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of imports, as a lead.

**How it showed.** `COPY (select row_to_json(t) from t) TO` doubles each backslash. If no text has a quotation mark, the file is still valid JSON. A line break in a text was then stored as a backslash and an `n`.

**Cause.** Only tables were examined for escapes.

**Fix.** Records are refused if each line is a whole row, all backslashes come in pairs, and the file is also JSON with each pair halved. `--escapes none` or `--escapes backslash` settles it, as for a table.

**Cost.** One more pass over the lines, which ends at the first single backslash. Ordinary JSON whose only escapes are those of paths such as `C:\temp` needs the option.

**Test.** The generated `CopiedJsonTest`.
