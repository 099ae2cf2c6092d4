# A TypeScript table sorts decimals as doubles

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the TypeScript client.

**How it showed.** Serial numbers of over 16 digits came in the order of their keys. The decimal keys of a nested set or map were out of order too.

**Cause.** Each place compared numbers in a way of its own, and these two rounded to a double.

**Fix.** `values/numbers.ts` has the one exact comparison. It counts a double as the cluster's indexes do. It computes no power, so a huge exponent costs nothing.

**Cost.** A table converts each decimal once. Only numbers whose nearest doubles tie are compared digit by digit. Building a table of 10,000 rows by a decimal took 79 ms against 57 to 63, on a busy machine. By a number it took the same as before.

**Test.** "Generated numbers" in `stored-forms.test.ts`, which also passed 10,000 seeds.
