# A `max` with a float changes a large integer, and a guard compares it inexactly

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the clients. A `max` with 1.5 turned 1799593200123456789 into a float, and an `atMost` that was false of it passed.

**Cause.** The arithmetic made the integer a double before it compared or chose.

**Fix.** Java and TypeScript compare the exact values, and a choice leaves an integer as it is if no double can hold it. Only leaders compute, and no log holds a program, so replicas of different releases cannot diverge.

**Cost.** None measured. The exact comparison is made only if the rounded values are equal.

**Test.** `ArithmeticTest` and `arithmetic.test.ts`.
