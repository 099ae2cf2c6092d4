# A number that is widened to a decimal is joined as text, in TypeScript

Reports: C16. Harm: broken promise. State: partly fixed.

**Found by** the reviewer of the Java client.

**How it showed.** After a Java program has widened a field to `BigDecimal`, an old TypeScript program reads a `Decimal` where it declares a number. `fee + 1` gave the text `51` for a fee of 5.

**Cause.** TypeScript's types do not exist at run time, so a value is read as what is stored.

**Fix.** `Decimal.valueOf` gives the number if it fits, and otherwise throws. It is still an object to `===` and `typeof`. Reading such decimals as numbers would break every program that declares a `Decimal`, so the rest needs types that are declared at run time.
No fix is possible without those: the old program and the new one make the same call on the same bytes, and one needs a primitive where the other needs an object with `text`. Nor can the store tell them apart, as a widened 5 is stored like a decimal that was always one.

**Cost.** Joining a `Decimal` to a string with `+` now gives the number's text. A template string still gives the decimal's.

**Test.** `value-text.test.ts`, "a number that has been widened to a decimal still adds up", which failed before the fix. The test after it is expected to fail. The report had no reproduction for TypeScript.

**Review.** A second person checked that argument, and agrees. Storing a decimal that fits as a plain number would only move the fault to the programs that declare a `Decimal`.

**For users.** An old TypeScript program can compute with a number that has been widened to `BigDecimal`, but it is an object to `===` and `typeof`.
