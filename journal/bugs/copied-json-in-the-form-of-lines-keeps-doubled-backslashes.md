# JSON from COPY in the form of an export's lines keeps doubled backslashes

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the first fixes of 0.7.0.

**How it showed.** Rows with the columns `share`, `collection`, `key` and `value` were imported with a backslash and an `n` for each line break. With `--escapes backslash` they became plain records, so each value gained a level.

**Cause.** [The check for doubled backslashes](an-import-doubles-the-backslashes-of-copied-json.md) looked only at plain records, and any option for tables chose those. The first fix still spared files that looked like exports, since an export of the text `C:\new` had the same bytes as such a copy.

**Fix.** All lines are checked, and `--escapes` alone leaves them lines. An export now writes a backslash as `\u005c`, which is the same JSON and which `COPY` cannot have written. So it never has two readings. An archive of any release is spared if it still has the digest in its name.

**Cost.** A plain export of an earlier release needs `--escapes none` if each of its backslashes could be doubled. No rule can avoid that, as the bytes are the same. Lines are read once more before the import, up to the first single backslash.

**Test.** `CopiedLinesTest`, whose `soAreThoseThatLookJustLikeAnExport` failed before, and the generated `CopiedJsonTest`.
