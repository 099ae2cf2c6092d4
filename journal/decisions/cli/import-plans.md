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

`Ada,Ulm` above `Bea,Bonn` differs from `Name,City` above it only in the meaning of its words. To refuse both would refuse an ordinary spreadsheet, so the first row is taken for the header, and the plan says that this is assumed. [Two other cases](../../bugs/two-tables-that-were-still-misread.md) that were listed here show a sign, and are refused.

## Other ways to save a file

I generated 140 variants of a table, a dump and a file of records, as people and spreadsheets would save them. None crashed or lost a row. They showed one mistake: like a table, JSON records took their first field for the key, though the order of fields means nothing. They now need `--key`, or a field of that name.
