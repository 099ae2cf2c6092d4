# Unknown fields in TypeScript

**Status: replaced.** In 0.6.0, comparing values gave way to [shapes-and-two-rules-in-typescript](shapes-and-two-rules-in-typescript.md).

## The problem

`put` merged an object that the program had built into whatever was under its key, and replaced with one that it had read. A `WeakMap` told the two apart. So the meaning of a write hung on identity: two containers that were swapped through Vue's proxies got each other's fields, and a deleted field came back. For arrays, a search for each stored element's "heir" guessed what was a copy of what. It had been patched three times. A `structuredClone` also turned an `Instant` into a record, after which Java could not list the map.

`old-programs.test.ts` measures it. An old program makes one to three random moves, swaps and edits, and copies each record in one way. Of 1,000 transactions without a shape:

| Way of copying | Before: refused | Before: wrong | Now: refused | Now: wrong |
|---|---|---|---|---|
| the value that was read | 0 | 0 | 0 | 0 |
| Vue's proxy | 89 | 173 | 0 | 0 |
| spread, or Immer | 0 | 184 | 281 | 0 |
| another realm | 783 | 0 | 281 | 0 |
| `structuredClone` | 89 | 173 | 484 | 0 |
| JSON | 89 | 669 | 758 | 0 |
| field by field | 46 | 307 | 516 | 0 |

The data is hostile: most boxes have unknown fields, moves often land on another box, and a parcel's field names are a subset of its box's. With a shape and no newer program, only JSON is refused. Without a shape, no whole copy is refused in its own place.

## The design

A TypeScript value holds all its stored fields, so unknown ones need no side table. `put` stores exactly the value. What remains is to refuse a run in which a built object may have left a field behind, and that is decided when the body returns, as only then is a move different from a drop.

A record that was read has a property under a symbol that is not enumerable. A proxy shows it, and a copy lacks it. It exempts the record from the check, and carries stored nulls and scales. Typed values name their class in an enumerable field, `$hawser`, so a clone is encoded rightly anywhere. Handles have a `Symbol.toStringTag`, for which Vue leaves them unwrapped.

## Options

Those without numbers were only reasoned about.

- **A compulsory shape.** It is complete, but breaks every program, also those that store only strings. So shapes are optional, and without one every field counts as possibly unknown.
- **Replace without a check, unless there is a shape.** The default would lose data in silence.
- **No mark at all.** Then `delete box.hold` on a value that was read looks just like an old program's rebuilt box, and must throw.
- **An enumerable mark,** which spreads would carry. It would end most refusals of spreads, but `toEqual` and `deepStrictEqual` compare such symbols, so users' tests would break.
- **An identity field,** as in Java. A Java record cannot be spread, and an object can, so it would add a second way to do one thing.
- **Store every `null`,** so that none needs carrying. A `null` would no longer remove a field, and Java would take each for a part that it must keep.
- **Let a field count as kept if its value is written anywhere in the run.** This was built first. It refused 195 in place of 281 spreads, and passed 100,000 random transactions. The model that both clients follow then found the hole: a program archives the old version of a box, and rebuilds the box in its place. The archive vouched for the lost field. Now a field must be named in its own place, which also took less code.
- **Compare a value's types only with records that have the same field names.** One JSON copy in 1,000 got through, by gaining a field on its way into an empty collection. It is now compared by the field's name.

## Costs

- Without a shape, a program of one version is refused if it drops an optional field by leaving it out, swaps spread copies with different fields, or takes a job and builds a result that shares a field's name. The error says to declare a shape.
- Without a shape, a program that scans a map and adds an entry that lacks an optional field is refused too. No library can check what is built from an earlier transaction's result.
- A flat put stays blind through the write `Replace`, and runs again if the object has gained a field.

Microseconds in the client alone, in three alternating runs on four cores of a busy machine. A flat record has five fields, and a nested one has five more records.

| | Before | Now |
|---|---|---|
| get, flat | 10.9, 10.2, 9.2 | 5.1, 5.8, 6.3 |
| get, nested | 39, 35, 35 | 11, 17, 16 |
| a run with a blind put | 61, 53, 50 | 56, 55, 55 |
| a run with get, spread and put, flat | 56, 50, 52 | 60, 44, 53 |
| the same, nested | 100, 85, 100 | 129, 87, 113 |
| scan 10,000 and put one, in ms | 125, 149, 127 | 159, 131, 127 |
| rewrite 10,000 entries, in ms | 552, 541, 525 | 614, 669, 640 |
| rewrite a list of 10,000, in ms | 183, 169, 155 | 121, 168, 145 |

Reads gain because nothing is hashed or entered in a `WeakMap`. Writes pay for taking the replaced value apart.

## Copies whose originals stay or give way

At first reads did not count without a shape, and a field stayed if anything in its place named it. That [lost data](../../bugs/a-rebuilt-box-gives-way-in-typescript.md), so safety now comes before convenience. The tables above are from before this change.

A built record is *alike* a stored one if it is in the same place of a collection of that name, or has only fields of the stored one. If it is alike and lacks a field, it is refused, as in Java. Values can spare it: it is an edit of the record that it replaces if it names all of that one's fields, keeps one of its values, and gains no value of the other. A record that is not alike, such as a line in a log, is refused if a field that it lacks has vanished, or has changed while the line holds a value that has left that place.

- **A mark that names the stored record** would be exact for spreads. But the present mark does not survive a spread, and one that did would be enumerable. Then `isDeepStrictEqual` of a value that was read and a literal would be false, which changes what a body decides. It was not built.
- **Refuse whenever a built object lacks a field of a like record.** It is simpler, but no program could spread two boxes in their places if only one had a newer field.
- **Let the run's own values give a copy away.** This was built first. It refused 16 of 3,000 runs of spreads in place, in which two boxes got the same weight and one was read again.

What still passes makes exactly the writes of a program that must commit. A copy that gains a field in another collection is a line in a log, if every value that it shares with its original is still in the original's place. A copy over a record that agrees with it in all that was not edited is an edit of that record. Records that have a field of their own, such as a number, rule out the second case, and leave of the first only the copy whose original stays.

The price is that a refusal can now depend on values: an edit in place is refused if it sets a field to the value of another record that the run has read, and that has more fields.

Of 10,000 runs of whole copies in their own places, 5 are still refused, and each of them writes one box more than once. Runs of 10,000 also found that the run's own values must not spare a value that was stored, which is fixed, and met the first limit above: seed 1925 of `giveWay` leaves a copy without a field beside its original. Editing 10,000 boxes by spreads, each with a line in a log, took 2.2, 1.9 and 2.0 s, against 1.9, 1.5 and 1.3 s before, side by side on an overloaded machine.
