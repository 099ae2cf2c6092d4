# HTTP rounds a long fraction to a float in silence

Reports: issue 78. Harm: wrong answer. State: open.

**Found by** the tester of the clients.

**How it showed.** `12345678901234567.89` was stored as a float and `1e-400` as 0, with status 200. A long integer becomes a decimal, and so does such a fraction in an import.

**Cause.** `ValueEncoder` takes every number with a point or an exponent for a float.

**What was tried.** The import's rule allows only the fewest digits, and would make a decimal of `0.10000000000000001`, which is how many programs print 0.1. So a fix for 0.7.0 took a number for a float if some float prints as it, with the fewest digits or rounded at the number's last digit, and stored any other as a decimal. That was undone, as it [made `double` fields unreadable](an-http-fraction-makes-a-double-field-unreadable.md). It also missed some roundings, such as that of `1234567890123456.7`.

**What is left.** The digits do not tell what was meant: `3.3333333333333333` comes as a rate for a `double`, and `12345678901234567.89` as a sum of money. A 400 for both would stop programs that are right today. The stored field's type would tell, but a new entry has none. A fix needs the request to declare its types.

**For users.** Over HTTP a plain number with a fraction is stored as the nearest float, so digits past the 15th may change. Write `{"$decimal": "..."}` to keep them.

**Test.** `LongFractionTest.aFractionKeepsTheDigitsThatNoFloatHas` is expected to fail.
