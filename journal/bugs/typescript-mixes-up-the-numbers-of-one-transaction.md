# TypeScript lends one entry's kind of number to another in the same transaction

Reports: none. Harm: wrong answer. State: open.

**Found by** a tester of [the fix for decimals](typescript-stores-a-float-where-the-first-entry-has-a-decimal.md), which probably brought the first case in. 0.6.0 has the second.

**For users.** If a TypeScript transaction writes several entries that hold different kinds of number in a field that it reads as a `number`, one's float can become a decimal of the same value, or the transaction can be refused. Write such entries one at a time.

**How it showed.** The first entry had a decimal, a second an integer and a third a float. A transaction put 0.25 into the second, and then changed another field of the third, whose float became a decimal. An infinite one threw. In the other case, a transaction wrote an integer and then edited an entry with a decimal, and threw. A fuzzer met refusals in 33 of 1,088 transactions.

**Cause.** By reading, a run keeps the kinds that it has met by the field's place, for all entries together. Once the first entry has been sampled, `Edits.#holdsFloats` is false for the rest of the run. And an integer that was encoded before a decimal was met is refused by `#narrowsForm` at the end.

**What is left to try.** An entry's own stored kind could always go before what the run has met elsewhere. No fix was attempted.

**Test.** The last two tests of `fractions.test.ts` are expected to fail.
