# An HTTP fraction of 17 digits or more makes a `double` field unreadable

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the first fixes of 0.7.0. No release had it.

**How it showed.** An unchanged HTTP program put `3.3333333333333333`, as PostgreSQL prints ten thirds, into a `double` field. It was stored as a decimal, and Java and TypeScript then threw on each read. An `add` of such a number to a float gave 400.

**Cause.** The fix for [a rounded fraction](http-rounds-a-long-fraction.md) chose the stored type by each value's digits.

**Fix.** That fix is undone, so a plain fraction is a float, as in 0.6.0.

**Cost.** The older and lesser bug was open again, until such numbers were refused.

**Test.** `LongFractionTest.aQuotientOfDecimalsIsAFloatOrIsRefusedHoweverManyDigitsItHas`, with 3,000 seeded quotients.
