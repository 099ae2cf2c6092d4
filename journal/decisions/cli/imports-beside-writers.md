# Imports beside writers

**Status: current.**

## The problem

Testers found four ways in which an import left a container in two slots, and reported success. In each, it had decided from evidence that could not settle the question. It planned on a copy that its commit did not read, and it inferred from the surviving keys whether a missing one had been deleted.

## The rule

An import acts only on what its transaction has read, or its user has said.

## Who may add a key

| Option | Verdict |
|---|---|
| Guess from the keys that are left, as 0.6.0 did | Wrong once all are gone, and for shares that no import has written |
| Ask only if the collection has entries | An empty map of orders is just what workers leave when they have caught up |
| Note each imported key | Exact only for imports, and it doubles the keys for ever |
| Demand `--again` | A daily script would then also repeat a file whose last run had finished unseen, which revives entries |
| **Demand a new option, `--add`, in any share that exists** | Chosen. No store remembers that a collection has held data, so an empty share needs it too |

## Steps

`--in-steps` planned a share from one copy, and a second run planned the rest anew. Comparing inside each step is not enough, as a swap between two steps is still undone by half. So the first commit changes all collections that have entries, and later steps only fill those that were empty.

The first commit leaves a note on each collection that it has dealt with, and the last step removes those. A cursor alone cannot say which later collections were empty then. A step that meets another value stops, even with `--overwrite`, since an application may have moved a container into a slot that it saw empty.

What went: changing more than one commit's worth of a collection that has entries. The file must be split.

## What it costs

The transaction reads one range for each collection, where it read each key that it wrote. So a commit holds about 250,000 entries, and held 120,000.

A server and the command shared three cores of a busy machine. Each file changed every entry of one map, and each case ran twice.

| Import with `--overwrite` | 0.6.0 | Now |
|---|---|---|
| 200 entries | 1.0 and 1.0 s | 0.9 and 0.9 s |
| The same beside four writers of that map | 1.4 and 1.2 s | 1.3 and 1.1 s |
| 100,000 entries | 2.3 and 2.3 s | 2.6 and 2.4 s |
| The same beside four writers | 3.1 and 3.3 s | 3.5 and 4.2 s |
| Those writers' slowest commit | 0.25 and 0.17 s | 0.72 and 0.91 s |
