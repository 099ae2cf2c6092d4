# Shapes and two rules in TypeScript

**Status: current.** It replaces [unknown-fields-in-typescript](unknown-fields-in-typescript.md).

## The problem

Without a shape, release 0.5.0 guessed from equal values and field names whether a built object was a copy of a stored one. It failed both ways. [Copies lost fields](../../bugs/a-typescript-copy-lacks-unknown-fields.md), a [move in two transactions](../../bugs/a-move-in-two-transactions-loses-unknown-fields.md) lost them too, and nine of eleven small programs [were refused with no other version about](../../bugs/typescript-without-a-shape-refuses-one-version.md). Those pages show that two programs with the same JavaScript need different answers, so no better guess exists.

## The design

A program says what it knows. Writing, updating or removing a record takes a shape, and the rest is Java's two rules, in `UnknownFields`:

1. A run that removes a record with unknown fields must store that record again.
2. A process that has met an unknown field of a shape stores no built record of that shape.

A record that was read has a mark under a symbol. For one with unknown fields, the mark holds its bytes and its key. The mark becomes enumerable once the shape is outdated, so that a spread takes it along. A shape is known by the names of its fields, since components make theirs anew at each render.

Blind writes stay blind by the leader's guard `OnlyKnownFields`. That looks only at what was written after the snapshot, so the client judges the rest: its copy, or a glimpse in a share that is not open. A cluster of 0.5.0 lacks the guard, and is told that the keys were read. In 400 deletes that raced a new field on such a server, none lost it.

## Options

Those without numbers were only reasoned about.

| Question | Option | Result |
|---|---|---|
| The mark | Always enumerable | Every `toEqual` and `deepStrictEqual` of a program of one version would see it |
| | A string key, which survives `structuredClone` and JSON | It would reach `Object.keys`, request bodies and HTTP puts. And JSON changes the types of unknown fields |
| | A symbol, enumerable once outdated | **Chosen.** A clone counts as built |
| What excuses a removal | Any record with equal unknown fields | A duplicate of one box would excuse the loss of another with the same hazard class |
| | Only a copy of the very bytes | A form could be saved only once, as its second save replaces other bytes than it read |
| | Those, or a copy that was read from that key and has the same unknown fields | **Chosen** |
| Optional fields | `'note?': 'string'` | It clashes with stored names that end in `?`, and the compiler would demand a change of every shape with an optional field |
| | `note: 'string?'` | **Chosen.** At first only numbers and booleans had to have it. [Now every field that may be missing does](what-a-missing-field-means-in-typescript.md) |
| `update` without a shape | Allow scalars | It could store a misspelt field or a wrong type, and the comparison of kinds by path would have had to stay |
| | Refuse it | **Chosen.** `moveTo` and `discard` need no shape |
| A lone delete in a share that is not open | Read the key | It would lose on a busy object |
| | Take a glimpse | **Chosen.** It costs a round trip, which a put paid already |

A tuple as a key needs no stored names, unlike Java's record. Its order is written out at each call, so no edit of a declaration changes it.

## Wrong guesses

- We expected the 575 lines of the old checks to shrink to about 150. The rules take about 170, and the marks 85. But 225 of the old lines had another job, and stay: they keep a widened number a decimal, and a stored null stored. With the guard's tree and the printing of shapes, the client has grown by about 250 lines.
- A run that reads a plain box, then one with an unknown field, and spreads both was refused, because the first was read before the shape was outdated. Such a run is now repeated, and a scan that meets the first unknown field is decoded again.
- The guard's tree first said "all is known" for a map with scalar values, and so hid the fields of its keys. A test with ten kinds of nesting caught that.
- A commit in doubt can lie before the snapshot, where the leader does not look and the copy does not show it. A blind removal now reads such a key.

## What it costs

`old-programs.test.ts` plays hostile edits, in which most boxes have unknown fields and moves often land on another box. None ends wrong. Of 1,000, these are refused:

| Way of copying | Refused |
|---|---|
| The value that was read, Vue's proxy, a spread, Immer or another realm | 297. An edit that drops no box is never refused |
| Field by field | 670 |
| `structuredClone` | 759 |
| JSON | 774 |

With no newer program, only JSON is refused, for its types.

These are the microseconds that one run takes in the client, without a network, on a map of 10,000 boxes. Each is the range of three alternating runs on a busy machine, and both versions have shapes.

| Run | 0.5.0 | Now |
|---|---|---|
| `get` from a snapshot | 2.5–2.9 | 2.8–3.4 |
| Blind `put` | 29–38 | 32–35 |
| `update` | 34–37 | 31–44 |
| `get`, `delete` and `put` of a spread | 54–75 | 57–65 |
| Blind `delete`, which now looks at its object | 6.7–7.3 | 13–17 |
| Edit of a box with 20 parcels | 330–377 | 223–278 |
| 10,000 puts in one run, in ms | 393–431 | 259–328 |

## What is left

A record that a process builds without ever having met the field removes nothing, and is stored. A read without a shape does not count as meeting it. `'any'` opts out of everything.

## Tests

`edits.test.ts`, which older pages name, has been split. [The list of changes](../../changed-tests/shapes-and-two-rules.md) says where its cases went. `two-programs.test.ts` has two connections edit four objects at random and at once, and counts each mark that the newer one stores. It fails without the first rule, without the guard, and without the glimpse.
