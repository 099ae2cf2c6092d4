# A number that is widened to a decimal is joined as text, in TypeScript

Reports: C16. Harm: broken promise. State: fixed.

**Found by** the reviewer of the Java client.

**How it showed.** After a Java program has widened a field to `BigDecimal`, an old TypeScript program reads a `Decimal` where it declares a number. `fee + 1` gave the text `51` for a fee of 5.

**Cause.** TypeScript's types do not exist at run time, so a value is read as what is stored.

**Fix.** `Decimal.valueOf` gives the number if it fits, and otherwise throws.

*What is left, and why it has no fix.* The value is still an object to `===` and `typeof`, and JavaScript lets no object change that. So the read itself would have to give the old program a primitive.
Take two clusters. In one the field was widened from `int`, and in the other it was always a `BigDecimal`. In both a Java program with the same record stores 5 under a new key, so the bytes are the same.
A program that declares `fee: number` reads the first, and one that declares `fee: Decimal` the second. Their types are erased, so they are the same code making the same call on the same bytes, and get the same value. No value is both `=== 5` and a `Decimal` with its `text`.
So no rule of reading or of storing serves both. Giving `Number.prototype` a `text` would change every number in the application, and still fail `instanceof`. Only a program that declares its types at run time could be told apart. That is a new interface, and one which the old program does not call.

**Cost.** Joining a `Decimal` to a string with `+` now gives the number's text. A template string still gives the decimal's.

**Test.** `value-text.test.ts`, "a number that has been widened to a decimal still adds up", which failed before the fix. The report had no reproduction for TypeScript.

**Review.** A second person checked that argument, and agrees. Storing a decimal that fits as a plain number would only move the fault to the programs that declare a `Decimal`.

**Review.** A tester read the argument as it now stands, ran nothing, and agrees: without types at run time, the two programs make the same call on the same bytes.

**Cure.** The interface that the argument calls for now exists. A collection that declares `'number'` in its shape reads a decimal as a number, or throws if it does not fit, and writes it back as a decimal with its scale. Without a shape a value is still read as what is stored, as the manual says. The expected failure is a plain test with a shape, and `edits.test.ts` has the writes. See [unknown fields in TypeScript](../decisions/typescript/unknown-fields-in-typescript.md).
