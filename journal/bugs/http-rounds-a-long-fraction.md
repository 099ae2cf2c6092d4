# HTTP rounds a long fraction to a float in silence

Reports: issue 78. Harm: wrong answer. State: partly fixed.

**For users.** Over HTTP and in the lines of an import, a plain number with a fraction is a float, so its 16th and 17th digits may change. Write `{"$decimal": "..."}` to keep them.

**Found by** the tester of the clients.

**How it showed.** `12345678901234567.89` was stored as a float and `1e-400` as 0, with status 200. Another tester found the same in an import of lines in the export's form. A long integer becomes a decimal, and so does such a fraction in an import of plain records.

**Cause.** `ValueEncoder` took every number with a point or an exponent for a float.

**What was tried.** The import's rule allows only the fewest digits, and would make a decimal of `0.10000000000000001`, which is how many programs print 0.1. So a fix for 0.7.0 took a number for a float if some float prints as it, and stored any other as a decimal. That was undone, as it [made `double` fields unreadable](an-http-fraction-makes-a-double-field-unreadable.md).

**Fix.** A plain fraction is still always a float, but is refused unless it can be the print of one. The 400 says to write `$decimal` or `$float`. A print has up to 17 significant digits within the range of normal floats, or else is the float's exact value, rounded at the last digit. The rule holds in a put, in each part of an update, in a lookup, and in an import's lines.

**What is left, and why no fix is possible.** We meant to demand the exact rounding from 16 and 17 digits too, and measured what real writers print.

| Writer | Floats | Not the float rounded at the last digit |
|---|---|---|
| Java 17 | 6 million | 414, all of 17 digits |
| Java 25, which prints the fewest digits | 6 million, a sixth of them powers of two | 23,642 powers of two, of 16 digits |
| nlohmann/json 3.11 | 200,000 | 13, of 16 or 17 digits |
| RapidJSON 1.1.0 | 200,000 | 47,601, of 16 or 17 digits. 29,538 were off by more than one in the last |

So a text of 16 or 17 digits may be a right program's float, which must pass, or a sum of money, which must not. Nothing in the request tells them apart.

**Cost.** A program that sends long decimals for a `double`, such as PostgreSQL's `0.33333333333333333333`, now gets a 400, and must write `$float`. In two alternating runs on a busy machine, parsing and encoding a small put took 3.6 µs as before, and a small update 3.6 against 2.4. A list of 30,000 floats took 20 ms against 17 with 17 digits each, and 48 against 16 with 20 digits.

**Test.** `LongFractionTest`, `JsonLinesTest`, and `test_a_number_that_no_float_holds_is_refused_wherever_it_is` in `over_http.py`. Their refusals failed before the fix. `alsoIfItHasOnlySeventeen` is expected to fail.
