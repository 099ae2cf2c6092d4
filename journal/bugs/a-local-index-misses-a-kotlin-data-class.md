# A local index missed a Kotlin data class

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of a customer's service.

**How it showed.** A tariff of 5 did not find one of 5.00, and one with a `ByteArray` did not even find itself.

**Cause.** The index looked only into Java records whose `equals` the compiler had written.

**Fix.** A converted value is compared by what it is stored as, and a data class by its properties. Nothing shows whether their author wrote `equals`, so a match by that still counts.

**Cost.** An index keeps each such entry under two attributes. On a busy machine, an index of 50,000 texts was built in 83 to 105 ms, against 81 to 90, and a lookup took 2.0 µs, against 1.4 to 2.2.

**Test.** `KotlinTest`, "a local index finds a data class by its properties, and by its own equals".
