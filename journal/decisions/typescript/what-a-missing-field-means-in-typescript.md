# What a missing field and a stored form mean in TypeScript

**Status: current.** It adds to [shapes-and-two-rules-in-typescript](shapes-and-two-rules-in-typescript.md).

## The problem

Release 0.6.0 read every missing field as undefined, while Java [leaves out an added zero](../../bugs/typescript-misses-an-added-field-at-its-default.md), and a [renamed text](../../bugs/a-misspelt-typescript-field-reads-as-missing.md) was read as missing in silence. It also guessed a number's [digits](../../bugs/a-typescript-number-takes-another-entrys-digits.md) from other entries, and [lost its type](../../bugs/a-typescript-spread-turns-a-decimal-into-a-float.md) in a spread.

## The design

A shape says what Java's declaration says. A number or boolean without `?` is a primitive, and is zero if it is missing. Whatever may be null is declared so. A record carries its own stored forms, and another entry lends only a type.

## Options

They were only reasoned about, unless a result says otherwise.

| Question | Option | Result |
|---|---|---|
| A guard for 0 on a missing field | It always passes | It would pass on a real null, for which a read gives undefined |
| | A third mark, for added fields | It is exact, but leaves the default wrong: a field typed `number` would still be undefined |
| | It passes where the shape has no `?`, as a read gives 0 there | **Chosen.** Unlike Java's `@Added`, such a read throws beside an unknown field |
| A leader meets that missing field | It takes zero | It would count a renamed field from zero again |
| | It denies the attempt, and the client computes | **Chosen.** It needs no new version, and costs a conflict only while the field is missing |
| A text that is missing beside an unknown text | Throw, and leave the compiler as it was | Ten of our own tests then failed only once a newer program had written. So would users' programs |
| | Throw, and have the compiler demand `?` | **Chosen.** It is found at the upgrade |
| The stored forms in a spread | In the mark of a read record | A spread would then count as read, which changes the rules on unknown fields |
| | In a symbol of their own, on every record that has some | Tests that read without a shape then saw it in `toEqual` |
| | In that symbol, which is enumerable only with a shape | **Chosen** |
