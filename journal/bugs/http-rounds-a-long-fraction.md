# HTTP rounds a long fraction to a float in silence

Reports: issue 78. Harm: wrong answer. State: open.

**Found by** the tester of the clients.

**How it showed.** `12345678901234567.89` was stored as a float and `1e-400` as 0, with status 200. A long integer becomes a decimal, and so does such a fraction in an import.

**Cause.** `ValueEncoder` takes every number with a point or an exponent for a float.

**What is left.** The import's rule is not safe here. Many programs print a float with 17 digits, as in `0.10000000000000001`, and their values would become decimals or be refused. A rule must tell those from digits that were meant.

**For users.** Over HTTP a plain number with a fraction is stored as the nearest float, so digits past the 15th may change. Write `{"$decimal": "..."}` to keep them.

**Test.** `LongFractionTest` is expected to fail.
