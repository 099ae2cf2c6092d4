# HTTP rounds a long fraction to a float in silence

Reports: issue 78. Harm: wrong answer. State: fixed.

**Found by** the tester of the clients.

**How it showed.** `12345678901234567.89` was stored as a float and `1e-400` as 0, with status 200. A long integer becomes a decimal, and so does such a fraction in an import.

**Cause.** `ValueEncoder` took every number with a point or an exponent for a float.

**Fix.** A number is a float if some float prints as it: with the fewest digits, or rounded at the number's last digit. Any other is a decimal. The import's rule allows only the fewest digits, and would have made a decimal of `0.10000000000000001`, which is how many programs print 0.1.

**Cost.** A number of over 15 characters is printed once more and compared. Encoding one took 540 ns, against 300 ns, and a short one 133 ns, against 131 ns, in three alternating runs on a busy machine. Of 599,215 floats that Python had printed in three ways, none became a decimal.

**Test.** `LongFractionTest`.
