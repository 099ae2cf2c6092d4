# Plans, and the dialects of tables

**Status: current.**

## The problem

The import read every table as a spreadsheet's. A dump of PostgreSQL [lost rows](../../bugs/quotes-in-a-tsv-swallow-rows.md) and [stored its null marks](../../bugs/a-database-dump-imports-as-wrong-text.md). What it printed was a sentence about the columns, which left out the separator and could not be given back.

## The plan is the options

| Option | Verdict |
|---|---|
| Always demand `--header` and `--key` | It would delete the most code, but [ordinary tables must need no option](../../bugs/ordinary-tables-now-need-options.md) |
| A plan in a format of its own | A second language for the same choices |
| **Print the options** | Chosen. The options' own parser reads a saved plan, so no choice can be missing from one of the two |

`CsvTest` reads each of its tables again by the printed plan, under another file name, and demands the same entries. The plan is printed once, after the columns have adapted to the cluster's types.

It gives an untyped key no type, and has `--columns` only if that was needed. Otherwise a plan that is used for next month's file would let in a row of totals, or put reordered columns into wrong fields.

Less guessing could go than I had hoped. Decimal marks for single columns went, as a plan has one. The checks of doubtful headers and titles stay: they refuse, and a printed plan that nobody reads protects no script.

## Three choices, and no named formats

I began with `--format csv|postgres|mysql`. Real output of PostgreSQL, MySQL, MongoDB and pandas showed that quotes, escapes and null marks come in nearly every combination:

| Source | Quotes | Escapes | Null | Needs |
|---|---|---|---|---|
| `COPY`, with a header | none | backslash | `\N` | nothing |
| `COPY`, or `INTO OUTFILE` | none | backslash | `\N` | `--columns` |
| `COPY` as CSV | double | none | empty, and `""` is text | nothing |
| `INTO OUTFILE` with commas | double | backslash | `\N` | `--columns`, and `--escapes` if it has any |
| `mysql --batch` | none | backslash | `NULL` | `--null` and `--escapes`, if it has those |
| `mongoexport` and pandas, as CSV | double | none | empty | nothing |

Only tabs together with `\N` count as proof of a dump. Where a weaker sign changes a cell, such as `C:\new` between tabs, the file is refused with both options. My first rule took any `\N` for the null mark, until PostgreSQL's CSV of the text `\N` turned that table's nulls into empty texts. Between commas, `\N` beside empty cells is now a doubt.

A column of only `t` may be tonnes, and one of only `f` a sex. So a column is boolean only if it has both, and the plan mentions the others.

Commons CSV still cuts the cells. It reads `\\N` as `\N`, and so as null, which a small reader in front of it prevents.

## What the file alone cannot tell

`Ada,Ulm` above `Bea,Bonn` differs from `Name,City` above it only in the meaning of its words. Release 0.6.0 took the first row for the header, and said so in the plan. That [dropped a row](../../bugs/a-table-without-a-header-loses-its-first-row.md), so a header now needs proof.

That release also took the absence of signs for proof of a spreadsheet, which [changed](../../bugs/a-postgresql-dump-without-nulls-loses-quotation-marks.md) [dumps](../../bugs/one-escaped-apostrophe-turns-off-a-dumps-escapes.md). Now a backslash that a database could have written, a quoted cell that could be text, and `\N` without tabs are each refused. So the sources above need `--escapes`, `--quotes` or `--null` where they have such cells.

Three conventions remain, as without them every spreadsheet's file would need options. An empty cell is absent unless something shows a dump. Between commas or semicolons, the ending `.csv` or a doubled quotation mark means RFC 4180. And tabs with `\N` mean a dump.

## Other ways to save a file

I generated 140 variants of a table, a dump and a file of records, as people and spreadsheets would save them. None crashed or lost a row. They showed one mistake: like a table, JSON records took their first field for the key, though the order of fields means nothing. They now need `--key`, or a field of that name.

After the rules for doubts were tightened, PostgreSQL 15 wrote 1,200 tables of awkward texts, as text and as CSV, with four separators. Without options 251 were read rightly, and the others were refused with an option. With their options all were right. Of 60 variants of a spreadsheet's file, only the one with tabs and a quoted cell newly needs an option.
