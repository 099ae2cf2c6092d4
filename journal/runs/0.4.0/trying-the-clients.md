# Trying the clients

Somebody who had written none of them tried the new rules for unknown fields, guards and calls that destroyed data. The programs used the public API, the server's distribution and the packed npm client, on three servers with two groups.
A lagging view was made by having another connection commit during a body's first run. The five cases that had shown the old losses passed unchanged.

## What failed

| What was tried | Page |
|---|---|
| A rebuilt record whose original is removed unread, from a lagging view. All 12 forms in Java and all 6 in TypeScript lost a field. | [Fixed](../../bugs/an-unread-original-gains-a-field.md) |
| A constructor that rebuilds and normalises a nested record | [Fixed](../../bugs/a-constructor-changes-a-nested-identity.md) |
| A guard on a field that a constructor works out | [Fixed](../../bugs/a-guard-on-a-derived-field.md) |
| JSON in an update, a dictionary with the library's mark, `discard`, and a nested guard with a shape | [Fixed](../../bugs/four-gaps-in-typescripts-checks.md) |
| TypeScript without a shape, where a copy of another object takes the original's place | [Fixed](../../bugs/a-rebuilt-box-gives-way-in-typescript.md) |
| TypeScript programs of one version without a shape | [Open](../../bugs/typescript-without-a-shape-refuses-one-version.md) |

The random tests had missed the first because their edits run on a current view, and the races had the copy and the original under one key.

## What held

- **Unknown fields.** Records from a form, put over the same key or another, in either order of put and delete. Blind puts from a lagging view. Queues, lists, references, indexes, sets, map keys, sealed types, stand-ins, and an identity that two records share. Immer's results and drafts, and Vue's proxies.
- **Clones.** Eleven kinds of value, at eight depths, through six ways of copying and five ways of writing. Only JSON was ever refused or changed.
- **Guards.** In TypeScript with a shape, 800 combinations of the form that the view shows, the form that is stored and the guard, flat and nested, on small objects and on ones of 20 KB: no wrong verdict. In Java, floats from the smallest to infinity, NaN, the negative zero and defaults.
  Of 1,200 random Java transactions with guards on up to three objects, all from a lagging view, 3 passed wrongly before the fix for derived fields and none after it. Only the second run spanned two groups.
- **Moves and inserts** onto a key that has just been filled are refused, and onto one that has just been emptied they commit.
- **Snapshots in a body.** Fifteen ways to read one in Java and nine in TypeScript throw, also through an index or another connection.
- **Leaving a call.** Six Java workers gave up 8,232 takes of 1,000 jobs at random moments, and four in TypeScript gave up 924 takes of 500. No job was lost or doubled.
- **The programs in the documents of 0.3.0** run on this release, but for four. Three rebuild a record over unknown fields, and one inserts a list's id twice. Each has its upgrade step.
- **Defaults.** A data folder has the mode 700 and its files 600. A key set's address without an audience is refused. Cookies of 60 KB and a query of 7 KB connect, and 90 KB get the status 431.

## What is as designed

- A record whose identity is changed, as when a mistyped number is corrected, is a new record. `Records.with` and `update` keep its fields.
- An `overwrite` of the original discards its fields, also if a copy from a form is stored elsewhere. So does assigning one record's fields to another that was read.
- JSON turns NaN and infinity into null, which then removes the field.
- A guard for null holds for a field that was never written, also if a constructor gives it a default.
- A `take` goes on after the end of `allOf`, `applyToEither`, a minimal stage or an outer `thenCompose`, and its job then goes only to its own future. Java tells that future nothing. The guide now says so.
- Cancelling `createAsync` or `resolveAsync` ends only the wait. Neither destroys anything, and both can be repeated.

A last backup under four writers stopped them with exactly the 1,757 confirmed commits stored, and a repeated deletion by id spared the new share. That backup was not restored. Kotlin, deletions without an answer, and the two clients on one object were not tried beyond their own tests.
