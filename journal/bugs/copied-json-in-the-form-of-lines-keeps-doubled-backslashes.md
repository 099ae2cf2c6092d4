# JSON from COPY in the form of an export's lines keeps doubled backslashes

Reports: none. Harm: wrong answer. State: partly fixed.

**Found by** a tester of the first fixes of 0.7.0.

**For users.** If PostgreSQL's `COPY` has written lines that begin with `share`, `collection` and `kind`, just as an export's do, import them with `--escapes backslash`. Otherwise their backslashes stay doubled.

**How it showed.** Rows with the columns `share`, `collection`, `key` and `value` were imported with a backslash and an `n` for each line break. With `--escapes backslash` they became plain records, so each value gained a level.

**Cause.** [The check for doubled backslashes](an-import-doubles-the-backslashes-of-copied-json.md) looked only at plain records, and any option for tables chose those.

**Fix.** Lines are checked too, and `--escapes` alone leaves them lines.

**What is left.** A file that names kinds as an export does is not checked. An export of the text `C:\new` has the same bytes as such a copy, and an export must load without an option.

**Cost.** Lines without kinds are read up to three more times before the import. An export pays for one line.

**Test.** `CopiedLinesTest`, in which `soAreThoseThatLookJustLikeAnExport` is expected to fail.
